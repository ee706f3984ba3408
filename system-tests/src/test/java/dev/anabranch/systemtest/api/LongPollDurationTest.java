package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.grpc.MethodDescriptor;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A wait ends while its SDK would still retry it if its connection were closed. */
class LongPollDurationTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1));

  @ParameterizedTest
  @CsvSource({
    "temporal-python, 70, 4",
    "temporal-python, 15, 4",
    "temporal-typescript, 70, 4",
    "temporal-go, 70, 10",
    "temporal-java, 70, 10"
  })
  void waitForAResultEndsWithoutEvents(String sdkName, long timeoutSeconds, long expectedSeconds) {
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, ""))
            .toBuilder()
            .setWaitNewEvent(true)
            .setHistoryEventFilterType(HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .build();

    assertThat(
            measureCall(
                sdkName,
                WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
                request,
                timeoutSeconds))
        .isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"temporal-python, 4", "temporal-go, 10"})
  void waitForAnUpdateEndsWithoutAnOutcome(String sdkName, long expectedSeconds) {
    var request = scenario.getRequests().createUpdate(WORKFLOW_ID, "book");

    assertThat(
            measureCall(
                sdkName,
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                request,
                /* timeoutSeconds= */ 70))
        .isEqualTo(expectedSeconds);
  }

  @Test
  @ExpectedToFail(
      value = "An update with a deadline of 11 to 20 s stays open after Core's retries have ended",
      withExceptions = ApiException.class)
  void waitForAnUpdateWithAShortDeadlineEndsWithinTheRetryTime() {
    var request = scenario.getRequests().createUpdate(WORKFLOW_ID, "book");

    assertThat(
            measureCall(
                "temporal-python",
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                request,
                /* timeoutSeconds= */ 15))
        .isLessThan(10);
  }

  @Test
  void waitThatThreeRestartsInterruptEndsWithinTheDeadline() {
    long deadlineSeconds = 60;
    int attemptCount = 4;
    var method = WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod();
    var request = scenario.getRequests().createUpdate(WORKFLOW_ID, "book");

    long waitSeconds = measureCall("temporal-go", method, request, deadlineSeconds);

    assertThat(attemptCount * waitSeconds).isLessThan(deadlineSeconds);
  }

  /** Returns the virtual seconds until a call to a workflow without a worker succeeds. */
  private <Q extends Message, R extends Message> long measureCall(
      String sdkName, MethodDescriptor<Q, R> method, Q request, long timeoutSeconds) {
    SimulatedSite site = scenario.getSite("east");
    site.getClient().startWorkflow(WORKFLOW_ID);
    ApiChannel channel = site.getBalancer().openChannel(new CallHeaders(sdkName, true, "", true));
    long startNanos = scenario.getScheduler().getNowNanos();
    scenario
        .getScheduler()
        .awaitResult(channel.call(method, request, Duration.ofSeconds(timeoutSeconds)));
    return Math.round((scenario.getScheduler().getNowNanos() - startNanos) / 1e9);
  }
}
