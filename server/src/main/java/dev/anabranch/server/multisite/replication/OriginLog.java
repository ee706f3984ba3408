package dev.anabranch.server.multisite.replication;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.ChangeIndexRange;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.PeerProgress;
import dev.anabranch.protocol.replication.SettledTail;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one failover version wrote in one partition and namespace: a gapless sequence of entries,
 * the same at every site. A site stores a prefix of it, and trims what all sites have.
 *
 * <p>The entries of one proposal are one row, so the log adds one key per commit and its watermark
 * needs no row of its own. A row normally only refers to its transitions, which halves the bytes
 * written. While a site lags, it holds them, so that catch-up is one sequential scan. Only
 * committed entries are readable, so a sequence that another site has seen is never issued again.
 */
final class OriginLog {
  static final int MAX_TAIL_BYTES = 512 << 10;

  /** A segment is shipped whole, so a large proposal has several. */
  private static final int MAX_SEGMENT_BYTES = 1 << 20;

  private static final Duration MAX_ORIGIN_LAG = Duration.ofSeconds(1);

  /** A site learns the positions in another site's log only from watermark exchanges. */
  private static final Duration MAX_RELAY_LAG = Duration.ofSeconds(5);

  private final ReplicationSession session;
  private final String namespaceId;
  private final Consumer<OriginLog> commitListener;
  private final Consumer<String> changeListener;
  private final Runnable activationListener;
  private final List<UnsealedEntry> unsealedEntries = new ArrayList<>();
  private final Deque<LogSegment> tail = new ArrayDeque<>();
  private long tailBytes;
  private long sealedByteCount;
  private CompressedSegment lastCompressed = CompressedSegment.NONE;
  private LogDescriptor descriptor;
  private Watermark staged;
  private Watermark committed;
  private Watermark commonPosition;
  private long sampledSequence;
  private long sampleNanos;
  private OptionalLong lastSealNanos = OptionalLong.empty();
  private @Nullable IdleHeartbeat idleHeartbeat;
  private long idleSequence;
  private long appliedHeartbeatMillis;

  OriginLog(
      ReplicationSession session,
      String namespaceId,
      LogDescriptor descriptor,
      Watermark end,
      Consumer<OriginLog> commitListener,
      Consumer<String> changeListener,
      Runnable activationListener) {
    this.session = session;
    this.namespaceId = namespaceId;
    this.descriptor = descriptor;
    this.staged = end;
    this.committed = end;
    this.commonPosition = end;

    this.commitListener = commitListener;
    this.changeListener = changeListener;
    this.activationListener = activationListener;
  }

  static long getFirstSequence(LogSegment segment) {
    return segment.getEnd().getSequence() - segment.getEntriesCount() + 1;
  }

  String getNamespaceId() {
    return namespaceId;
  }

  long getVersion() {
    return staged.getFailoverVersion();
  }

  LogDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns the position after the last entry, committed or not. */
  Watermark getStaged() {
    applyIdleHeartbeat();
    return staged;
  }

  Watermark getCommitted() {
    return committed;
  }

  /** Returns the time since the last entry was staged, or else since {@code startNanos}. */
  Duration getIdleTime(long startNanos) {
    return unsealedEntries.isEmpty()
        ? Duration.ofNanos(session.getMonotonicNanos() - lastSealNanos.orElse(startNanos))
        : Duration.ZERO;
  }

  /** Stages the first entry. */
  void appendActivation(LogEntry entry) {
    appendEntry(entry, entry, 0);
    setActivation(entry.getActivation());
    storeDescriptor(descriptor);
  }

  /** Stages the next entry, which holds the serialized {@code transition}. */
  void appendTransition(LogEntry entry, Transition transition) {
    LogEntry reference = entry.toBuilder().setWorkflowId(transition.getWorkflowId()).build();
    appendEntry(entry, reference, countEvents(transition));
  }

