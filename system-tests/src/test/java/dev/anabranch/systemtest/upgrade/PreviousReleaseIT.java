package dev.anabranch.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.schedule.v1.TriggerImmediatelyRequest;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories and the backups that {@link FixtureWriter} wrote with each release.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
class PreviousReleaseIT extends ReleaseFixture {
  private static final ImmutableList<String> OPEN_WORKFLOW_IDS =
      ImmutableList.of(
          "forked",
          "continued",
          "pending-timer",
          "scheduled-activity",
          "signaled",
          "running-activity",
          "due-timer",
          "running-workflow-task");

  PreviousReleaseIT(String release) {
    super(release);
  }

  @Test
  void opensDataDirectoriesAndContinuesWorkflows() throws IOException {
    startSites("data", _ -> new ServerOptions(false, false));

    for (String site : reports.sites()) {
      assertThat(directory.resolve(site, "data", "identity.properties"))
          .content()
          .contains("format=" + FormatVersions.CURRENT);
      assertThat(new FixtureWorkflow(getClient(site), "log-tail").listSignalNames())
          .containsExactly("unflushed");
    }
    assertRecordedResponses();

    // The second start reads what the first has migrated.
    stopSites();
    startSites("data", _ -> new ServerOptions(false, false));
    assertRecordedResponses();
    continueWorkflows();
  }

  @Test
  void restoresBackupsAndContinuesWorkflows() throws IOException {
    startSites(
        "restored",
        site -> new ServerOptions(false, false, directory.resolve(site, "backup"), true, null));

    assertRecordedResponses();
    continueWorkflows();
  }

  private void assertRecordedResponses() throws IOException {
    SoftAssertions assertions = new SoftAssertions();
    for (String site : reports.sites()) {
      JsonNode expected =
          ApiSnapshot.JSON.readTree(directory.resolve(site, "expected.json").toFile());
      if (refilledSites.contains(site)) {
        // Rollback records are local to a site, so they are dropped with its rows.
        expected.properties().removeIf(response -> response.getKey().startsWith("rollback "));
      }
      assertContainsFields(assertions, site, ApiSnapshot.readSnapshot(getClient(site)), expected);
    }
    assertions.assertAll();
    for (SiteClient client : clients.values()) {
      waitForBuildIds(client);
    }
  }

  /** Releases before 0.4.0 did not index the builds of unversioned workers. */
  private static void waitForBuildIds(SiteClient client) throws IOException {
    var request =
        CountWorkflowExecutionsRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setQuery(
                "BuildIds = 'unversioned' AND WorkflowId IN ('pending-timer', 'running-activity', 'parent')")
            .build();
    Polling.waitUntil(
        "the backfill of BuildIds",
        TIMEOUT,
        () -> client.getWorkflowService().countWorkflowExecutions(request).getCount() == 3);
  }

  /** A newer release can add fields to a response, but must not change or drop any. */
  private static void assertContainsFields(
      SoftAssertions assertions, String path, JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      for (Map.Entry<String, JsonNode> field : expected.properties()) {
        assertContainsFields(
            assertions, path + "/" + field.getKey(), actual.path(field.getKey()), field.getValue());
      }
    } else if (expected.isArray()) {
      assertions.assertThat(actual.size()).as("size of %s", path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContainsFields(
            assertions, path + "/" + index, actual.path(index), expected.get(index));
      }
    } else {
      assertions.assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    }
  }

  private void continueWorkflows() throws IOException {
    SiteClient client = getClient(reports.waitForActiveSite(reports.sites()));
    assertSignalIsDuplicate(new FixtureWorkflow(client, "signaled"), "signal-0");
    assertSignalIsDuplicate(new FixtureWorkflow(client, "signaled"), "signal-299");
    assertSignalIsDuplicate(new FixtureWorkflow(client, "forked"), "losing");
    waitForEvent(new FixtureWorkflow(client, "due-timer"), EventType.EVENT_TYPE_TIMER_FIRED);
    completeActivities(client);
    triggerSchedule(client);
    new FixtureWorkflow(client, "child").completeWorkflow();
    waitForEvent(
        new FixtureWorkflow(client, "parent"),
        EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED);
    assertThat(reports.listLateSignals(reports.waitForActiveSite(reports.sites())))
        .extracting(signal -> signal.getWorkflowId())
        .containsExactly("late");

    for (String workflowId : OPEN_WORKFLOW_IDS) {
      List<HistoryEvent> earlierEvents = client.readHistory(workflowId, "");
      FixtureWorkflow workflow = new FixtureWorkflow(client, workflowId);
      workflow.sendSignal("finish");
      workflow.completeWorkflow();
      for (SiteClient reader : clients.values()) {
        waitForEvent(
            new FixtureWorkflow(reader, workflowId),
            EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED);
        assertThat(reader.readHistory(workflowId, ""))
            .containsSequence(earlierEvents)
            .isEqualTo(client.readHistory(workflowId, ""));
      }
    }
  }

  private void completeActivities(SiteClient client) throws IOException {
    FixtureWorkflow running = new FixtureWorkflow(client, "running-activity");
    byte[] taskToken = Files.readAllBytes(directory.resolve(FixtureWriter.ACTIVITY_TOKEN_FILE));
    running.completeActivity(ByteString.copyFrom(taskToken));
    assertThat(running.listEventTypes()).contains(EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED);

    FixtureWorkflow scheduled = new FixtureWorkflow(client, "scheduled-activity");
    PollActivityTaskQueueResponse task = scheduled.startActivity();
    assertThat(task.getInput()).isEqualTo(SdkPayloads.encodeValue("step input"));
    scheduled.completeActivity(task.getTaskToken());
  }

  private static void triggerSchedule(SiteClient client) {
    var request =
        PatchScheduleRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setScheduleId("hourly")
            .setRequestId("trigger");
    request.getPatchBuilder().setTriggerImmediately(TriggerImmediatelyRequest.getDefaultInstance());
    client.getWorkflowService().patchSchedule(request.build());
    assertThat(new FixtureWorkflow(client, "scheduled").startWorkflowTask().size()).isPositive();
  }

  private static void assertSignalIsDuplicate(FixtureWorkflow workflow, String name) {
    List<String> expectedNames = workflow.listSignalNames();
    workflow.sendSignal(name);
    assertThat(workflow.listSignalNames()).containsOnlyOnce(name).isEqualTo(expectedNames);
  }
}
