package dev.anabranch.testkit.check.rule;

import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.ControlRecord.Answer;
import dev.anabranch.testkit.check.record.ControlRecord.Kind;
import dev.anabranch.testkit.check.record.ControlRecord.Operation;
import dev.anabranch.testkit.check.record.Outage;
import java.util.ArrayList;
import java.util.List;

/**
 * Every request gets an answer once the faults have ended, and a refused one has no effect. No
 * valid request is refused, so none gets {@code NOT_FOUND} while the start of its workflow is
 * stranded.
 */
final class RefusalRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    ControlRecord control = record.control();
    List<String> violations = new ArrayList<>();
    control
        .listOperations(Answer.NONE)
        .forEach(operation -> violations.add("no site answered " + operation));
    for (Operation operation : control.listOperations(Answer.REFUSED)) {
      if (operation.isUnrecognizableRetry()) {
        if (StoppedWorkflowRule.hasOpenRun(control, operation)) {
          violations.add("refused, although its workflow is open: " + operation);
        }
      } else if (!control.listEffects(operation).isEmpty()) {
        violations.add("refused, but in the final history: " + operation);
      } else if (!isExpectedRefusal(control, operation)) {
        violations.add("refused after an acknowledged start: " + operation);
      }
    }
    return violations;
  }

  /** Returns whether only the killed site can have had the workflow of {@code operation}. */
  static boolean followsStrandedStart(ControlRecord control, Outage outage, Operation operation) {
    return control.operations().stream()
        .filter(
            start -> start.kind() == Kind.START && start.targetId().equals(operation.targetId()))
        .anyMatch(start -> outage.canStrand(start.call()));
  }

  private static boolean isExpectedRefusal(ControlRecord control, Operation operation) {
    Outage outage = control.outage();
    return operation.kind() == Kind.INVALID_UPDATE
        || operation.kind() == Kind.CONFLICTING_START
        || (outage != null
            && outage.isPermanent()
            && operation.call().endMillis() >= outage.endMillis()
            && followsStrandedStart(control, outage, operation));
  }
}
