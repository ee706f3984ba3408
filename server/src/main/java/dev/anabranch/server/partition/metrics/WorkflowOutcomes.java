package dev.anabranch.server.partition.metrics;

import dev.anabranch.protocol.state.RunState;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Counts the runs that close on a node, by namespace and status. Thread-safe. */
public final class WorkflowOutcomes {
  private final MeterRegistry registry;
  private final BoundedMeters<String, Function<WorkflowExecutionStatus, Counter>> counters;

  /** {@code namespaceNames} returns the name for a namespace ID. */
  public WorkflowOutcomes(MeterRegistry registry, UnaryOperator<String> namespaceNames) {
    this.registry = registry;
    this.counters =
        new BoundedMeters<>(
            namespaceId -> createCounters(namespaceNames.apply(namespaceId)),
            () -> createCounters(BoundedMeters.OVERFLOW_LABEL));
  }

  /** Counts the change of a run from {@code before} to {@code after}, if it closes the run. */
  public void recordChange(
      String namespaceId, @Nullable RunState before, @Nullable RunState after) {
    if (after != null && !isRunning(after) && (before == null || isRunning(before))) {
      counters.getMeters(namespaceId).apply(after.getStatus()).increment();
    }
  }

  private static boolean isRunning(RunState run) {
    return run.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
  }

  private Function<WorkflowExecutionStatus, Counter> createCounters(String namespace) {
    return status ->
        registry.counter(
            "anabranch.workflows.closed",
            "namespace",
            namespace,
            "outcome",
            status.name().replace("WORKFLOW_EXECUTION_STATUS_", "").toLowerCase(Locale.ROOT));
  }
}
