package dev.anabranch.server.partition.history;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.history.EncodedTransition.EncodedEvent;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects consecutive events of one run from the transitions of a branch. Blocking. */
public final class HistoryScan {
  private final RunState run;
  private final long lastEventId;
  private final int step;
  private final int maxEventCount;
  private final long maxByteCount;
  private final List<ByteString> events = new ArrayList<>();
  private UnaryOperator<ByteString> filter = UnaryOperator.identity();
  private long nextEventId;
  private long byteCount;
  private boolean isFull;
  private final TransitionId startId;
  private @Nullable EncodedTransition lastTransition;

  /** The scan is in reverse if {@code lastEventId} is 0, and then ends at event 1. */
  public HistoryScan(
      RunState run,
      TransitionId startId,
      long firstEventId,
      long lastEventId,
      int maxEventCount,
      long maxByteCount) {
    // A scan can wait in a queue, and must not keep the run's payloads in memory.
    this.run =
        RunState.newBuilder()
            .setRunId(run.getRunId())
            .setFirstTransitionId(run.getFirstTransitionId())
            .build();
    this.startId = startId;
    this.nextEventId = firstEventId;
    this.lastEventId = Math.max(1, lastEventId);
    this.step = lastEventId == 0 ? -1 : 1;
    this.maxEventCount = maxEventCount;
    this.maxByteCount = maxByteCount;
  }

  /** Fails with {@code NOT_FOUND} if the events have been deleted since {@code run} was read. */
  public HistoryScan readEvents(WorkflowRows rows, Branch branch) {
    boolean reverse = step < 0;
    rows.visitTransitionRows(
        reverse ? branch.truncateAfter(startId).ranges() : branch.getRangesFrom(startId),
        reverse,
        row -> addTransition(new EncodedTransition(row.bytes(), row.offset(), row.length(), run)));
    if (hasMore() && !isFull) {
      throw Failures.createNotFoundError(rows.getKey(), run.getRunId());
    }
    return this;
  }

  /** Replaces each event that {@code filter} rejects with an empty one, which has no size. */
  public void setFilter(
      Predicate<HistoryEvent>
          filter) { // A slice would keep the rejected events of its transition in memory.
    this.filter =
        event ->
            filter.test(InheritedEvents.parseEvent(event))
                ? ByteString.copyFrom(event.asReadOnlyByteBuffer())
                : ByteString.EMPTY;
  }

  public ScannedEvents copyEvents() {
    return new ScannedEvents(EncodedEvents.copyEvents(events), getPositionId());
  }

  public List<HistoryEvent> parseInheritedEvents() {
    return events.stream().map(InheritedEvents::parseEvent).toList();
  }

  public int getMaxEventCount() {
    return (int) Math.min(maxEventCount, Math.abs(lastEventId - nextEventId) + 1);
  }

  public boolean hasMore() {
    return nextEventId != lastEventId + step;
  }

  public long getNextEventId() {
    return nextEventId;
  }

  /** Returns the transition of the last event collected. */
  public TransitionId getPositionId() {
    return lastTransition == null ? startId : lastTransition.getId();
  }

  private boolean addTransition(EncodedTransition transition) {
    for (EncodedEvent event :
        step > 0 ? transition.getEvents() : transition.getEvents().reversed()) {
      if (event.eventId() == nextEventId && !addEvent(event.bytes(), transition)) {
        return false;
      }
    }
    return true;
  }

  private boolean addEvent(ByteString storedEvent, EncodedTransition transition) {
    ByteString event = filter.apply(storedEvent);
    byteCount += event.size();
    if (byteCount > maxByteCount && !events.isEmpty()) {
      isFull = true;
      return false;
    }
    events.add(event);
    lastTransition = transition;
    nextEventId += step;
    isFull = events.size() >= maxEventCount;
    return hasMore() && !isFull;
  }
}
