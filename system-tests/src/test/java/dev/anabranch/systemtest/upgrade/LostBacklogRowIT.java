package dev.anabranch.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens data in which release 0.4.0 has deleted the backlog row of a waiting activity. */
class LostBacklogRowIT extends ReleaseFixture {
  private static final String WORKFLOW_ID = "overlapping";

  LostBacklogRowIT() {
    super("0.4.0");
  }

  /** East is the fixture's active site, and west is a standby. */
  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void bothActivitiesStart(String site) throws IOException {
    startSites("data", _ -> new ServerOptions(false, false));
    if (!site.equals(reports.waitForActiveSite(reports.sites()))) {
      var request =
          FailoverNamespaceRequest.newBuilder()
              .setNamespace(FixtureWriter.NAMESPACE)
              .setTargetSite(site);
      getClient(site).getAdminService().failoverNamespace(request.build());
      reports.waitForActiveSite(List.of(site));
    }
    Polling.waitUntil("a backlog of two tasks", TIMEOUT, () -> getBacklogCount(site) == 2);

    FixtureWorkflow workflow = new FixtureWorkflow(getClient(site), WORKFLOW_ID);
    assertThat(
            List.of(
                workflow.startActivity().getActivityId(), workflow.startActivity().getActivityId()))
        .containsExactlyInAnyOrder("first", "second");
    assertThat(getBacklogCount(site)).isZero();
  }

  private long getBacklogCount(String site) {
    var request =
        DescribeTaskQueueRequest.newBuilder()
            .setNamespace(FixtureWriter.NAMESPACE)
            .setTaskQueue(TaskQueue.newBuilder().setName(WORKFLOW_ID))
            .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY)
            .setReportStats(true);
    return getClient(site)
        .getWorkflowService()
        .describeTaskQueue(request.build())
        .getStats()
        .getApproximateBacklogCount();
  }
}
