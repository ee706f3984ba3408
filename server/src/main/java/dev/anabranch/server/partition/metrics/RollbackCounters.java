package dev.anabranch.server.partition.metrics;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** Counts the effects of rollbacks that raise alerts, by namespace. Thread-safe. */
public final class RollbackCounters {
  private final NamespaceDirectory directory;
  private final BoundedMeters<String, Counters> countersByName;

  /** The counters of one namespace. */
  public record Counters(
      Counter branchSwitches,
      Counter strandedTails,
      Counter lateSignals,
      Counter reopenedRuns,
      Counter droppedInputs) {}

  public RollbackCounters(MeterRegistry registry, NamespaceDirectory directory) {
    this.directory = directory;
    this.countersByName =
        new BoundedMeters<>(
            name -> createCounters(registry, name),
            () -> createCounters(registry, BoundedMeters.OVERFLOW_LABEL));
    directory.addListener(this::registerCounters);
    directory.listNamespaces().forEach(this::registerCounters);
  }

  public Counters getCounters(String namespaceId) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    return countersByName.getMeters(
        namespace == null ? BoundedMeters.OVERFLOW_LABEL : namespace.getName());
  }

  /** Prometheus sees the first increase of a counter only if it has read it as 0. */
  private void registerCounters(NamespaceRecord namespace) {
    if (namespace.getReplicated() && !namespace.getDeleted()) {
      countersByName.getMeters(namespace.getName());
    }
  }

  private static Counters createCounters(MeterRegistry registry, String namespace) {
    return new Counters(
        registry.counter("anabranch.reconciliation.switches", "namespace", namespace),
        registry.counter("anabranch.reconciliation.tails", "namespace", namespace),
        registry.counter("anabranch.reconciliation.signals.late", "namespace", namespace),
        registry.counter("anabranch.reconciliation.runs.reopened", "namespace", namespace),
        registry.counter("anabranch.reconciliation.inputs.dropped", "namespace", namespace));
  }
}
