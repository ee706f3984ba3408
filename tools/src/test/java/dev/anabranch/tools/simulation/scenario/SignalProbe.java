package dev.anabranch.tools.simulation.scenario;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.tools.simulation.client.ApiChannel;
import dev.anabranch.tools.simulation.environment.Scheduler;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Signals a workflow at one site at a fixed rate, without retries, and records the outcomes. */
final class SignalProbe {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  private final Scenario scenario;
  private final Scheduler scheduler;
  private final ApiChannel channel;
  private final String workflowId;
  private final List<Long> acknowledgementNanos = new ArrayList<>();
  private final List<ApiException> errors = new ArrayList<>();
  private int pendingCount;
  private boolean isStopped;

  private SignalProbe(Scenario scenario, String site, String workflowId) {
    this.scenario = scenario;
    this.scheduler = scenario.getScheduler();
    this.channel = scenario.createClient(site, Scenario.NAMESPACE).getChannel();
    this.workflowId = workflowId;
  }

  static SignalProbe start(Scenario scenario, String site, String workflowId) {
    SignalProbe probe = new SignalProbe(scenario, site, workflowId);
    probe.sendSignal();
    return probe;
  }

  /** Stops sending, and waits for the calls in flight. */
  void stop() {
    isStopped = true;
    scenario.waitUntil("the end of the probe's calls", () -> pendingCount == 0);
  }

  /** Returns the virtual times of the successful calls' responses, in order. */
  List<Long> getAcknowledgementNanos() {
    return acknowledgementNanos;
  }

  List<ApiException> getErrors() {
    return errors;
  }

  /** Returns the longest time between two successful calls. */
  Duration getLongestPause() {
    long longestNanos = 0;
    for (int index = 1; index < acknowledgementNanos.size(); index++) {
      long pauseNanos = acknowledgementNanos.get(index) - acknowledgementNanos.get(index - 1);
      longestNanos = Math.max(longestNanos, pauseNanos);
    }
    return Duration.ofNanos(longestNanos);
  }

  private void sendSignal() {
    if (isStopped) {
      return;
    }
    pendingCount++;
    Futures.handleOutcome(
        channel.call(
            WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
            scenario.getRequests().createSignal(workflowId, "probe"),
            ApiChannel.CALL_TIMEOUT),
        (_, failure) -> {
          pendingCount--;
          if (failure == null) {
            acknowledgementNanos.add(scheduler.getNowNanos());
          } else {
            errors.add(ApiException.fromFailure(failure));
          }
        });
    scheduler.schedule(INTERVAL, this::sendSignal);
  }
}
