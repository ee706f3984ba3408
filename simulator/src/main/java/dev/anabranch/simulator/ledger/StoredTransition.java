package dev.anabranch.simulator.ledger;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A committed transition, its position in the tree, and when each site first applied it. */
public final class StoredTransition {
  private final WorkflowTree tree;
  private final Transition transition;
  private final @Nullable StoredTransition parent;
  private final String originSite;
  private final long commitNanos;
  private final Map<String, Long> storeNanosBySite = new HashMap<>();
  private final Map<String, Long> purgeNanosBySite = new HashMap<>();
  private final List<RunEvent> events = new ArrayList<>();

  /** For each record, the last event of the current run once that record is applied. */
  private final List<@Nullable RunEvent> lastEventsByRecord = new ArrayList<>();

  private final @Nullable RunEvent lastEvent;

  StoredTransition(
      WorkflowTree tree,
      Transition transition,
      @Nullable StoredTransition parent,
      String originSite,
      long commitNanos) {
    this.tree = tree;
    this.transition = transition;
    this.parent = parent;
    this.originSite = originSite;
    this.commitNanos = commitNanos;
    this.lastEvent = linkEvents();
  }

  /** Returns the history event that {@code record} holds in any form, or the default instance. */
  public static HistoryEvent getRecordedEvent(TransitionRecord record) {
    return switch (record.getKindCase()) {
      case BUFFERED_EVENT -> record.getBufferedEvent();
      case INHERITED_EVENT -> record.getInheritedEvent();
      case TRANSIENT_EVENT -> record.getTransientEvent();
      case UNDELIVERED_EVENT -> record.getUndeliveredEvent();
      default -> record.getEvent();
    };
  }

  public WorkflowTree getTree() {
    return tree;
  }

  public Transition getTransition() {
    return transition;
  }

  public List<TransitionRecord> getRecords() {
    return transition.getRecordsList();
  }

  public TransitionId getId() {
    return transition.getId();
  }

  public long getVersion() {
    return transition.getId().getFailoverVersion();
  }

  public @Nullable StoredTransition findParent() {
    return parent;
  }

  /** Returns the site that applied this transition first. */
  public String getOriginSite() {
    return originSite;
  }

  public long getCommitNanos() {
    return commitNanos;
  }

  public boolean isStoredAt(String site) {
    return storeNanosBySite.containsKey(site);
  }

  public boolean wasStoredBefore(String site, long timeNanos) {
    return storeNanosBySite.getOrDefault(site, Long.MAX_VALUE) < timeNanos;
  }

  /** Returns whether the purge boundary at {@code site} had passed this by {@code timeNanos}. */
  public boolean wasPurgedBy(String site, long timeNanos) {
    return purgeNanosBySite.getOrDefault(site, Long.MAX_VALUE) <= timeNanos;
  }

  /**
   * Returns whether the origin of {@code other} certainly had this transition when it wrote that.
   */
  public boolean wasKnownBefore(StoredTransition other) {
    return getVersion() == other.getVersion()
        ? other.outranks(this)
        : storeNanosBySite.getOrDefault(other.originSite, Long.MAX_VALUE) < other.commitNanos;
  }

  /** Returns the events that this transition appends, to any run. */
  public List<RunEvent> getEvents() {
    return events;
  }

  /** Returns the last event of the current run after this transition. */
  public @Nullable RunEvent findLastEvent() {
    return lastEvent;
  }

  /** Returns the last event of the run that is current before the record {@code recordIndex}. */
  public @Nullable RunEvent findEventBefore(int recordIndex) {
    if (recordIndex > 0) {
      return lastEventsByRecord.get(recordIndex - 1);
    }
    return parent == null ? null : parent.lastEvent;
  }

  public boolean isOpen() {
    return lastEvent != null && !lastEvent.closesRun();
  }

