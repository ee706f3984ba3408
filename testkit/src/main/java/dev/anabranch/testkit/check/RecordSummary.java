package dev.anabranch.testkit.check;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Observation;
import dev.anabranch.testkit.check.record.PublishedReports.SiteRollback;
import dev.anabranch.testkit.check.rule.ControlAvailabilityRule;
import dev.anabranch.testkit.client.RollbackTotals;
import io.temporal.api.enums.v1.EventType;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Presents a record: as counts for the report, and in full for debugging. */
final class RecordSummary {
  private RecordSummary() {}

  static Map<String, Long> countEvidence(CheckRecord record, Instant startTime) {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put(
        "failovers",
        record.reports().namespace().getNamespace().getFailoversList().stream()
            .filter(failover -> failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED)
            .filter(
                failover ->
                    Timestamps.toMillis(failover.getStartTime()) >= startTime.toEpochMilli())
            .count());
    counts.put("saved steps", (long) record.getObservations(Observation.SavedStep.class).size());
    for (Observation.Write write : record.getObservations(Observation.Write.class)) {
      counts.merge("accepted " + write.kind().name().toLowerCase(Locale.ROOT) + "s", 1L, Long::sum);
    }
    counts.put(
        "history reads", (long) record.getObservations(Observation.HistoryView.class).size());
    counts.put("runs", (long) record.getFinalRuns().size());
    counts.put(
        "children started",
        countEvents(record, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED));
    counts.put(
        "children completed",
        countEvents(record, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED));
    counts.put(
        "scheduled runs", record.getFinalRuns().stream().filter(FinalRun::isScheduled).count());
    counts.put("expired runs", (long) record.retention().closeMillisByRunId().size());
    counts.put(
        "forked expiring workflows",
        (long) record.retention().rollbacksByWorkflowId().keySet().size());
    // After convergence every site has recorded every loss, so one site's records suffice.
    String site = record.reports().namespace().getSite();
    List<RollbackRecord> rollbacks =
        record.reports().rollbacksByWorkflowId().values().stream()
            .filter(reported -> reported.site().equals(site))
            .map(SiteRollback::rollback)
            .toList();
    RollbackTotals totals = RollbackTotals.sumRollbacks(rollbacks);
    counts.put("forked workflows", totals.workflowCount());
    counts.put("rolled-back events", totals.eventCount());
    counts.put("rolled-back steps", totals.stepCount());
    counts.put("salvaged steps", totals.salvagedStepCount());
    counts.put("re-injected inputs", totals.reinjectedInputCount());
    counts.put("late signals", (long) record.reports().lateSignalPayloads().size());
    countControlOperations(record.control(), counts);
    return counts;
  }

  /** Writes one line per fact, each with its workflow ID, so that grep selects a workflow. */
  static void writeRecord(CheckRecord record, Path file) throws IOException {
    Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    try (PrintWriter output = new PrintWriter(Files.newBufferedWriter(file))) {
      output.println("Namespace " + formatMessage(record.reports().namespace()));
      record.isolations().forEach(output::println);
      record.observations().forEach(output::println);
      for (SiteRollback reported :
          Iterables.concat(
              record.reports().rollbacksByWorkflowId().values(),
              record.retention().rollbacksByWorkflowId().values())) {
        output.println("Rollback " + reported.site() + " " + formatMessage(reported.rollback()));
      }
      record.retention().views().forEach(output::println);
      record
          .retention()
          .closeMillisByRunId()
          .forEach(
              (runId, millis) ->
                  output.println("Termination " + runId + " " + Instant.ofEpochMilli(millis)));
      Stream.ofNullable(record.control().outage()).forEach(output::println);
      record.control().operations().forEach(output::println);
      record.control().executions().forEach(output::println);
      for (FinalRun run : Iterables.concat(record.getFinalRuns(), record.control().finalRuns())) {
        String prefix = "FinalEvent " + run.workflowId() + " " + run.runId() + " ";
        run.events().forEach(event -> output.println(prefix + formatMessage(event)));
      }
    }
  }

  private static void countControlOperations(ControlRecord control, Map<String, Long> counts) {
    control.listOperations(ControlRecord.Answer.ACKNOWLEDGED).stream()
        .map(ControlRecord.Operation::kind)
        .filter(ControlRecord.Kind::isControlOperation)
        .sorted()
        .map(kind -> "confirmed " + kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + "s")
        .forEach(name -> counts.merge(name, 1L, Long::sum));
    if (control.outage() != null) {
      var operations = ControlAvailabilityRule.listCoveredOperations(control);
      counts.put("control operations outside hold and failover", (long) operations.size());
      counts.put(
          "failures of those operations",
          operations.stream().filter(ControlAvailabilityRule::hasFailed).count());
    }
  }

  private static long countEvents(CheckRecord record, EventType type) {
    return record.getFinalRuns().stream()
        .flatMap(run -> run.events().stream())
        .filter(event -> event.getEventType() == type)
        .count();
  }

  private static String formatMessage(MessageOrBuilder message) {
    return TextFormat.shortDebugString(message);
  }
}
