package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A simulated node has the limits of a heap of 1 GiB. */
final class PollMemoryTest {
  private static final int POLL_COUNT = 22_000;
  private static final String LONG_NAME = "x".repeat(990);

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(1)
              .withPartitionCount(1));
  private final ApiChannel channel = scenario.getSite("east").getClient().getChannel();

  @Test
  void openPollsAreBoundedInBytes() {
    scenario.createNamespace("other", "east", SettingsUpdate.getDefaultInstance());

    assertThat(listRefusals(Scenario.NAMESPACE, POLL_COUNT, /* hasOwnQueues= */ false))
        .isNotEmpty()
        .allMatch(message -> message.contains("bytes of this namespace's open polls"));
    assertThat(listRefusals("other", 100, /* hasOwnQueues= */ false)).isEmpty();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(listRefusals(Scenario.NAMESPACE, 100, /* hasOwnQueues= */ false)).isEmpty();
  }

  @Test
  void polledQueuesAreBoundedInBytesUntilTheyExpire() {
    assertThat(listRefusals(Scenario.NAMESPACE, 1, /* hasOwnQueues= */ false)).isEmpty();

    assertThat(listRefusals(Scenario.NAMESPACE, POLL_COUNT, /* hasOwnQueues= */ true))
        .isNotEmpty()
        .allMatch(message -> message.contains("bytes of this namespace's polled task queues"));
    assertThat(listRefusals(Scenario.NAMESPACE, 100, /* hasOwnQueues= */ false)).isEmpty();
    scenario.runFor(Duration.ofMinutes(6));
    assertThat(listRefusals(Scenario.NAMESPACE, 100, /* hasOwnQueues= */ true)).isEmpty();
  }

  @Test
  void longHeadersCountTowardTheBytesOfHistoryWaits() {
    scenario.getSite("east").getClient().startWorkflow("open");
    var headers = new CallHeaders("x".repeat(24 << 10), true, "", true);
    ApiChannel client = scenario.getSite("east").getBalancer().openChannel(headers);
    var wait =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWaitNewEvent(true)
            .setHistoryEventFilterType(
                HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT);
    wait.getExecutionBuilder().setWorkflowId("open");
    List<String> refusals = new ArrayList<>();

    for (int index = 0; index < 2_000; index++) {
      scenario
          .getScheduler()
          .handleOutcome(
              client.call(
                  WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
                  wait.build(),
                  ApiChannel.CALL_TIMEOUT),
              _ -> {},
              failure -> refusals.add(ApiException.fromFailure(failure).getMessage()));
    }
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(refusals).isNotEmpty().allMatch(message -> message.contains("bytes of requests"));
  }

  private List<String> listRefusals(String namespace, int pollCount, boolean hasOwnQueues) {
    List<String> refusals = new ArrayList<>();
    for (int index = 0; index < pollCount; index++) {
      var poll =
          PollActivityTaskQueueRequest.newBuilder()
              .setNamespace(namespace)
              .setIdentity(index + LONG_NAME);
      poll.getTaskQueueBuilder().setName(hasOwnQueues ? index + LONG_NAME : LONG_NAME);
      scenario
          .getScheduler()
          .handleOutcome(
              channel.call(
                  WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
                  poll.build(),
                  ApiChannel.CALL_TIMEOUT),
              _ -> {},
              failure -> refusals.add(ApiException.fromFailure(failure).getMessage()));
    }
    scenario.runFor(Duration.ofSeconds(1));
    return refusals;
  }
}
