package dev.anabranch.server.multisite.replication;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.ShipResponse;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.store.Failures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Stores the segments of one origin log that peer sites send, strictly in sequence. Each transition
 * is staged in the same loop task as its log entry, so the watermark counts exactly the stored
 * transitions, and a site can serve the parent of every transition that it has (R5).
 *
 * <p>A segment that has overtaken its predecessor waits briefly. One whose parent transition is
 * missing is answered at once, because its sender has the parent. One that only awaits its turn
 * stays queued for as long as the sink takes, and its sender is told so before its call times out.
 */
final class LogReceiver {
  private static final Duration RESPONSE_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_WAITING_SEGMENTS = 80;

  private final ReplicationSession session;
  private final BooleanSupplier awaitsSnapshot;
  private final OriginLog log;
  private final TransitionSink sink;
  private final List<ReceivedSegment> waitingSegments = new ArrayList<>();
  private boolean isDeferred;
  private long prioritySequence;

  LogReceiver(
      ReplicationSession session,
      OriginLog log,
      TransitionSink sink,
      BooleanSupplier awaitsSnapshot) {
    this.awaitsSnapshot = awaitsSnapshot;
    this.session = session;
    this.log = log;
    this.sink = sink;
  }

  CompletableFuture<ShipResponse> receiveSegment(LogSegment segment) {
    long lastSequence = segment.getEnd().getSequence();
    if (lastSequence <= getQueuedSequence()) {
      boolean isQueued = lastSequence > log.getStaged().getSequence();
      return respondAfterCommit(ShipResponse.newBuilder().setDuplicate(true).setQueued(isQueued));
    }
    if (waitingSegments.size() >= MAX_WAITING_SEGMENTS) {
      return respondAfterCommit(ShipResponse.newBuilder());
    }
    ReceivedSegment received = new ReceivedSegment(segment);
    waitingSegments.add(received);
    waitingSegments.sort(Comparator.comparingLong(ReceivedSegment::getFirstSequence));
    // In a task of its own, an exception from the sink halts the node instead of failing the call.
    session.leader().getLoop().execute(this::storeSegments);
    scheduleResponse(received);
    return received.outcome.thenCompose(this::respondAfterCommit);
  }

  /** Exempts the entries up to {@code sequence} from pacing, and ends a current pause. */
  void prioritizeEntries(long sequence) {
    long storedSequence = log.getStaged().getSequence();
    if (isDeferred && prioritySequence <= storedSequence && sequence > storedSequence) {
      isDeferred = false;
      session.leader().getLoop().execute(this::storeSegments);
    }
    prioritySequence = Math.max(prioritySequence, sequence);
  }

  /** Like {@link #receiveSegment}, but a duplicate waits for the outcome of the queued original. */
  CompletableFuture<ShipResponse> receiveHedgedSegment(LogSegment segment) {
    long lastSequence = segment.getEnd().getSequence();
    return lastSequence <= getQueuedSequence()
        ? awaitSegment(lastSequence)
        : receiveSegment(segment);
  }

  /** Responds as to the segment that holds {@code lastSequence}, or at once if none waits. */
  CompletableFuture<ShipResponse> awaitSegment(long lastSequence) {
    return waitingSegments.stream()
        .filter(received -> received.getFirstSequence() <= lastSequence)
        .filter(received -> received.getLastSequence() >= lastSequence)
        .findFirst()
        .map(received -> received.outcome.thenCompose(this::respondAfterCommit))
        .orElseGet(() -> respondAfterCommit(ShipResponse.newBuilder()));
  }

  /**
   * Must follow a snapshot, which holds segments and can close the gap before one. Such a segment
   * counts as queued, so no sender sends it again.
   */
  void resumeSegments() {
    if (!waitingSegments.isEmpty()) {
      session.leader().getLoop().execute(this::storeSegments);
    }
  }

  void close() {
    for (ReceivedSegment received : waitingSegments) {
      received.outcome.completeExceptionally(Failures.createSessionClosedError());
    }
  }

  /** Returns the last sequence up to which every entry is staged or waits. */
  private long getQueuedSequence() {
    long sequence = log.getStaged().getSequence();
    for (ReceivedSegment received : waitingSegments) {
      if (received.getFirstSequence() <= sequence + 1) {
        sequence = Math.max(sequence, received.getLastSequence());
      }
    }
    return sequence;
  }

  private void scheduleResponse(ReceivedSegment received) {
    ScheduledTask timeout = session.schedule(RESPONSE_INTERVAL, () -> respondOrDrop(received));
    Futures.runOnSuccess(received.outcome, timeout::cancel);
  }

