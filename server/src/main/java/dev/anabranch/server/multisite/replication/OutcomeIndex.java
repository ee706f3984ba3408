package dev.anabranch.server.multisite.replication;

import com.google.common.primitives.Longs;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.OutcomeIndexPage;
import dev.anabranch.protocol.replication.OutcomeIndexRequest;
import java.time.Duration;
import java.util.Arrays;

/**
 * The step outcomes in the part of a stranded tail that had not arrived when the index was created.
 * It is read from the tail's source, and has no false negatives.
 */
final class OutcomeIndex {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** The time to read an index grows with the partition's tail, which no step must wait for. */
  private static final Duration MAX_LOAD_WAIT = Duration.ofSeconds(2);

  private static final int MAX_HASH_COUNT = 1 << 18;

  /** What the index knows of a step. */
  enum Lookup {
    /** The index is being read, or the source has less than this site. */
    PENDING,
    ABSENT,
    /** The tail has an outcome of the step, or its index is late, too large or trimmed. */
    POSSIBLE
  }

  private enum State {
    LOADING,
    COMPLETE,
    ABANDONED
  }

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final TailLogId logId;
  private final long startNanos;
  private State state = State.LOADING;
  private long[] hashes = {};
  private long lastSequence;
  private boolean isWaiting;

  OutcomeIndex(ReplicationSession session, OriginLogs logs, TailLogId logId) {
    this.session = session;
    this.logs = logs;
    this.logId = logId;
    this.startNanos = session.getMonotonicNanos();
    this.lastSequence = getStagedSequence();
  }

  /** {@code key} is a step key or an input key. The function is part of the peer protocol. */
  static long hashOutcome(String workflowId, long key) {
    return Fingerprints.putString(Fingerprints.createHasher().putLong(key), workflowId)
        .hash()
        .asLong();
  }

  Lookup lookUpStep(String workflowId, long stepKey, long inputKey) {
    continueLoad();
    if (state == State.LOADING) {
      return session.getMonotonicNanos() - startNanos < MAX_LOAD_WAIT.toNanos()
          ? Lookup.PENDING
          : Lookup.POSSIBLE;
    }
    // A source that was restored from a backup can have less than another site relays.
    if (state == State.COMPLETE && getStagedSequence() > lastSequence) {
      return Lookup.PENDING;
    }
    return state == State.ABANDONED
            || Arrays.binarySearch(hashes, hashOutcome(workflowId, stepKey)) >= 0
            || Arrays.binarySearch(hashes, hashOutcome(workflowId, inputKey)) >= 0
        ? Lookup.POSSIBLE
        : Lookup.ABSENT;
  }

  /** Requests the next page, unless a call is in progress or has just failed. */
  void continueLoad() {
    if (state != State.LOADING || isWaiting) {
      return;
    }
    isWaiting = true;
    OutcomeIndexRequest request =
        OutcomeIndexRequest.newBuilder()
            .setNamespaceId(logId.namespaceId())
            .setFailoverVersion(logId.version())
            .setFirstSequence(lastSequence + 1)
            .build();
    session.continueWith(
        session.callPeer(
            logId.sourceSite(), ReplicationMethods.FETCH_OUTCOME_INDEX, request, CALL_TIMEOUT),
        this::addPage,
        this::handleFailure);
  }

  private long getStagedSequence() {
    OriginLog log = logs.findLog(logId.namespaceId(), logId.version());
    return log == null ? 0 : log.getStaged().getSequence();
  }

  private void addPage(OutcomeIndexPage page) {
    isWaiting = false;
    hashes = Longs.concat(hashes, Longs.toArray(page.getOutcomeHashesList()));
    lastSequence = Math.min(page.getLastSequence(), page.getEndSequence());
    if (hashes.length > MAX_HASH_COUNT) {
      abandonLoad();
    } else if (lastSequence == page.getEndSequence()) {
      Arrays.sort(hashes);
      state = State.COMPLETE;
    }
    continueLoad();
  }

  private void handleFailure(ApiException error) {
    if (error.getCode() == Code.NOT_FOUND) {
      abandonLoad();
    } else {
      session.schedule(RETRY_DELAY, () -> isWaiting = false);
    }
  }

  private void abandonLoad() {
    state = State.ABANDONED;
    hashes = new long[0];
  }
}
