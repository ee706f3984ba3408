package dev.anabranch.testkit.check.record;

import io.temporal.api.history.v1.HistoryEvent;

/** The documented identities of terminations by a rollback. The checker shares no server code. */
public enum TerminationIdentity {
  /** Ends a run whose start rolled back. The event is shown, but not stored. */
  LOST_START("anabranch-rollback"),
  ORPHAN("anabranch-orphan");

  private final String identity;

  TerminationIdentity(String identity) {
    this.identity = identity;
  }

  public boolean matchesEvent(HistoryEvent event) {
    return identity.equals(event.getWorkflowExecutionTerminatedEventAttributes().getIdentity());
  }
}
