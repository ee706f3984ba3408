package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.server.partition.metrics.TaskQueueMetrics;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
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

  private Stream<Search> searchMeters(String name, String... tags) {
    return east.getNodes().stream()
        .filter(SimulatedNode::isReady)
        .map(node -> node.getMeterRegistry().find(name).tags(tags));
  }
}