  /**
   * Notes any site's report that the log ended at {@code originEnd} at the time given there. A time
   * in the future can be from before a correction of the origin's clock, and is ignored.
   */
  void recordHeartbeat(Watermark originEnd) {
    long timeMillis = originEnd.getCompleteThroughMillis();
    if (originEnd.getSequence() <= staged.getSequence()
        && timeMillis > getStaged().getCompleteThroughMillis()
        && timeMillis <= session.getWallClockMillis()) {
      setCompleteThrough(timeMillis);
    }
  }

  /** Until it is cleared, the log ends at {@code sequence} at each time of {@code heartbeat}. */
  void setIdleHeartbeat(IdleHeartbeat heartbeat, long sequence) {
    idleHeartbeat = heartbeat;
    idleSequence = sequence;
    appliedHeartbeatMillis = 0;
  }

  void clearIdleHeartbeat() {
    applyIdleHeartbeat();
    idleHeartbeat = null;
  }

  /** Moves past entries whose transitions have arrived in a snapshot. */
  void skipTo(LogDescriptor snapshotLog) {
    raiseGcWatermark(snapshotLog.getGcWatermarkSequence());
    if (snapshotLog.getTrimmedThrough().getSequence() <= staged.getSequence()) {
      return;
    }
    unsealedEntries.clear();
    staged = snapshotLog.getTrimmedThrough();
    setActivation(snapshotLog.getActivation());
    trimEntries(staged);
    Watermark end = staged;
    session.runAfterCommit(() -> advanceCommitted(end));
  }

  void raiseGcWatermark(long sequence) {
    if (sequence > descriptor.getGcWatermarkSequence()) {
      storeDescriptor(descriptor.toBuilder().setGcWatermarkSequence(sequence).build());
    }
  }

  void setFencedSequence(long sequence) {
    storeDescriptor(descriptor.toBuilder().setFencedSequence(sequence).build());
  }

  void raiseConfirmedSequence(long sequence) {
    if (sequence > descriptor.getConfirmedSequence()) {
      storeDescriptor(descriptor.toBuilder().setConfirmedSequence(sequence).build());
    }
  }

  void raiseSettledTail(SettledTail settled) {
    if (settled.getSequence() > descriptor.getSettledTail().getSequence()) {
      storeDescriptor(descriptor.toBuilder().setSettledTail(settled).build());
    }
  }

  void setOverflowedSites(List<String> sites) {
    if (!sites.equals(descriptor.getOverflowedSitesList())) {
      storeDescriptor(
          descriptor.toBuilder().clearOverflowedSites().addAllOverflowedSites(sites).build());
    }
  }

  void setChangeIndexRange(ChangeIndexRange range) {
    storeDescriptor(descriptor.toBuilder().setChangeIndex(range).build());
  }

  void addCompleteVersion(long earlierVersion) {
    storeDescriptor(descriptor.toBuilder().addCompleteVersions(earlierVersion).build());
  }

  void addDrainedSite(String site) {
    if (!descriptor.getDrainedSitesList().contains(site)) {
      storeDescriptor(descriptor.toBuilder().addDrainedSites(site).build());
    }
  }

  void setPeerProgress(PeerProgress progress) {
    LogDescriptor.Builder updated = descriptor.toBuilder().clearPeerProgress();
    descriptor.getPeerProgressList().stream()
        .filter(other -> !other.getSite().equals(progress.getSite()))
        .forEach(updated::addPeerProgress);
    storeDescriptor(updated.addPeerProgress(progress).build());
  }

  /** Deletes the segments that end at or before {@code position}. */
  void trimEntries(Watermark position) {
    session.leader().deleteRange(buildKey(0), buildKey(position.getSequence() + 1));
    storeDescriptor(descriptor.toBuilder().setTrimmedThrough(position).build());
    releaseTail(position.getSequence());
  }

