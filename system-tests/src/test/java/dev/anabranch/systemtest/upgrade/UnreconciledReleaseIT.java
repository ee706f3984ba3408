package dev.anabranch.systemtest.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.reconciliation.DroppedInput;
import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens data in which an earlier release has left pending inputs and an orphan. */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
class UnreconciledReleaseIT extends ReleaseFixture {
  UnreconciledReleaseIT(String release) {
    super(release + "-unreconciled");
  }

  @Test
  void dataDirectoriesAccountForEveryInputAndOrphan() throws IOException {
    startSites("data", _ -> new ServerOptions(false, false));

    assertInputsAreDeliveredOrListed();
    assertOrphanRunsOnlyForItsParent();
    assertLostFailureIsSalvaged();
  }

  @Test
  void backupAccountsForEveryInputAndOrphan() throws IOException {
    startSites(
        "restored",
        site ->
            site.equals("west")
                ? new ServerOptions(false, false, directory.resolve(site, "backup"), true, null)
                : new ServerOptions(false, false));

    assertInputsAreDeliveredOrListed();
    assertOrphanRunsOnlyForItsParent();
    // East had no backup, so it has received the earlier release's transitions from west.
    getClient("east")
        .getAdminService()
        .failoverNamespace(
            FailoverNamespaceRequest.newBuilder()
                .setNamespace(FixtureWriter.NAMESPACE)
                .setTargetSite("east")
                .build());
    reports.waitForActiveSite(List.of("east"));
    assertLostFailureIsSalvaged();
  }

  private void assertInputsAreDeliveredOrListed() {
    for (SiteClient client : clients.values()) {
      assertThat(new FixtureWorkflow(client, "signaled").listSignalNames())
          .containsExactly("winning", "losing");
      List<DroppedInput> inputs = listDroppedInputs(client);
      Map<String, String> contentsByWorkflowId =
          Maps.transformValues(
              Maps.uniqueIndex(inputs, DroppedInput::getWorkflowId),
              input -> input.toByteString().toString(ISO_8859_1));
      assertThat(contentsByWorkflowId).containsOnlyKeys("updated", "canceled", "terminated");
      assertThat(contentsByWorkflowId.get("updated")).contains("update input");
      assertThat(contentsByWorkflowId.get("canceled")).contains("cancel reason");
      assertThat(contentsByWorkflowId.get("terminated")).contains("termination details");
      for (String workflowId : contentsByWorkflowId.keySet()) {
        assertThat(new FixtureWorkflow(client, workflowId).listEventTypes())
            .endsWith(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED);
      }
    }
  }

  private static List<DroppedInput> listDroppedInputs(SiteClient client) {
    List<DroppedInput> inputs = new ArrayList<>();
    var request = ListLateSignalsRequest.newBuilder().setNamespace(client.getNamespace());
    do {
      var page = client.getAdminService().listLateSignals(request.build());
      inputs.addAll(page.getDroppedInputsList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return inputs;
  }

  private void assertLostFailureIsSalvaged() throws IOException {
    var workflow =
        new FixtureWorkflow(getClient(reports.waitForActiveSite(reports.sites())), "lost-failure");

    workflow.scheduleActivity();
    workflow.scheduleActivity();

    assertThat(workflow.listEventTypes())
        .containsSubsequence(
            EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED,
            EventType.EVENT_TYPE_ACTIVITY_TASK_FAILED);
  }

  private void assertOrphanRunsOnlyForItsParent() throws IOException {
    SiteClient client = getClient(reports.waitForActiveSite(reports.sites()));
    FixtureWorkflow orphan = new FixtureWorkflow(client, "orphan");
    FixtureWorkflow parent = new FixtureWorkflow(client, "parent");
    assertThat(orphan.listEventTypes()).contains(EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED);

    var poll = PollActivityTaskQueueRequest.newBuilder().setNamespace(client.getNamespace());
    poll.getTaskQueueBuilder().setName("orphan");
    assertThat(
            client
                .getWorkflowService()
                .withDeadlineAfter(Duration.ofSeconds(5))
                .pollActivityTaskQueue(poll.build())
                .getActivityId())
        .as("the dispatched activity of the orphan")
        .isEmpty();

    parent.startChild("orphan");
    waitForEvent(parent, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED);
    orphan.completeActivity(orphan.startActivity().getTaskToken());
    orphan.completeWorkflow();

    waitForEvent(parent, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED);
  }
}