  /** Returns whether the current run is paused after this transition. */
  public boolean isPaused() {
    boolean isPaused = false;
    for (StoredTransition ancestor : getBranch()) {
      for (TransitionRecord record : ancestor.getRecords()) {
        HistoryEvent event =
            record.hasBufferedEvent() ? record.getBufferedEvent() : record.getEvent();
        isPaused |= event.hasWorkflowExecutionPausedEventAttributes();
        isPaused &= !event.hasWorkflowExecutionUnpausedEventAttributes() && !record.hasRunStarted();
      }
    }
    return isPaused;
  }

  public boolean isReset() {
    return getRecords().stream()
        .anyMatch(record -> !record.getRunStarted().getBaseRunId().isEmpty());
  }

  /** Returns the IDs of the runs that this transition or an ancestor deletes. */
  public Set<String> getDeletedRunIds() {
    return getBranch().stream()
        .flatMap(ancestor -> ancestor.getRecords().stream())
        .filter(TransitionRecord::hasRunDeleted)
        .map(record -> record.getRunDeleted().getRunId())
        .collect(Collectors.toSet());
  }

  /** Returns the transitions from the root to this one. */
  public List<StoredTransition> getBranch() {
    List<StoredTransition> branch = new ArrayList<>();
    for (StoredTransition cursor = this; cursor != null; cursor = cursor.parent) {
      branch.add(cursor);
    }
    return branch.reversed();
  }

  /** Returns whether {@code other} is this transition or one of its ancestors. */
  public boolean descendsFrom(StoredTransition other) {
    StoredTransition cursor = this;
    while (cursor != null && cursor.outranks(other)) {
      cursor = cursor.parent;
    }
    return other.equals(cursor);
  }

  public boolean outranks(StoredTransition other) {
    return TransitionIds.ORDER.compare(getId(), other.getId()) > 0;
  }

  /** Returns the last event of each run on this transition's branch, by run ID, oldest first. */
  public SequencedMap<String, RunEvent> getRuns() {
    SequencedMap<String, RunEvent> runs = new LinkedHashMap<>();
    for (StoredTransition ancestor : getBranch()) {
      ancestor.events.forEach(event -> runs.put(event.getRunId(), event));
    }
    return runs;
  }

  @Override
  public String toString() {
    return "transition %s of %s".formatted(TransitionIds.formatId(getId()), tree.getWorkflowId());
  }

  /** Returns a line that lists the parent and the records. */
  public String formatRecords() {
    return getRecords().stream()
        .map(StoredTransition::formatRecord)
        .collect(
            Collectors.joining(
                ", ",
                this + " after " + TransitionIds.formatId(transition.getParentId()) + ": ",
                ""));
  }

  void addSite(String site, long nowNanos) {
    storeNanosBySite.putIfAbsent(site, nowNanos);
  }

  void recordPurge(String site, long nowNanos) {
    purgeNanosBySite.putIfAbsent(site, nowNanos);
  }

  private static String formatRecord(TransitionRecord record) {
    HistoryEvent event = getRecordedEvent(record);
    String text =
        record.hasEvent() ? Long.toString(event.getEventId()) : record.getKindCase().name();
    if (event.hasEventTime()) {
      text += " " + event.getEventType().name().substring("EVENT_TYPE_".length());
    }
    if (record.hasRunStarted()) {
      text += " " + record.getRunStarted().getRunId();
    }
    if (record.hasRunDeleted()) {
      text += " " + record.getRunDeleted().getRunId();
    }
    if (record.hasInput()) {
      text +=
          (record.getInput().hasOriginId() ? " re-injected " : " ")
              + record.getInput().getInputId();
    }
    return record.getStep().getSalvaged() ? text + " salvaged" : text;
  }

  private @Nullable RunEvent linkEvents() {
    RunEvent previous = parent == null ? null : parent.lastEvent;
    String runId = transition.getRunId();
    for (TransitionRecord record : getRecords()) {
      if (record.hasRunStarted()) {
        runId = record.getRunStarted().getRunId();
        previous = null;
      } else if (record.hasEvent() || record.hasInheritedEvent()) {
        previous = new RunEvent(getRecordedEvent(record), runId, this, previous);
        events.add(previous);
      }
      lastEventsByRecord.add(previous);
    }
    return previous;
  }
}
