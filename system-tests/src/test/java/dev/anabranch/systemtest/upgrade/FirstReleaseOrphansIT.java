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

/** Release 0.1.0 stored no suspension, no abandoned child and no start of a schedule. */
class FirstReleaseOrphansIT extends ReleaseFixture {
  FirstReleaseOrphansIT() {
    super("0.1.0-orphans");
  }

  @Test
  void orphansAndTheirDescendantsRunOnlyForTheWinningBranch() throws IOException {
    startSites("data", _ -> new ServerOptions(false, false));
    SiteClient client = getClient(reports.waitForActiveSite(reports.sites()));

    assertThat(List.of("adopting-child", "adopting-grandchild", "closing-grandchild", "skipped"))
        .as("the task queues with a dispatched activity")
        .filteredOn(queueName -> receivesActivity(client, queueName))
        .isEmpty();
    assertThat(new FixtureWorkflow(client, "repeated").startActivity().getActivityId())
        .isNotEmpty();

    new FixtureWorkflow(client, "adopting").startChild("adopting-child");
    for (String workflowId : List.of("adopting-child", "adopting-grandchild")) {
      assertThat(new FixtureWorkflow(client, workflowId).startActivity().getAttempt()).isOne();
    }

    new FixtureWorkflow(client, "closing").completeWorkflow();
    var terminatedRuns =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setQuery("ExecutionStatus = 'Terminated'")
            .build();
    Polling.waitUntil(
        "the termination of three orphans",
        TIMEOUT,
        () -> {
          assertThat(receivesActivity(client, "closing-grandchild")).isFalse();
          return client
                  .getWorkflowService()
                  .listWorkflowExecutions(terminatedRuns)
                  .getExecutionsCount()
              >= 3;
        });
    assertThat(
            client.getWorkflowService().listWorkflowExecutions(terminatedRuns).getExecutionsList())
        .map(WorkflowExecutionInfo::getTaskQueue)
        .containsExactlyInAnyOrder("closing-child", "closing-grandchild", "skipped");
  }

  private static boolean receivesActivity(SiteClient client, String queueName) {
    return new FixtureWorkflow(client, queueName).receivesActivity(Duration.ofSeconds(4));
  }
}
