package dev.anabranch.testkit.check.rule;

import dev.anabranch.testkit.check.record.CheckRecord;
import java.util.List;
import java.util.function.Supplier;

/** The promises of {@code docs/guarantees.md}, each with the rule that checks it. */
public enum Promise {
  SAVED_STEPS("1  Saved steps are kept and never run again", SavedStepsRule::new),
  SINGLE_OPEN_RUN("2a A workflow ID has at most one open run", SingleOpenRunRule::new),
  STABLE_ORDER("2b Seen events change only by a reported rollback", StableOrderRule::new),
  LAG_WINDOW("3a Only the reported lag window rolls back", LagWindowRule::new),
  INPUT_DELIVERY("3b Accepted inputs reach the winning branch once", InputDeliveryRule::new),
  LOSING_BRANCH("4  Tasks of a losing branch are never dispatched", LosingBranchRule::new),
  ACTIVE_SITE("5  Only a confirmed active site accepts writes", ActiveSiteRule::new),
  CONTROL_OPERATIONS(
      "   Acknowledged control operations never roll back", ControlOperationRule::new),
  STOPPED_WORKFLOWS("   No step follows a stop or a lost operation", StoppedWorkflowRule::new),
  REFUSALS("   Refusals are true and have no effect", RefusalRule::new),
  CONTROL_AVAILABILITY(
      "   Control operations succeed with two sites", ControlAvailabilityRule::new),
  CONFIRMED_HISTORY("   Confirmed history never rolls back", ConfirmedHistoryRule::new),
  MULTI_SITE("   Multi-site steps and writes never roll back", MultiSiteRule::new),
  CONVERGENCE("   All sites end with the same closed runs", ConvergenceRule::new),
  WORKFLOW_STATE("   Workers and timers follow the winning history", WorkflowStateRule::new),
  RELATED_RUNS("   Children and resets agree with their origins", RelatedRunsRule::new),
  SCHEDULE("   A schedule starts each time once", ScheduleRule::new),
  RETENTION("   Runs expire on time and stay deleted", RetentionRule::new);

  private final String statement;

  @SuppressWarnings("ImmutableEnumChecker") // A constructor reference.
  private final Supplier<Rule> ruleFactory;

  Promise(String statement, Supplier<Rule> ruleFactory) {
    this.statement = statement;
    this.ruleFactory = ruleFactory;
  }

  public String getStatement() {
    return statement;
  }

  public List<String> findViolations(CheckRecord record) {
    return ruleFactory.get().findViolations(record);
  }
}
