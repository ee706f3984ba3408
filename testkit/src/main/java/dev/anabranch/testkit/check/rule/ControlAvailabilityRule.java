package dev.anabranch.testkit.check.rule;

import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.ControlRecord.Answer;
import dev.anabranch.testkit.check.record.ControlRecord.Kind;
import dev.anabranch.testkit.check.record.ControlRecord.Operation;
import dev.anabranch.testkit.check.record.Outage;
import java.util.List;

/**
 * Outside the hold and the failover of an {@link Outage}, 99% of the control operations succeed at
 * their first attempt at the active site, also while the killed site is down.
 */
public final class ControlAvailabilityRule implements Rule {
  private static final double MIN_SUCCESS_RATIO = 0.99;

  /** An operation that begins this shortly before the hold can still need replication. */
  private static final long MAX_OPERATION_MILLIS = 3_000;

  /** Omits the operations on a workflow whose start only the killed site has. */
  public static List<Operation> listCoveredOperations(ControlRecord control) {
    Outage outage = control.outage();
    if (outage == null) {
      return List.of();
    }
    return control.operations().stream()
        .filter(operation -> operation.kind().isControlOperation())
        .filter(operation -> isCoveredTime(outage, operation.call().startMillis()))
        .filter(operation -> !RefusalRule.followsStrandedStart(control, outage, operation))
        .toList();
  }

  public static boolean hasFailed(Operation operation) {
    Answer expectedAnswer =
        operation.kind() == Kind.INVALID_UPDATE ? Answer.REFUSED : Answer.ACKNOWLEDGED;
    return operation.answer() != expectedAnswer
        || operation.failedSites().contains(operation.call().site());
  }

  @Override
  public List<String> findViolations(CheckRecord record) {
    List<Operation> operations = listCoveredOperations(record.control());
    if (operations.isEmpty() && record.control().outage() != null) {
      return List.of("no control operation began outside the hold and the failover");
    }
    List<Operation> failures =
        operations.stream().filter(ControlAvailabilityRule::hasFailed).toList();
    if (operations.size() - failures.size() >= MIN_SUCCESS_RATIO * operations.size()) {
      return List.of();
    }
    return failures.stream()
        .map(failure -> "failed, of " + operations.size() + " operations: " + failure)
        .toList();
  }

  private static boolean isCoveredTime(Outage outage, long timeMillis) {
    return outage.startMillis() <= timeMillis
        && timeMillis <= outage.endMillis()
        && (timeMillis < outage.holdMillis() - MAX_OPERATION_MILLIS
            || timeMillis > outage.takeoverMillis());
  }
}
