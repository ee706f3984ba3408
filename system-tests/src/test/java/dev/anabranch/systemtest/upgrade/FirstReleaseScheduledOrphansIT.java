package dev.anabranch.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 stored the starts of a schedule only in its progress. */
class FirstReleaseScheduledOrphansIT extends ReleaseFixture {
  private static final List<String> ORPHAN_QUEUE_NAMES =
      List.of("triggered", "backfilled", "overlapping", "continued", "recreated");

  FirstReleaseScheduledOrphansIT() {
    super("0.1.0-scheduled-orphans");
  }

  @Test
  void onlyTheWorkflowsThatTheWinningBranchHasStartedGetTasks() throws IOException {
    startSites("data", _ -> new ServerOptions(false, false));
    SiteClient client = getClient(reports.waitForActiveSite(reports.sites()));

    Polling.waitUntil(
        "the termination of the orphans",
        TIMEOUT,
        () -> {
          assertThat(
                  ORPHAN_QUEUE_NAMES.parallelStream()
                      .filter(
                          name ->
                              new FixtureWorkflow(client, name)
                                  .receivesActivity(Duration.ofSeconds(4))))
              .as("the task queues of orphans with a dispatched activity")
              .isEmpty();
          return listQueueNames(client, "ExecutionStatus = 'Terminated'")
              .containsAll(ORPHAN_QUEUE_NAMES);
        });
    for (String queueName : List.of("replicated", "retried")) {
      assertThat(new FixtureWorkflow(client, queueName).startActivity().getAttempt()).isOne();
    }

    var triggered = new FixtureSchedule(client, "triggered");
    triggered.triggerAction();
    triggered.getWorkflow().scheduleActivity();
    assertThat(triggered.getWorkflow().startActivity().getAttempt()).isOne();

    assertChildrenOfDeletedParentsAreCandidates(client);
  }

  /** One of the two is an orphan, but only the deleted histories showed which. */
  private static void assertChildrenOfDeletedParentsAreCandidates(SiteClient client) {
    List<String> childIds = List.of("forked-child", "unforked-child");
    assertThat(
            listQueueNames(client, "ExecutionStatus = 'Running' AND ParentWorkflowId IS NOT NULL"))
        .containsExactlyInAnyOrderElementsOf(childIds);
    assertThat(
            listQueueNames(
                client, "ExecutionStatus = 'Running' AND WorkflowId STARTS_WITH 'replicated-'"))
        .containsExactly("replicated");
    for (String childId : childIds) {
      assertThat(new FixtureWorkflow(client, childId).startActivity().getAttempt()).isOne();
    }
  }

  private static List<String> listQueueNames(SiteClient client, String query) {
    var request =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setQuery(query);
    return client
        .getWorkflowService()
        .listWorkflowExecutions(request.build())
        .getExecutionsList()
        .stream()
        .map(WorkflowExecutionInfo::getTaskQueue)
        .toList();
  }
}