  private void respondOrDrop(ReceivedSegment received) {
    if (received.getLastSequence() > getQueuedSequence()) {
      finishSegment(received, false);
    } else if (waitingSegments.contains(received)) {
      CompletableFuture<ShipResponse.Builder> outcome = received.outcome;
      received.outcome = new CompletableFuture<>();
      scheduleResponse(received);
      outcome.complete(ShipResponse.newBuilder().setQueued(true));
    }
  }

  private void storeSegments() {
    while (!isDeferred && !waitingSegments.isEmpty() && !awaitsSnapshot.getAsBoolean()) {
      ReceivedSegment received = waitingSegments.getFirst();
      long nextIndex = log.getStaged().getSequence() + 1 - received.getFirstSequence();
      if (nextIndex < 0) {
        return;
      }
      if (nextIndex >= received.segment.getEntriesCount()) {
        finishSegment(received, false);
      } else if (!received.isParsed) {
        prepareSegment(received);
        // Live requests run between any two segments of a backlog.
        session.leader().getLoop().execute(this::storeSegments);
        return;
      } else {
        storeEntry(received, (int) nextIndex);
      }
    }
  }

  /** A healed link delivers many segments at once. Only the one in turn is parsed. */
  private void prepareSegment(ReceivedSegment received) {
    try {
      received.transitions = parseTransitions(received.segment);
    } catch (ApiException error) {
      waitingSegments.remove(received);
      received.outcome.completeExceptionally(error);
      return;
    }
    received.isParsed = true;
    sink.prefetchWorkflows(
        log.getNamespaceId(), Lists.transform(received.transitions, SerializedTransition::message));
  }

  private void storeEntry(ReceivedSegment received, int index) {
    LogEntry entry = received.segment.getEntries(index);
    if (entry.hasActivation()) {
      log.appendActivation(entry);
      return;
    }
    SerializedTransition transition = received.getTransition(index);
    boolean hasPriority = received.getFirstSequence() + index <= prioritySequence;
    switch (sink.storeReplicatedTransition(log.getNamespaceId(), transition, hasPriority)) {
      case TransitionSink.StoreResult.Stored _ -> log.appendTransition(entry, transition.message());
      case TransitionSink.StoreResult.ParentMissing _ -> finishSegment(received, true);
      case TransitionSink.StoreResult.Deferred(CompletableFuture<?> ready) -> {
        isDeferred = true;
        session.continueWith(
            ready,
            value -> {
              isDeferred = false;
              storeSegments();
            },
            error -> {
              isDeferred = false;
              List.copyOf(waitingSegments).forEach(waiting -> finishSegment(waiting, false));
            });
      }
    }
  }

  private void finishSegment(ReceivedSegment received, boolean isParentMissing) {
    waitingSegments.remove(received);
    received.outcome.complete(ShipResponse.newBuilder().setParentMissing(isParentMissing));
  }

  private CompletableFuture<ShipResponse> respondAfterCommit(ShipResponse.Builder response) {
    ShipResponse message = response.setWatermark(log.getStaged()).build();
    return session.leader().awaitCommit().thenApply(committed -> message);
  }

  /** The first entry of a log is its activation, and every other one is a transition. */
  private List<SerializedTransition> parseTransitions(LogSegment segment) {
    List<SerializedTransition> transitions = new ArrayList<>(segment.getEntriesCount());
    long sequence = OriginLog.getFirstSequence(segment);
    for (LogEntry entry : segment.getEntriesList()) {
      if (sequence > 1 || !entry.hasActivation()) {
        byte[] bytes = entry.getTransition().toByteArray();
        Transition transition = MessageCodec.parseMessage(Transition.parser(), bytes);
        TransitionId id = transition.getId();
        if (sequence <= 1
            || id.getFailoverVersion() != log.getVersion()
            || id.getOriginSequence() != sequence) {
          throw MessageCodec.createMalformedError(
              "entry %d of version %d has another ID or kind"
                  .formatted(sequence, log.getVersion()));
        }
        transitions.add(new SerializedTransition(transition, bytes));
      }
      sequence++;
    }
    return transitions;
  }

  /** A segment that waits to be stored. Two senders can deliver equal ones. */
  private static final class ReceivedSegment {
    private final LogSegment segment;
    private CompletableFuture<ShipResponse.Builder> outcome = new CompletableFuture<>();
    private List<SerializedTransition> transitions = List.of();
    private boolean isParsed;

    ReceivedSegment(LogSegment segment) {
      this.segment = segment;
    }

    long getFirstSequence() {
      return OriginLog.getFirstSequence(segment);
    }

    long getLastSequence() {
      return segment.getEnd().getSequence();
    }

    SerializedTransition getTransition(int entryIndex) {
      int activationCount = segment.getEntriesCount() - transitions.size();
      return transitions.get(entryIndex - activationCount);
    }
  }
}
