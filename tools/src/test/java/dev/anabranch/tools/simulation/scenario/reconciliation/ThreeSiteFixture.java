package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.Route;
import dev.anabranch.tools.simulation.environment.VirtualEnvironment;
import dev.anabranch.tools.simulation.ledger.PartitionRows;
import dev.anabranch.tools.simulation.scenario.DeclaredLoss;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import dev.anabranch.tools.simulation.scenario.SimulatedNode;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import dev.anabranch.tools.simulation.worker.Step;
import io.grpc.MethodDescriptor;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Three sites of one node each, active at east, and the steps that the failover cases share. */
abstract class ThreeSiteFixture {
  static final String WORKFLOW_ID = "shipment";
  static final Step AWAIT_RELEASE = new Step.AwaitSignal("release");
  static final ScenarioOptions OPTIONS =
      ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1);

  final Scenario scenario;
  final SimulatedSite east;
  final SimulatedSite central;
  final SimulatedSite west;

  ThreeSiteFixture() {
    this(OPTIONS);
  }

  ThreeSiteFixture(ScenarioOptions options) {
    this(options, FormatVersions.CURRENT);
  }

  ThreeSiteFixture(ScenarioOptions options, int formatVersion) {
    scenario = Scenario.start(options, new VirtualEnvironment(options.seed()), formatVersion);
    east = scenario.getSite("east");
    central = scenario.getSite("central");
    west = scenario.getSite("west");
  }

  /** Starts the workflow at east without a worker, and waits until every site has it. */
  String startReplicated(Step... steps) {
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, steps);
    scenario.awaitReplication();
    return runId;
  }

  /** Starts a worker at east and the workflow, and replicates it after its first workflow task. */
  String startReplicatedWithWorker(Step... steps) {
    east.startWorker();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, steps);
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    scenario.awaitReplication();
    return runId;
  }

  /** Waits until {@code observer} can restart without the site that is down. */
  static void awaitDetachment(SimulatedSite observer) {
    observer
        .getClient()
        .pollUntil(
            "the detachment of a site",
            observer.getClient()::describeNamespace,
            description -> description.getNamespace().getDetachment().getComplete());
  }

  NetworkFault holdReplication(SimulatedSite source, SimulatedSite target) {
    return scenario
        .getNetwork()
        .holdFrames(
            Route.matchReplication().and(Route.matchOneWay(source.getName(), target.getName())));
  }

  /** Returns the signal's request ID, which is also its payload. */
  static String sendSignal(SimulatedSite site, String signalName) {
    return site.getClient().signalWorkflow(WORKFLOW_ID, signalName).getRequestId();
  }

  static List<HistoryEvent> awaitEvents(SimulatedSite site, EventType type, int count) {
    return site.getClient().awaitEvents(WORKFLOW_ID, type, count);
  }

  static List<HistoryEvent> getEvents(SimulatedSite site, EventType type) {
    return site.getClient().getHistory(WORKFLOW_ID, "").stream()
        .filter(event -> event.getEventType() == type)
        .toList();
  }

  /** Returns the payloads of the current run's signals, in order. */
  static List<String> getSignals(SimulatedSite site) {
    return getEvents(site, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED).stream()
        .map(
            event ->
                TextPayloads.decodeText(
                    event.getWorkflowExecutionSignaledEventAttributes().getInput()))
        .toList();
  }

  static WorkflowExecutionInfo describeRun(SimulatedSite site, String runId) {
    return site.getClient().describeRun(WORKFLOW_ID, runId).getWorkflowExecutionInfo();
  }

  static String getCurrentRunId(SimulatedSite site) {
    return describeRun(site, "").getExecution().getRunId();
  }

  static List<RollbackRecord> listRollbacks(SimulatedSite site) {
    List<RollbackRecord> rollbacks = new ArrayList<>();
    var request = ListRollbacksRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setPageSize(2);
    ListRollbacksResponse page;
    do {
      page = site.getClient().call(AdminServiceGrpc.getListRollbacksMethod(), request.build());
      rollbacks.addAll(page.getRollbacksList());
      request.setCursor(page.getCursor());
    } while (page.getHasMore());
    return rollbacks;
  }

  static List<InputOutcome> listInputOutcomes(SimulatedSite site) {
    return listRollbacks(site).stream()
        .flatMap(rollback -> rollback.getInputsList().stream())
        .map(RolledBackInput::getOutcome)
        .toList();
  }

  static ListLateSignalsResponse readUndeliveredInputs(SimulatedSite site) {
    var request = ListLateSignalsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    return site.getClient().call(AdminServiceGrpc.getListLateSignalsMethod(), request);
  }

  static List<String> listLateSignalIds(SimulatedSite site) {
    return readUndeliveredInputs(site).getSignalsList().stream()
        .map(signal -> signal.getInput().getReceipt().getInputId())
        .toList();
  }

  void cancelWorkflow(SimulatedSite site) {
    site.getClient()
        .call(
            WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
            scenario.getRequests().createCancel(WORKFLOW_ID));
  }

  /**
   * Starts the workflow, and makes central active without a cancellation that east acknowledged.
   */
  void loseCancellation() {
    startReplicated(AWAIT_RELEASE);
    DeclaredLoss.holdReplicationTo(scenario, central.getName());
    cancelWorkflow(east);
    DeclaredLoss.declareOtherSitesLost(scenario, central.getName());
  }

  static void deliverSignal(SimulatedSite site, String requestId) {
    site.getClient()
        .call(
            AdminServiceGrpc.getDeliverLateSignalMethod(),
            DeliverLateSignalRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setWorkflowId(WORKFLOW_ID)
                .setInputId(InputIds.forSignal(requestId))
                .build());
  }

  static ReconciliationStatus getStatus(SimulatedSite site) {
    return site.getClient().describeNamespace().getReconciliation();
  }

  static PollActivityTaskQueueResponse pollActivityTask(SimulatedSite site) {
    return site.getClient()
        .callOnce(
            WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
            PollActivityTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
  }

  static PollWorkflowTaskQueueResponse pollWorkflowTask(SimulatedSite site) {
    return site.getClient()
        .callOnce(
            WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
            PollWorkflowTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
  }

  /** Makes {@code site}, whose replication has just been held, store a control operation. */
  <Q extends Message, R extends Message> void sendUnacknowledged(
      SimulatedSite site, MethodDescriptor<Q, R> method, Q request) {
    int earlierCount = scenario.getLedger().getTransitionCount();
    assertThat(scenario.getScheduler().awaitResult(sendAttempt(site, method, request)))
        .isEqualTo(Code.UNAVAILABLE);
    assertThat(scenario.getLedger().getTransitionCount()).isGreaterThan(earlierCount);
  }

  /** Makes one attempt, which stays in flight while the script continues. */
  static <Q extends Message, R extends Message> CompletableFuture<Code> sendAttempt(
      SimulatedSite site, MethodDescriptor<Q, R> method, Q request) {
    return site.getClient()
        .getChannel()
        .call(method, request, Duration.ofSeconds(30))
        .handle(
            (_, failure) ->
                failure == null ? Code.OK : ApiException.fromFailure(failure).getCode());
  }

  static ApiException catchApiException(Runnable call) {
    ApiException error = catchThrowableOfType(ApiException.class, call::run);
    assertThat(error).as("the error of the call").isNotNull();
    return error;
  }

  /** Heals all faults, checks every invariant, and requires that no reconciliation remains. */
  void finishScenario() {
    scenario.finish();
    for (SimulatedSite site : scenario.getSites()) {
      site.getClient()
          .pollUntil(
              "the end of reconciliation",
              () -> getStatus(site),
              status -> status.getReconcilingCount() == 0 && status.getPendingInputCount() == 0);
    }
  }

  static void deleteRun(SimulatedSite site, String runId) {
    deleteRun(site, WORKFLOW_ID, runId);
  }

  static void deleteRun(SimulatedSite site, String workflowId, String runId) {
    site.getClient()
        .call(
            WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
            DeleteWorkflowExecutionRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setWorkflowExecution(RequestFactory.createExecution(workflowId, runId))
                .build());
  }

  static int countRows(SimulatedSite site, PartitionTable table) {
    return readRows(site, table).size();
  }

  static List<ByteString> readRows(SimulatedSite site, PartitionTable table) {
    return readRows(site.getNodes().getFirst(), table);
  }

  static List<ByteString> readRows(SimulatedNode node, PartitionTable table) {
    List<ByteString> values = new ArrayList<>();
    node.getMachine()
        .getDisk()
        .getRows()
        .scan(
            new byte[] {0},
            new byte[] {-1},
            (key, value) ->
                !PartitionRows.isInTable(key, table) || values.add(ByteString.copyFrom(value)));
    return values;
  }

  /** Runs {@code task} just after the commit that first satisfies {@code condition}. */
  void runAfterCommit(BooleanSupplier condition, Runnable task) {
    scenario.runAfterNextCommit(
        () -> {
          if (condition.getAsBoolean()) {
            task.run();
          } else {
            runAfterCommit(condition, task);
          }
        });
  }

  /** Holds the replication of {@code site} from its next transition of {@code workflowId} on. */
  Supplier<NetworkFault> strandNextTransition(SimulatedSite site, String workflowId) {
    long earlierCount = countTransitions(workflowId);
    CompletableFuture<NetworkFault> hold = new CompletableFuture<>();
    runAfterCommit(
        () -> countTransitions(workflowId) > earlierCount,
        () -> hold.complete(site.holdReplication()));
    return hold::resultNow;
  }

  long countTransitions(String workflowId) {
    return scenario.getLedger().getTrees().stream()
        .filter(tree -> tree.getWorkflowId().equals(workflowId))
        .mapToLong(tree -> tree.getTransitions().size())
        .sum();
  }
}
