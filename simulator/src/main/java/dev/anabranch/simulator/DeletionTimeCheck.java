package dev.anabranch.simulator;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.environment.VirtualClock;
import dev.anabranch.simulator.invariant.EventCounter;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;

/**
 * Checks that no run is deleted before its deletion is due or requested, and that no timestamp
 * comes from {@link WrongClocks}. {@code ConvergenceInvariant} requires that all other runs are
 * stored, and {@link ArchiveFaults} that the deleted ones are archived.
 */
record DeletionTimeCheck(Scenario scenario) {
  /** {@link FaultSchedule} can shift most clocks by 3 minutes, and adds their drift. */
  private static final Duration MAX_CLOCK_ERROR = Duration.ofMinutes(5);

  void checkNamespace(NamespaceRecord namespace) {
    long retentionMillis = Durations.toMillis(namespace.getSettings().getRetention());
    EventCounter events = scenario.getEventCounter();
    for (WorkflowTree tree : scenario.getLedger().getTrees()) {
      if (tree.getKey().namespaceId().equals(namespace.getId())) {
        tree.getTransitions().forEach(this::checkTimestamp);
        if (!events.hasDeleteRequest(tree.getWorkflowId()) && !events.hasBatchDeletion()) {
          tree.getTransitions().forEach(transition -> checkDeletions(transition, retentionMillis));
        }
      }
    }
  }

  private void checkTimestamp(StoredTransition transition) {
    Duration error =
        Duration.between(
            VirtualClock.START_TIME.plusNanos(transition.getCommitNanos()),
            Instant.ofEpochMilli(transition.getTransition().getTimestampMillis()));
    if (error.abs().compareTo(MAX_CLOCK_ERROR) > 0) {
      throw scenario.createFailure(
          "Clocks: the time of %s is off by %s".formatted(transition, error));
    }
  }

  private void checkDeletions(StoredTransition transition, long retentionMillis) {
    for (TransitionRecord record : transition.getRecords()) {
      RunEvent close =
          record.hasRunDeleted()
              ? transition.getRuns().get(record.getRunDeleted().getRunId())
              : null;
      if (close == null || !close.isScripted()) {
        continue;
      }
      long ageMillis =
          transition.getTransition().getTimestampMillis()
              - Timestamps.toMillis(close.getEvent().getEventTime());
      if (!close.closesRun() || ageMillis < retentionMillis) {
        throw scenario.createFailure(
            "Retention: %s deletes a run %d ms after %s".formatted(transition, ageMillis, close));
      }
    }
  }
}
