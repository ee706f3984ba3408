package dev.anabranch.server.partition.context;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The meters of the partitions that a node leads. Counters count staged work, which a lost session
 * can repeat.
 */
public record PartitionMetrics(
    Counter decidedTransitions,
    Counter replicatedTransitions,
    Counter catchUpTransitions,
    Counter workflowLoads,
    Counter packedBytes,
    Counter diskCacheHits,
    Counter diskCacheErrors,
    Counter strandedTransitions,
    Counter missingParents,
    Counter earlyRuns,
    Counter rebuilds,
    Counter rebuiltTransitions,
    Counter quarantines,
    Counter reinjectedInputs,
    Counter refusedInputs,
    Counter salvagedSteps,
    Counter purges,
    Counter reclaimedTrees,
    AtomicLong rebuildingWorkflows,
    AtomicLong pendingInputs,
    AtomicLong stalledSteps) {
  public static final String DECIDED_TRANSITIONS = "anabranch.partition.transitions.decided";
  public static final String REPLICATED_TRANSITIONS = "anabranch.partition.transitions.replicated";
  public static final String CATCH_UP_TRANSITIONS = "anabranch.partition.transitions.catch.up";

  PartitionMetrics(MeterRegistry registry) {
    this(
        registry.counter(DECIDED_TRANSITIONS),
        registry.counter(REPLICATED_TRANSITIONS),
        registry.counter(CATCH_UP_TRANSITIONS),
        registry.counter("anabranch.partition.loads"),
        registry.counter("anabranch.partition.packed.bytes"),
        registry.counter("anabranch.partition.disk.cache.hits"),
        registry.counter("anabranch.partition.disk.cache.errors"),
        registry.counter("anabranch.reconciliation.transitions.stranded"),
        registry.counter("anabranch.reconciliation.parents.missing"),
        registry.counter("anabranch.reconciliation.runs.early"),
        registry.counter("anabranch.reconciliation.rebuilds"),
        registry.counter("anabranch.reconciliation.transitions.rebuilt"),
        registry.counter("anabranch.reconciliation.quarantines"),
        registry.counter("anabranch.reconciliation.inputs.reinjected"),
        registry.counter("anabranch.reconciliation.inputs.refused"),
        registry.counter("anabranch.reconciliation.steps.salvaged"),
        registry.counter("anabranch.retention.purges"),
        registry.counter("anabranch.retention.trees.reclaimed"),
        createGauge(registry, "anabranch.reconciliation.backlog"),
        createGauge(registry, "anabranch.reconciliation.inputs.pending"),
        createGauge(registry, "anabranch.reconciliation.steps.stalled"));
  }

  private static AtomicLong createGauge(MeterRegistry registry, String name) {
    AtomicLong value = new AtomicLong();
    registry.gauge(name, value);
    return value;
  }
}