  /**
   * Reads committed entries from the segment that holds {@code firstSequence}, until they exceed
   * {@code maxBytes}. The result starts later, or is empty, if that segment has been trimmed.
   */
  CompletableFuture<LogSegment> readSegment(long firstSequence, int maxBytes) {
    if (isInTail(firstSequence)) {
      SegmentReader segments = new SegmentReader(maxBytes);
      for (LogSegment segment : tail) {
        if (segment.getEnd().getSequence() >= firstSequence && !segments.addSegment(segment)) {
          break;
        }
      }
      return CompletableFuture.completedFuture(segments.buildSegment());
    }
    byte[] startKey = buildKey(firstSequence);
    byte[] endKey = buildKey(committed.getSequence() + 1);
    return session
        .leader()
        .readBulk(
            reader -> {
              // The query runs again after the repair of a page.
              SegmentReader segments = new SegmentReader(maxBytes);
              reader.scan(
                  startKey,
                  endKey,
                  (key, value) ->
                      segments.addStoredSegment(
                          reader,
                          namespaceId,
                          MessageCodec.parseMessage(LogSegment.parser(), value)));
              return segments;
            })
        .thenApply(this::finishRead);
  }

  /** Returns whether the committed entries from {@code firstSequence} on are in memory. */
  boolean isInTail(long firstSequence) {
    return !tail.isEmpty() && getFirstSequence(tail.getFirst()) <= firstSequence;
  }

  long getTailBytes() {
    return tailBytes;
  }

  void clearTail() {
    releaseTail(Long.MAX_VALUE);
  }

  /** Both peers usually need the same segment of the tail, so the last such result is cached. */
  ByteString compressSegment(LogSegment segment) {
    long firstSequence = getFirstSequence(segment);
    long lastSequence = segment.getEnd().getSequence();
    if (!isInTail(firstSequence)) {
      return MessageCodec.compressMessage(segment);
    }
    if (lastCompressed.firstSequence() != firstSequence
        || lastCompressed.lastSequence() != lastSequence) {
      lastCompressed =
          new CompressedSegment(firstSequence, lastSequence, MessageCodec.compressMessage(segment));
    }
    return lastCompressed.bytes();
  }

  /** Takes the position that every site of the namespace has committed. */
  void setCommonPosition(Watermark position) {
    commonPosition = position;
    releaseTail(position.getSequence());
  }

  /** Drops the cached segments that end at or before {@code sequence}. */
  private void releaseTail(long sequence) {
    while (!tail.isEmpty()
        && (tail.getFirst().getEnd().getSequence() <= sequence || tailBytes > MAX_TAIL_BYTES)) {
      tailBytes -= tail.removeFirst().getSerializedSize();
    }
    if (tail.isEmpty()) {
      lastCompressed = CompressedSegment.NONE;
    }
  }

  /** The origin's newest time counts, also if its clock has been set back. */
  private void applyIdleHeartbeat() {
    if (idleHeartbeat != null && idleHeartbeat.getTimeMillis() != appliedHeartbeatMillis) {
      appliedHeartbeatMillis = idleHeartbeat.getTimeMillis();
      if (staged.getSequence() == idleSequence
          || appliedHeartbeatMillis > staged.getCompleteThroughMillis()) {
        setCompleteThrough(appliedHeartbeatMillis);
      }
    }
  }

  private void setCompleteThrough(long timeMillis) {
    staged = staged.toBuilder().setCompleteThroughMillis(timeMillis).build();
  }

  private void appendEntry(LogEntry entry, LogEntry reference, int eventCount) {
    applyIdleHeartbeat();
    if (staged.getByteCount() - sealedByteCount >= MAX_SEGMENT_BYTES) {
      sealSegment();
    }
    if (unsealedEntries.isEmpty()) {
      sealedByteCount = staged.getByteCount();
      session.leader().beforeProposal(this::sealSegment);
    }
    unsealedEntries.add(new UnsealedEntry(entry, reference));
    staged =
        staged.toBuilder()
            .setSequence(staged.getSequence() + 1)
            .setEventCount(staged.getEventCount() + eventCount)
            .setByteCount(staged.getByteCount() + entry.getSerializedSize())
            .setCompleteThroughMillis(entry.getTimestampMillis())
            .build();
  }

