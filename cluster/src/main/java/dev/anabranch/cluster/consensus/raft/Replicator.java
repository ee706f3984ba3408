package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AppendRequest;
import dev.anabranch.protocol.consensus.AppendResponse;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams the leader's log to one member, within a window of unacknowledged bytes.
 *
 * <p>Nothing is resent on a timer. A heartbeat names the last entry sent, so the member rejects it
 * after a loss, and the stream rewinds to the member's hint. A rewind starts a new generation, and
 * rejections of older generations are ignored.
 */
final class Replicator {
  private static final int MAX_REQUEST_BYTES = 128 << 10;
  private static final int WINDOW_BYTES = 512 << 10;
  private static final int UNREACHABLE_TICKS = 5;

  private record SentRequest(long lastIndex, long entryBytes) {}

  private final RaftState state;
  private final RaftStorage storage;
  private final NodeId member;
  private final Deque<SentRequest> window = new ArrayDeque<>();
  private final AbsenceDetector absence;
  private long answeredRound;
  private long windowBytes;
  private long nextIndex;
  private long matchIndex;
  private long generation;
  private boolean isHeartbeatDue = true;
  private boolean hasResponded;
  private boolean isCopyingState;
  private int silentTicks;
  private @Nullable Admission admission;

  // These count towards quorums, so they ignore what the member reports while it is recovering.
  private long quorumIndex;
  private long quorumRound;
  private int quorumSilentTicks;

  Replicator(RaftState state, NodeId member) {
    this.state = state;
    this.member = member;
    storage = state.getContext().storage();
    nextIndex = storage.getLastIndex() + 1;
    absence = new AbsenceDetector(storage.getMembers().suspendedVoters().contains(member));
  }

  AbsenceDetector getAbsence() {
    return absence;
  }

  /** Returns the last round that the member has answered, even while recovering. */
  long getAnsweredRound() {
    return answeredRound;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getQuorumIndex() {
    return quorumIndex;
  }

  long getQuorumRound() {
    return quorumRound;
  }

  int getQuorumSilentTicks() {
    return quorumSilentTicks;
  }

  /** Returns the index up to which this stream needs no entry in memory. */
  long getSentIndex() {
    return isReachable() ? nextIndex - 1 : Long.MAX_VALUE;
  }

  boolean isCaughtUp(long index) {
    return hasResponded
        && isReachable()
        && admission == null
        && !isCopyingState
        && matchIndex >= index;
  }

  void requestHeartbeat() {
    isHeartbeatDue = true;
  }

  void handleTick() {
    silentTicks++;
    quorumSilentTicks++;
    if (admission != null) {
      admission.handleTick();
    }
  }

  void handleDisconnect() {
    absence.handleDisconnect();
    isHeartbeatDue |= isReachable();
    silentTicks = UNREACHABLE_TICKS;
  }

  /** Admits a member without confirmation, because its log was just compared in the election. */
  void grantAdmission(long recoveryNonce) {
    admission = new Admission(recoveryNonce, storage, true);
  }

  void advanceAdmission(
      long confirmedRound, LongSupplier unanimousRound, LongSupplier roundStarter) {
    if (admission != null
        && admission.advanceConfirmation(confirmedRound, unanimousRound, roundStarter)) {
      isHeartbeatDue = true;
    }
  }

  void handleResponse(AppendResponse response) {
    hasResponded = true;
    absence.recordContact();
    answeredRound = Math.max(answeredRound, response.getRound());
    silentTicks = 0;
    trackRecovery(response.getRecoveryNonce());
    isCopyingState = response.hasCommittedEntry();
    // A member that is copying the state votes as if it had only the committed entries.
    if (admission == null && !isCopyingState) {
      quorumIndex = Math.max(quorumIndex, response.getMatchIndex());
    }
    if (admission == null) {
      quorumRound = Math.max(quorumRound, response.getRound());
    }
    if (admission == null || admission.isGranted()) {
      quorumSilentTicks = 0;
    }
    if (!response.hasRejectionHint()) {
      matchIndex = Math.max(matchIndex, response.getMatchIndex());
      nextIndex = Math.max(nextIndex, matchIndex + 1);
      while (!window.isEmpty() && window.peek().lastIndex() <= matchIndex) {
        windowBytes -= window.remove().entryBytes();
      }
    } else if (response.getRejectedGeneration() == generation) {
      EntryId hint = response.getRejectionHint();
      rewindStream(state.findLastIndex(hint.getIndex(), hint.getTerm()));
    }
  }

  void sendRequests(long round, long replicatedIndex) {
    if (nextIndex <= storage.getBaseIndex()) {
      skipTruncatedEntries(round, replicatedIndex);
    }
    if (isHeartbeatDue) {
      isHeartbeatDue = false;
      sendRequest(createRequest(round, replicatedIndex));
    }
    while (isReachable() && nextIndex <= storage.getLastIndex() && windowBytes < WINDOW_BYTES) {
      List<LogEntry> entries = storage.readEntries(nextIndex, MAX_REQUEST_BYTES);
      if (entries.isEmpty()) {
        return;
      }
      AppendRequest request = createRequest(round, replicatedIndex).addAllEntries(entries).build();
      nextIndex += entries.size();
      window.add(new SentRequest(nextIndex - 1, request.getSerializedSize()));
      windowBytes += request.getSerializedSize();
      state.sendMessage(member, RaftMessage.newBuilder().setAppendRequest(request));
    }
  }

  private boolean isReachable() {
    return silentTicks < UNREACHABLE_TICKS;
  }

  private void trackRecovery(long recoveryNonce) {
    if (recoveryNonce == 0) {
      admission = null;
    } else if (admission == null || admission.getGrant().getRecoveryNonce() != recoveryNonce) {
      admission = new Admission(recoveryNonce, storage, false);
      quorumIndex = 0;
      matchIndex = 0;
    }
  }

  private void rewindStream(long previousIndex) {
    generation++;
    nextIndex = previousIndex + 1;
    matchIndex = Math.min(matchIndex, previousIndex);
    window.clear();
    windowBytes = 0;
    isHeartbeatDue = true;
  }

  /** Continues after the applied entry. A member that lacks it copies the state instead. */
  private void skipTruncatedEntries(long round, long replicatedIndex) {
    AppliedState applied = state.getContext().replicatedState().getApplied();
    rewindStream(applied.getIndex());
    if (isReachable()) {
      sendRequest(createRequest(round, replicatedIndex).setTransferBase(applied));
    }
  }

  private AppendRequest.Builder createRequest(long round, long replicatedIndex) {
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setPreviousIndex(nextIndex - 1)
            .setPreviousTerm(storage.getEntryTerm(nextIndex - 1))
            .setCommitIndex(state.getCommitIndex())
            .setReplicatedIndex(replicatedIndex)
            .setRound(round)
            .setGeneration(generation);
    return admission != null && admission.isGranted()
        ? request.setAdmission(admission.getGrant())
        : request;
  }

  private void sendRequest(AppendRequest.Builder request) {
    state.sendMessage(member, RaftMessage.newBuilder().setAppendRequest(request));
  }
}
