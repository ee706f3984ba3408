package dev.anabranch.testkit.check.workload;

import dev.anabranch.testkit.check.workload.CheckedWorkflow.Parameters;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A few workflow IDs that are started, deleted and started again, so that stranded tails fork
 * inside deleted data. Deletion removes the evidence that the rules need, so these calls are not
 * recorded. The IDs must converge, and must not stall replication.
 */
final class DeletedWorkflows {
  private static final int WORKFLOW_COUNT = 4;

  private final SiteConnections connections;
  private final WriteRequests requests;
  private final List<String> workflowIds;

  /** No worker polls the task queue of {@code requests}. */
  DeletedWorkflows(SiteConnections connections, WriteRequests requests) {
    this.connections = connections;
    this.requests = requests;
    workflowIds =
        IntStream.range(0, WORKFLOW_COUNT)
            .mapToObj(index -> requests.taskQueue() + "-" + index)
            .toList();
  }

  Runnable createOperation(String site, String inputId, RandomGenerator random) {
    String workflowId = workflowIds.get(random.nextInt(WORKFLOW_COUNT));
    Consumer<WorkflowServiceBlockingStub> write;
    if (random.nextInt(3) > 0) {
      var request = requests.createSignalWithStart(workflowId, inputId, new Parameters(0, 0, -1));
      write = service -> service.signalWithStartWorkflowExecution(request);
    } else {
      var request = requests.createDeletion(workflowId);
      write = service -> service.deleteWorkflowExecution(request);
    }
    return () -> write.accept(ClientTraffic.getService(connections.pickClient(site)));
  }

  /** Returns the IDs whose current run, or its absence, differs between sites. */
  List<String> findDivergentIds() {
    return workflowIds.stream()
        .filter(
            workflowId ->
                connections.getSites().stream()
                        .map(
                            site ->
                                connections.findAtSite(
                                    site, client -> client.readHistory(workflowId, "")))
                        .distinct()
                        .count()
                    > 1)
        .toList();
  }
}
