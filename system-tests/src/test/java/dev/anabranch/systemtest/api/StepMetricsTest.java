package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.server.partition.metrics.TaskQueueMetrics;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.search.Search;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.temporal.api.operatorservice.v1.DeleteNamespaceRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.event.Level;

class StepMetricsTest {
  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT);
  private final SimulatedSite east = scenario.getSite("east");
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void backlogCountsEveryWaitingTaskThroughAChangeOfLeader(int nodeIndex) {
    worker.scheduleActivities(
        "shipment",
        IntStream.range(0, 200)
            .mapToObj(index -> ManualWorker.createActivity("step-" + index, 0))
            .toList());
    assertThat(getActivityBacklog()).isEqualTo(200);

    east.getNodes().get(nodeIndex).getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(3));
    for (int index = 0; index < 30; index++) {
      worker.pollActivity();
    }

    assertThat(getActivityBacklog()).isEqualTo(170);
  }

  @Test
  void backlogOmitsTheTasksOfADeletedNamespace() {
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("step", 0)));
    assertThat(getActivityBacklog()).isEqualTo(1);

    east.getClient()
        .call(
            OperatorServiceGrpc.getDeleteNamespaceMethod(),
            DeleteNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build());
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(getActivityBacklog()).isZero();
  }

  @Test
  void tasksThatWaitedAreTimedAndLoggedOnce() {
    List<String> lines = new ArrayList<>();
    scenario.getScheduler().getLog().setOutput(Level.WARN, lines::add);
    worker.scheduleActivities(
        "waiting\nshipment",
        List.of(ManualWorker.createActivity("first", 0), ManualWorker.createActivity("second", 0)));
    scenario.runFor(Duration.ofSeconds(7));
    worker.pollActivity();
    worker.pollActivity();

    assertThat(
            searchMeters("anabranch.task.queue.schedule.to.start", "type", "activity")
                .flatMap(search -> search.timers().stream())
                .mapToDouble(timer -> timer.totalTime(TimeUnit.SECONDS))
                .sum())
        .isBetween(14.0, 15.0);
    assertThat(searchTimers("anabranch.step.phase", "matching"))
        .anyMatch(timer -> timer.max(TimeUnit.SECONDS) >= 7);
    assertThat(lines)
        .singleElement()
        .asString()
        .contains("stage SCHEDULE_TO_START took 7", "waiting\\nshipment");
  }

  @Test
  void outcomesAreCountedOnlyAtTheActiveSite() {
    east.startWorker();
    east.getClient().startWorkflow("completed", Step.runActivity());
    east.getClient().awaitResult("completed");
    east.getClient().startWorkflow("terminated", new Step.AwaitSignal("arrived"));
    east.getClient().terminateWorkflow("terminated");
    scenario.finish();

    assertThat(
            searchMeters("anabranch.workflows.closed", "namespace", Scenario.NAMESPACE)
                .flatMap(search -> search.counters().stream()))
        .extracting(counter -> counter.getId().getTag("outcome") + " " + counter.count())
        .containsExactlyInAnyOrder("completed 1.0", "terminated 1.0");
    assertThat(scenario.getSite("west").getCounterTotal("anabranch.workflows.closed")).isZero();
    assertThat(
            searchMeters("anabranch.frontend.latency", "method", "StartWorkflowExecution")
                .flatMap(search -> search.timers().stream())
                .mapToLong(Timer::count)
                .sum())
        .isEqualTo(2);
  }

  @Test
  void slowPeersAreAttributedToTheQuorum() {
    east.startWorker();
    scenario.getNetwork().delayFrames(_ -> true, Duration.ofMillis(20));
    east.getClient().startWorkflow("shipment", Step.runActivity());
    east.getClient().awaitResult("shipment");

    assertThat(getMeanMillis("anabranch.step.phase", "commit")).isBetween(40.0, 120.0);
    assertThat(getMeanMillis("anabranch.commit.phase", "sync")).isBetween(0.1, 10.0);
    assertThat(getMeanMillis("anabranch.step.phase", "load")).isLessThan(5);
    assertThat(searchTimers("anabranch.commit.phase", "quorum"))
        .anyMatch(timer -> timer.max(TimeUnit.MILLISECONDS) >= 40);
    assertThat(getBreakdownSeconds("commit", "0.032")).isZero();
    assertThat(getBreakdownSeconds("commit", "0.064") + getBreakdownSeconds("commit", "0.128"))
        .isCloseTo(getTotalMillis("commit") / 1e3, within(1e-6));
  }

  @Test
  void phasesSumToTheirCalls() {
    east.startWorker();
    for (int index = 0; index < 10; index++) {
      east.getClient().startWorkflow("shipment-" + index, Step.runActivity());
      east.getClient().awaitResult("shipment-" + index);
    }

    assertThat(getTotalMillis("forwarding")).isPositive();
    assertThat(getTotalMillis("frontend", "forwarding", "leader"))
        .isCloseTo(getTotalMillis("call"), within(1e-3));
    assertThat(getTotalMillis("loop_queue", "load", "decision", "commit", "history_read"))
        .isCloseTo(getTotalMillis("leader"), within(1e-3));
    assertThat(searchTimers("anabranch.step.phase", "call"))
        .extracting(timer -> timer.getId().getTag("method"))
        .containsOnly(
            "RespondWorkflowTaskCompleted",
            "RespondActivityTaskCompleted",
            "GetWorkflowExecutionHistory");
  }

  @Test
  void queuesBeyondTheLimitShareOneLabel() {
    MeterRegistry registry = new SimpleMeterRegistry();
    TaskQueueMetrics metrics = new TaskQueueMetrics(registry, UnaryOperator.identity());
    for (int index = 0; index < 1_000; index++) {
      metrics.getMeters("namespace", "queue-" + index, true).backlog().incrementAndGet();
    }

    assertThat(registry.find("anabranch.task.queue.backlog").gauges()).hasSize(257);
    assertThat(metrics.getMeters("namespace", "another", true).backlog()).hasValue(744);
  }

  @Test
  void failoverSetsItsTimestampOnEveryNode() {
    String name = "anabranch.failover.last.timestamp.seconds";
    assertThat(east.getNodes().getFirst().getGaugeValue(name)).isZero();

    FailoverRecord failover = scenario.getSite("west").getClient().failOverGracefully();
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(scenario.getNodes())
        .allSatisfy(
            node ->
                assertThat((long) node.getGaugeValue(name))
                    .isPositive()
                    .isEqualTo(failover.getEndTime().getSeconds()));
  }

  private double getActivityBacklog() {
    return searchMeters(
            "anabranch.task.queue.backlog", "namespace", Scenario.NAMESPACE, "type", "activity")
        .flatMap(search -> search.gauges().stream())
        .mapToDouble(Gauge::value)
        .sum();
  }

  private double getMeanMillis(String name, String phase) {
    return searchTimers(name, phase).mapToDouble(t -> t.totalTime(TimeUnit.MILLISECONDS)).sum()
        / searchTimers(name, phase).mapToLong(Timer::count).sum();
  }

  /** Omits the phases of polls, which belong to no timed call. */
  private double getTotalMillis(String... phases) {
    return Stream.of(phases)
        .flatMap(phase -> searchTimers("anabranch.step.phase", phase))
        .filter(timer -> !"PollWorkflowTaskQueue".equals(timer.getId().getTag("method")))
        .mapToDouble(timer -> timer.totalTime(TimeUnit.MILLISECONDS))
        .sum();
  }

  private double getBreakdownSeconds(String phase, String bucket) {
    return searchMeters("anabranch.step.breakdown.seconds", "phase", phase, "bucket", bucket)
        .flatMap(search -> search.counters().stream())
        .mapToDouble(Counter::count)
        .sum();
  }

  private Stream<Timer> searchTimers(String name, String phase) {
    return searchMeters(name, "phase", phase).flatMap(search -> search.timers().stream());
  }

  private Stream<Search> searchMeters(String name, String... tags) {
    return east.getNodes().stream()
        .filter(SimulatedNode::isReady)
        .map(node -> node.getMeterRegistry().find(name).tags(tags));
  }
}