  /** A site that still needs a purged transition gets a snapshot, as if it had been trimmed. */
  private LogSegment finishRead(SegmentReader segments) {
    Watermark unreadable = segments.getUnreadableThrough();
    if (unreadable != null
        && unreadable.getSequence() > descriptor.getTrimmedThrough().getSequence()) {
      trimEntries(unreadable);
    }
    return segments.buildSegment();
  }

  private void sealSegment() {
    if (unsealedEntries.isEmpty()) {
      return;
    }
    lastSealNanos = OptionalLong.of(session.getMonotonicNanos());
    boolean storesTransitions = isAnySiteLagging();
    LogSegment.Builder shipped = LogSegment.newBuilder().setEnd(staged);
    LogSegment.Builder stored = LogSegment.newBuilder().setEnd(staged);
    for (UnsealedEntry unsealed : unsealedEntries) {
      shipped.addEntries(unsealed.entry());
      stored.addEntries(storesTransitions ? unsealed.entry() : unsealed.reference());
    }
    unsealedEntries.clear();
    if (commonPosition.getSequence() >= sampledSequence) {
      sampledSequence = staged.getSequence();
      sampleNanos = session.getMonotonicNanos();
    }
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    if (namespace != null && !namespace.getReplicated()) {
      if (descriptor.getTrimmedThrough().getSequence()
          < staged.getSequence() - stored.getEntriesCount()) {
        // These segments date from before the removal of the namespace's other sites.
        session.leader().deleteRange(buildKey(0), buildKey(staged.getSequence()));
      }
      storeDescriptor(descriptor.toBuilder().setTrimmedThrough(staged).build());
    } else {
      session.leader().put(buildKey(staged.getSequence()), stored.build().toByteArray());
    }
    session.runAfterCommit(() -> handleCommit(shipped.build()));
  }

  private boolean isAnySiteLagging() {
    long lagNanos =
        commonPosition.getSequence() < sampledSequence
            ? session.getMonotonicNanos() - sampleNanos
            : 0;
    if (!session.isLocalVersion(getVersion())) {
      return lagNanos > MAX_RELAY_LAG.toNanos();
    }
    return lagNanos > MAX_ORIGIN_LAG.toNanos()
        || staged.getByteCount() - commonPosition.getByteCount() > MAX_TAIL_BYTES;
  }

  private void handleCommit(LogSegment segment) {
    if (session.isLocalVersion(getVersion())) {
      tail.addLast(segment);
      tailBytes += segment.getSerializedSize();
      releaseTail(descriptor.getTrimmedThrough().getSequence());
    }
    advanceCommitted(segment.getEnd());
  }

  private void advanceCommitted(Watermark end) {
    if (end.getSequence() > committed.getSequence()) {
      committed = end;
      changeListener.accept(namespaceId);
      commitListener.accept(this);
    }
  }

  private void setActivation(Activation activation) {
    descriptor = descriptor.toBuilder().setActivation(activation).build();
    activationListener.run();
  }

  private void storeDescriptor(LogDescriptor newDescriptor) {
    descriptor = newDescriptor;
    byte[] key = LogKeys.startDescriptorKey().addString(namespaceId).addLong(getVersion()).build();
    session.leader().put(key, descriptor.toByteArray());
    changeListener.accept(namespaceId);
  }

  byte[] buildKey(long lastSequence) {
    return LogKeys.buildSegmentKey(namespaceId, getVersion(), lastSequence);
  }

  private static int countEvents(Transition transition) {
    int eventCount = 0;
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasEvent()) {
        eventCount++;
      }
    }
    return eventCount;
  }

  private record UnsealedEntry(LogEntry entry, LogEntry reference) {}

  private record CompressedSegment(long firstSequence, long lastSequence, ByteString bytes) {
    static final CompressedSegment NONE = new CompressedSegment(0, 0, ByteString.EMPTY);
  }
}
