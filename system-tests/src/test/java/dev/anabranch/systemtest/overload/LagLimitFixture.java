package dev.anabranch.systemtest.overload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** The namespace has a maximum replication lag of 5 s. */
abstract class LagLimitFixture extends ThreeSiteFixture {
  static final int LINK_BYTES_PER_SECOND = 100_000;
  static final int SIGNAL_BYTES = 10_000;
  private static final int WORKFLOW_COUNT = 10;

  private final SplittableRandom random = new SplittableRandom(1);
  final List<Long> lagMillis = new ArrayList<>();

  LagLimitFixture(ScenarioOptions options) {
    super(options);
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      east.getClient().startWorkflow("load-" + index, AWAIT_RELEASE);
    }
    setMaxLag(5_000);
  }

  /** Overloads the links, and terminates {@code countPerSecond} workflows each second. */
  void sendSignalsAndTerminations(int seconds, int countPerSecond) {
    for (int index = 0; index < seconds * countPerSecond; index++) {
      east.getClient().startWorkflow("stopped-" + index, AWAIT_RELEASE);
    }
    scenario.getNetwork().limitBandwidth(Route.matchSite("east"), LINK_BYTES_PER_SECOND);
    for (int index = 0; index < seconds * countPerSecond; index++) {
      east.getClient()
          .getChannel()
          .sendCall(
              WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
              scenario.getRequests().createTerminate("stopped-" + index),
              Duration.ofSeconds(10));
      if ((index + 1) % countPerSecond == 0) {
        sendSignalsAtFiveTimesTheBandwidth(/* seconds= */ 1);
      }
    }
  }

  void setMaxLag(long millis) {
    east.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(
                    SettingsUpdate.newBuilder().setMaxReplicationLag(Durations.fromMillis(millis)))
                .build());
    scenario.runFor(Duration.ofSeconds(2));
  }

  /** Returns the number of accepted signals, and samples the lag of the nearest standby. */
  @CanIgnoreReturnValue
  long sendSignalsAtFiveTimesTheBandwidth(int seconds) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 1; index <= 50 * seconds; index++) {
      byte[] document = new byte[SIGNAL_BYTES];
      random.nextBytes(document);
      var request =
          scenario
              .getRequests()
              .createSignal("load-" + random.nextInt(WORKFLOW_COUNT), "document")
              .toBuilder();
      request
          .getInputBuilder()
          .addPayloads(Payload.newBuilder().setData(ByteString.copyFrom(document)));
      calls.add(
          east.getClient()
              .getChannel()
              .call(
                  WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
                  request.build(),
                  Duration.ofSeconds(10)));
      scenario.runFor(Duration.ofMillis(20));
      if (index % 50 == 0) {
        lagMillis.add(
            east.getClient().describeNamespace().getLagsList().stream()
                .mapToLong(PeerLag::getAgeMillis)
                .min()
                .orElseThrow());
      }
    }
    return calls.stream().filter(call -> call.isDone() && !call.isCompletedExceptionally()).count();
  }
}
