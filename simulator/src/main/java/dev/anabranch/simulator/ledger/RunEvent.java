package dev.anabranch.simulator.ledger;

import com.google.common.base.Verify;
import com.google.common.hash.Hashing;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event of a run on one branch, linked to the events before it. */
public final class RunEvent {
  private final HistoryEvent event;
  private final String runId;
  private final StoredTransition transition;
  private final @Nullable RunEvent previous;
  private final long scheduledStepsHash;

  RunEvent(
      HistoryEvent event, String runId, StoredTransition transition, @Nullable RunEvent previous) {
    this.event = event;
    this.runId = runId;
    this.transition = transition;
    this.previous = previous;
    long previousHash = previous == null ? runId.hashCode() : previous.scheduledStepsHash;
    this.scheduledStepsHash =
        event.hasActivityTaskScheduledEventAttributes()
            ? Hashing.murmur3_128()
                .newHasher()
                .putLong(previousHash)
                .putBytes(event.getActivityTaskScheduledEventAttributes().getInput().toByteArray())
                .hash()
                .asLong()
            : previousHash;
  }

  public HistoryEvent getEvent() {
    return event;
  }

  public String getRunId() {
    return runId;
  }

  public StoredTransition getTransition() {
    return transition;
  }

  public @Nullable RunEvent findPrevious() {
    return previous;
  }

  /** Returns a hash of the run ID and of the inputs of all activities scheduled so far. */
  public long getScheduledStepsHash() {
    return scheduledStepsHash;
  }

  /** Returns this event or an earlier one. */
  public RunEvent getEventById(long eventId) {
    RunEvent candidate = this;
    while (candidate != null && candidate.event.getEventId() != eventId) {
      candidate = candidate.previous;
    }
    return Verify.verifyNotNull(candidate, "%s is not preceded by event %s", this, eventId);
  }

  /** Returns the run's events, from the first to this one. */
  public List<HistoryEvent> getHistory() {
    List<HistoryEvent> events = new ArrayList<>();
    for (RunEvent cursor = this; cursor != null; cursor = cursor.previous) {
      events.add(cursor.event);
    }
    return events.reversed();
  }

  /** Returns the payloads of the run's signals up to this event. */
  public List<String> getSignalPayloads() {
    return getHistory().stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(signal -> signal.getWorkflowExecutionSignaledEventAttributes().getInput())
        .map(TextPayloads::decodeText)
        .toList();
  }

  /** Returns whether the run is a scripted workflow, and not a job of the server. */
  public boolean isScripted() {
    return getEventById(1)
        .event
        .getWorkflowExecutionStartedEventAttributes()
        .getWorkflowType()
        .equals(RequestFactory.WORKFLOW_TYPE);
  }

  public boolean closesRun() {
    return switch (event.getEventType()) {
      case EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED,
          EVENT_TYPE_WORKFLOW_EXECUTION_FAILED,
          EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED,
          EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED,
          EVENT_TYPE_WORKFLOW_EXECUTION_TIMED_OUT,
          EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW ->
          true;
      default -> false;
    };
  }

  @Override
  public String toString() {
    return "event %d (%s) of run %s in %s"
        .formatted(event.getEventId(), event.getEventType(), runId, transition);
  }
}
