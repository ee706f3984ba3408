package dev.anabranch.server.partition;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;

/** Collects consecutive events of one run from the transitions of a branch. Blocking. */
final class HistoryScan {
  private final RunState run;
  private final long lastEventId;
  private final int step;
  private final int maxEventCount;
  private final long maxByteCount;
  private final List<HistoryEvent> events = new ArrayList<>();
  private long nextEventId;
  private long byteCount;
  private boolean isFull;
  private TransitionId positionId;

  /** The scan is in reverse if {@code lastEventId} is below {@code firstEventId}. */
  HistoryScan(
      RunState run,
      TransitionId startId,
      long firstEventId,
      long lastEventId,
      int maxEventCount,
      long maxByteCount) {
    this.run = run;
    this.positionId = startId;
    this.nextEventId = firstEventId;
    this.lastEventId = lastEventId;
    this.step = lastEventId < firstEventId ? -1 : 1;
    this.maxEventCount = maxEventCount;
    this.maxByteCount = maxByteCount;
  }

  /** Fails with {@code NOT_FOUND} if the events have been deleted since {@code run} was read. */
  HistoryScan readEvents(WorkflowRows rows, Branch branch) {
    if (step > 0) {
      rows.scanTransitions(branch.getRangesFrom(positionId), this::addTransition);
    } else {
      rows.scanTransitionsReverse(branch.truncateAfter(positionId).ranges(), this::addTransition);
    }
    if (hasMore() && !isFull) {
      throw Failures.createNotFoundError(rows.getKey(), run.getRunId());
    }
    return this;
  }

  List<HistoryEvent> getEvents() {
    return events;
  }

  boolean hasMore() {
    return nextEventId != lastEventId + step;
  }

  long getNextEventId() {
    return nextEventId;
  }

  /** Returns the transition of the last event collected. */
  TransitionId getPositionId() {
    return positionId;
  }

  private boolean addTransition(Transition transition) {
    List<HistoryEvent> candidates = Transitions.getEvents(transition, run.getRunId());
    for (HistoryEvent event : step > 0 ? candidates : candidates.reversed()) {
      if (event.getEventId() == nextEventId && !addEvent(event, transition.getId())) {
        return false;
      }
    }
    return true;
  }

  private boolean addEvent(HistoryEvent event, TransitionId transitionId) {
    byteCount += event.getSerializedSize();
    if (byteCount > maxByteCount && !events.isEmpty()) {
      isFull = true;
      return false;
    }
    events.add(event);
    positionId = transitionId;
    nextEventId += step;
    isFull = events.size() >= maxEventCount;
    return hasMore() && !isFull;
  }
}
