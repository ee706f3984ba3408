package dev.anabranch.systemtest.membership;

import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.SiteBalancer;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Starts a workflow of one step at an interval, and records the time until each has closed. */
final class StepLoad {
  private record Run(long startNanos, CompletableFuture<Long> endNanos) {}

  private final Scenario scenario;
  private final Scheduler scheduler;
  private final List<ApiChannel> channels;
  private final Duration interval;
  private final List<Run> runs = new ArrayList<>();
  private boolean isStopped;

  StepLoad(Scenario scenario, SiteBalancer address, Duration interval) {
    this.scenario = scenario;
    this.scheduler = scenario.getScheduler();
    this.channels =
        Stream.generate(() -> address.openChannel(CallHeaders.JAVA_SDK)).limit(10).toList();
    this.interval = interval;
    startRuns();
  }

  void stop() {
    isStopped = true;
  }

  /** Returns the longest duration among the runs since {@code startNanos}, open ones included. */
  Duration getMaxLatencySince(long startNanos) {
    return runs.stream()
        .filter(run -> run.startNanos() >= startNanos)
        .map(
            run ->
                Duration.ofNanos(run.endNanos().getNow(scheduler.getNowNanos()) - run.startNanos()))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private void startRuns() {
    if (isStopped) {
      return;
    }
    String workflowId = "shipment-" + runs.size();
    ApiChannel channel = channels.get(runs.size() % channels.size());
    Run run = new Run(scheduler.getNowNanos(), new CompletableFuture<>());
    runs.add(run);
    var start =
        scenario
            .getRequests()
            .createStart(
                workflowId, scenario.getScripts().registerScript(List.of(Step.runActivity())));
    var close =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
            .setWaitNewEvent(true)
            .setHistoryEventFilterType(HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .build();
    scheduler.handleOutcome(
        channel
            .callWithRetries(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start)
            .thenCompose(
                _ ->
                    channel.callWithRetries(
                        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), close)),
        _ -> run.endNanos().complete(scheduler.getNowNanos()),
        run.endNanos()::completeExceptionally);
    scheduler.schedule(interval, this::startRuns);
  }
}
