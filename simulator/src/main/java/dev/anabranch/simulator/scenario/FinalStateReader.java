package dev.anabranch.simulator.scenario;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.rpc.Code;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.invariant.FinalState;
import dev.anabranch.simulator.invariant.ReplicaAgreementInvariant;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Reads what each site reports about a namespace, through the same API as a user. */
final class FinalStateReader {
  private FinalStateReader() {}

  static FinalState readState(Scenario scenario, String namespace, List<String> siteNames) {
    ScenarioClient firstClient = scenario.createClient(siteNames.getFirst(), namespace);
    String namespaceId = firstClient.describeNamespace().getNamespace().getId();
    List<WorkflowTree> trees =
        scenario.getLedger().getTrees().stream()
            .filter(tree -> tree.getKey().namespaceId().equals(namespaceId))
            .toList();
    return new FinalState(
        trees,
        siteNames.stream()
            .map(site -> readSite(scenario, scenario.getSite(site), namespace, trees))
            .toList());
  }

  private static FinalState.SiteState readSite(
      Scenario scenario, SimulatedSite site, String namespace, List<WorkflowTree> trees) {
    ApiChannel channel = site.getBalancer().openChannel(CallHeaders.JAVA_SDK.withoutRedirection());
    ScenarioClient client = new ScenarioClient(scenario.getContext(namespace), channel);
    DescribeNamespaceResponse description =
        client.pollUntil(
            "an answer from every partition of " + site.getName(),
            client::describeNamespace,
            status -> status.getUnavailablePartitionsCount() == 0);
    Map<String, List<HistoryEvent>> histories = new TreeMap<>();
    Map<String, DescribeWorkflowExecutionResponse> descriptions = new TreeMap<>();
    for (WorkflowTree tree : trees) {
      for (String runId : getRunIds(tree)) {
        try {
          descriptions.put(runId, client.describeRun(tree.getWorkflowId(), runId));
          histories.put(runId, client.getHistory(tree.getWorkflowId(), runId));
        } catch (ApiException error) {
          if (error.getCode() != Code.NOT_FOUND) {
            throw error;
          }
        }
      }
    }
    return new FinalState.SiteState(
        site.getName(),
        description,
        histories,
        descriptions,
        client.listRuns(),
        client
            .call(
                WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(),
                CountWorkflowExecutionsRequest.newBuilder().setNamespace(namespace).build())
            .getCount(),
        client.listRollbacks(),
        client.listRepeatedSteps().getStepsList(),
        listLateSignalIds(client, namespace),
        awaitSettledStores(scenario, site, description.getPartitionCount()));
  }

  private static SetMultimap<String, String> listLateSignalIds(
      ScenarioClient client, String namespace) {
    SetMultimap<String, String> inputIds = TreeMultimap.create();
    var request = ListLateSignalsRequest.newBuilder().setNamespace(namespace);
    do {
      var page = client.call(AdminServiceGrpc.getListLateSignalsMethod(), request.build());
      page.getSignalsList()
          .forEach(
              signal ->
                  inputIds.put(
                      signal.getWorkflowId(), signal.getInput().getReceipt().getInputId()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return inputIds;
  }

  /** After a timeout, the invariant of replica agreement names the replica that has not settled. */
  private static Map<NodeId, KeyValueReader> awaitSettledStores(
      Scenario scenario, SimulatedSite site, int partitionCount) {
    BooleanSupplier isSettled =
        () -> ReplicaAgreementInvariant.findUnsettledReplica(getStores(site)).isEmpty();
    scenario.tryWaitUntil(Scheduler.DEFAULT_TIMEOUT, isSettled);
    PageComparison.comparePages(scenario.getScheduler(), site, partitionCount);
    // The comparison takes virtual time, in which a partition can write again.
    scenario.tryWaitUntil(Scheduler.DEFAULT_TIMEOUT, isSettled);
    return getStores(site);
  }

  private static Map<NodeId, KeyValueReader> getStores(SimulatedSite site) {
    Map<NodeId, KeyValueReader> stores = new TreeMap<>();
    site.getNodes().stream()
        .filter(node -> node.getMachine().isRunning())
        .forEach(node -> stores.put(node.getNodeId(), node.getMachine().getDisk().getRows()));
    return stores;
  }

  private static List<String> getRunIds(WorkflowTree tree) {
    return tree.getTransitions().stream()
        .flatMap(transition -> transition.getEvents().stream())
        .map(RunEvent::getRunId)
        .distinct()
        .toList();
  }
}
