package dev.anabranch.engine.state;

import io.temporal.api.history.v1.HistoryEvent;
import java.util.stream.Stream;

/** The ways in which a rollback ends a run. The identity of the Terminated event names each. */
public enum RollbackTermination {
  /** The start of the run is on a losing branch. The event is shown, but not stored. */
  LOST_START("anabranch-rollback"),
  /** Only a losing branch of a parent or schedule started the run or one of its ancestors. */
  ORPHAN("anabranch-orphan");

  private final String identity;

  RollbackTermination(String identity) {
    this.identity = identity;
  }

  public static boolean isReservedIdentity(String identity) {
    return Stream.of(values()).anyMatch(termination -> termination.identity.equals(identity));
  }

  public static boolean isRollbackEvent(HistoryEvent event) {
    return isReservedIdentity(event.getWorkflowExecutionTerminatedEventAttributes().getIdentity());
  }

  public String getIdentity() {
    return identity;
  }

  public boolean matchesEvent(HistoryEvent event) {
    return identity.equals(event.getWorkflowExecutionTerminatedEventAttributes().getIdentity());
  }
}
