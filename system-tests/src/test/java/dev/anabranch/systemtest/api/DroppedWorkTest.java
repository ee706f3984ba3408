package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Work whose client cannot receive the outcome. */
class DroppedWorkTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1));
  private final SimulatedNode node = scenario.getNodes().getFirst();
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");

  @Test
  void activityOfADiscardedResponseIsReleasedAtOnce() {
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("step", 0)));
    CallContext context = createContext(Duration.ofMinutes(1));
    var poll =
        sendCall(
            WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
            worker.createActivityPoll().build(),
            context);
    scenario.waitUntil("the poll has a task", poll::isDone);

    node.getProcess().getNetworkExecutor().execute(context::discardResponse);

    assertThat(poll.join().getActivityId()).isEqualTo("step");
    assertThat(worker.pollActivity().getActivityId()).isEqualTo("step");
  }

  @Test
  void callsThatExpireInTheLoadQueueLoadNothing() {
    int callCount = 5_000;
    for (int index = 0; index < callCount; index++) {
      var request =
          scenario
              .getRequests()
              .createDescribe(RequestFactory.createExecution("cold-" + index, ""));
      var _ =
          sendCall(
              WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
              request,
              createContext(Duration.ofMillis(10)));
    }

    scenario.runFor(Duration.ofSeconds(30));

    assertThat(node.getCounterTotal("anabranch.partition.loads")).isBetween(1L, callCount / 10L);
  }

  @Test
  void burstOfStartsIsVisibleInTheQueueAndIsRefusedBeforeItsAttemptsTimeOut() {
    var holds =
        Stream.generate(() -> node.getMachine().holdBackgroundTask("WorkflowCache"))
            .limit(24)
            .toList();
    var starts =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    scenario
                        .getRequests()
                        .createStart("cold-" + index, Payloads.getDefaultInstance()))
            .map(
                request ->
                    sendCall(
                        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
                        request,
                        createContext(Duration.ofMinutes(1))))
            .toList();
    scenario.runFor(Duration.ofSeconds(4));
    double waitingCount = node.getGaugeValue("anabranch.partition.loads.waiting");

    holds.stream().filter(BackgroundTaskHold::hasTask).forEach(BackgroundTaskHold::releaseTask);
    scenario.waitUntil("the answers", () -> starts.stream().allMatch(CompletableFuture::isDone));

    assertThat(starts)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .map(start -> ApiException.fromFailure(start.exceptionNow()).getCode())
        .hasSize(200 - 24)
        .containsOnly(Code.RESOURCE_EXHAUSTED);
    assertThat(waitingCount).isEqualTo(200 - 24);
  }

  private CallContext createContext(Duration timeout) {
    return new CallContext(node.getProcess().getClock(), timeout, CallHeaders.JAVA_SDK);
  }

  private <Q extends Message, R extends Message> CompletableFuture<R> sendCall(
      MethodDescriptor<Q, R> method, Q request, CallContext context) {
    ApiDispatcher api = Objects.requireNonNull(node.findNode()).getApi();
    return Futures.callOnLoop(
        node.getProcess().getNetworkExecutor(), () -> api.call(method, request, context));
  }
}
