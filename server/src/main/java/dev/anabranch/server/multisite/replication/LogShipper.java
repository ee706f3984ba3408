package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.AwaitSegmentRequest;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.ShipRequest;
import dev.anabranch.protocol.replication.ShipResponse;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.multisite.replication.SegmentPermits.Permit;
import dev.anabranch.server.partition.Confirmations;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one origin log to one peer site, as pipelined segments. The receiver answers each with its
 * committed position. After any failure the shipper resumes from the last such position.
 *
 * <p>The origin ships every commit. Another site relays the log only while the peer is found to
 * lack entries that the relay has had for a whole watermark exchange and has stored nothing in that
 * time, or needs them at once (R6).
 */
final class LogShipper {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogShipper.class);

  /** Trades lag for fewer calls and commits at the standby. */
  private static final long BATCH_INTERVAL_MILLIS = 50;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int SEGMENT_BYTES = 128 << 10;

  /** A read is paced only afterwards, and a healed link starts one for each partition and site. */
  private static final int REPLACED_LOG_SEGMENT_BYTES = 16 << 10;

  private static final int MAX_HEDGE_BYTES = 16 << 10;

  private final ReplicationSession session;
  private final OriginLog log;
  private final PeerSite peer;
  private final boolean isOrigin;
  private final LagTracker lagTracker;
  private Watermark acknowledged;
  private long sequenceAtLastExchange;
  private long peerSequenceAtLastExchange;
  private long awaitedSequence;
  private boolean isRelaying;
  private Pipeline pipeline;

  LogShipper(ReplicationSession session, OriginLog log, PeerSite peer) {
    this.session = session;
    this.log = log;
    this.peer = peer;
    this.isOrigin = session.isLocalVersion(log.getVersion());
    this.acknowledged = Watermark.newBuilder().setFailoverVersion(log.getVersion()).build();
    this.lagTracker = new LagTracker(session, log, peer.getSite());
    this.pipeline = new Pipeline();
  }

  /** Returns the peer's last known committed position. */
  Watermark getAcknowledged() {
    return acknowledged;
  }

  boolean isCaughtUp() {
    return acknowledged.getSequence() >= log.getCommitted().getSequence();
  }

  LagTracker getLagTracker() {
    return lagTracker;
  }

  void handleCommit() {
    if (!isCaughtUp()) {
      lagTracker.recordCommit();
    }
    shipEntries();
  }

  /**
   * Takes the position that the peer returned in a watermark exchange. A position below {@code
   * sequenceBeforeCall}, which it had acknowledged earlier, means that it was wiped or restored.
   */
  void handleExchange(Watermark position, long sequenceBeforeCall) {
    if (position.getSequence() < sequenceBeforeCall) {
      acknowledged = position;
      pipeline = new Pipeline();
    }
    acknowledgePosition(position);
    lagTracker.setPosition(acknowledged);
    boolean isPeerStalled =
        position.getSequence() < sequenceAtLastExchange
            && position.getSequence() <= peerSequenceAtLastExchange;
    isRelaying = !isCaughtUp() && (isRelaying || isPeerStalled);
    peerSequenceAtLastExchange = position.getSequence();
    sequenceAtLastExchange = log.getCommitted().getSequence();
    shipEntries();
  }

  void acknowledgePosition(Watermark position) {
    if (position.getSequence() <= acknowledged.getSequence()) {
      return;
    }
    if (isOrigin) {
      lagTracker.findLagNanos().ifPresent(peer::recordLag);
    }
    acknowledged = position;
    lagTracker.setPosition(position);
  }

  /** Sends what the peer lacks without waiting for the origin to do so. */
  void relayEntries() {
    isRelaying = !isCaughtUp();
    shipEntries();
  }

  /** Exempts the entries up to {@code sequence} from the batch interval. */
  void expediteEntries(long sequence) {
    awaitedSequence = Math.max(awaitedSequence, sequence);
    if (sequence <= log.getCommitted().getSequence()) {
      shipEntries();
    }
  }

  void shipEntries() {
    pipeline.sendNextSegment();
  }

  private boolean hasPriority() {
    return isOrigin && peer.hasPriority(log);
  }

  /**
   * Batches leave at multiples of the interval on the wall clock. Those of all partitions then
   * arrive together, and share the standby's wake-ups, Raft frames and log syncs.
   */
  private Duration getDelayUntilNextBatch() {
    long elapsedMillis = Math.floorMod(session.getWallClockMillis(), BATCH_INTERVAL_MILLIS);
    return Duration.ofMillis(BATCH_INTERVAL_MILLIS - elapsedMillis);
  }

  private CompletableFuture<ShipResponse> callShip(LogSegment segment, boolean isHedged) {
    ShipRequest request =
        ShipRequest.newBuilder()
            .setNamespaceId(log.getNamespaceId())
            .setCompressedSegment(log.compressSegment(segment))
            .setHedged(isHedged)
            .setPrioritySequence(hasPriority() ? segment.getEnd().getSequence() : 0)
            .setFenceVersion(peer.getRequiredFenceVersion(log.getNamespaceId()))
            .build();
    return session.callPeer(
        peer.getSite(), ReplicationMethods.SHIP, request, peer.getSegmentTimeout());
  }

  /**
   * Sends all unacknowledged entries again. The transport uses the next connection, so a request
   * that waits for them does not wait for the retransmission of one lost packet.
   */
  private void sendHedge() {
    session.continueWith(
        log.readSegment(acknowledged.getSequence() + 1, MAX_HEDGE_BYTES),
        segment -> {
          if (segment.getEntriesCount() > 0) {
            session.continueWith(
                callShip(segment, true),
                response -> peer.recordShipResponse(log, response),
                LogShipper::logHedgeFailure);
          }
        },
        LogShipper::logHedgeFailure);
  }

  /** The pipeline delivers the same entries, and handles its own failures. */
  private static void logHedgeFailure(ApiException error) {
    LOGGER.debug("The second copy of a segment failed: {}", error.getMessage());
  }

  private CompletableFuture<ShipResponse> callAwaitSegment(long lastSequence) {
    AwaitSegmentRequest request =
        AwaitSegmentRequest.newBuilder()
            .setNamespaceId(log.getNamespaceId())
            .setFailoverVersion(log.getVersion())
            .setLastSequence(lastSequence)
            .setPrioritySequence(hasPriority() ? log.getCommitted().getSequence() : 0)
            .build();
    return session.callPeer(
        peer.getSite(), ReplicationMethods.AWAIT_SEGMENT, request, peer.getSegmentTimeout());
  }

  private record SentSegment(long lastSequence, int byteCount, Permit permit) {}

  /** The calls in flight since the last failure. A replaced pipeline sends nothing more. */
  private final class Pipeline {
    private final SendWindow window = new SendWindow(session);
    private long sentSequence;
    private boolean isPaused;
    private boolean isBatching;
    private boolean hadPriority;
    private @Nullable Permit awaitedPermit;

    void sendNextSegment() {
      long firstSequence = Math.max(sentSequence, acknowledged.getSequence()) + 1;
      if (pipeline != this || !session.leader().isOpen()) {
        return;
      }
      applyPriority();
      if (isPaused
          || (isBatching && firstSequence > awaitedSequence)
          || !(isOrigin || isRelaying)
          || !peer.acceptsEntries(log.getNamespaceId())
          || firstSequence > log.getCommitted().getSequence()
          || !window.admitSegment()) {
        return;
      }
      if (firstSequence <= log.getDescriptor().getTrimmedThrough().getSequence()) {
        peer.startSnapshotTransfer(log.getNamespaceId());
        return;
      }
      isPaused = true;
      Permit permit =
          peer.getSegmentPermits().requestPermit(getReadBytes(), lagTracker.getLagMillis());
      awaitedPermit = permit;
      applyPriority();
      permit.awaitLink(() -> reserveMemory(firstSequence, permit));
    }

    private void applyPriority() {
      boolean hasPriority = hasPriority() && peer.acceptsEntries(log.getNamespaceId());
      if (hasPriority) {
        window.openFully();
        if (lagTracker.getLagMillis() >= Confirmations.MAX_CONFIRMATION_LAG.toMillis()) {
          session.context().claimLink(peer.getSite());
        }
        if (awaitedPermit != null) {
          awaitedPermit.raisePriority();
        }
        if (!hadPriority && sentSequence > acknowledged.getSequence() && !peer.isCurrent(log)) {
          // The peer can be pacing segments that fill the window. Their own calls handle failures.
          session.continueWith(callAwaitSegment(acknowledged.getSequence()), _ -> {}, _ -> {});
        }
      }
      hadPriority = hasPriority;
    }

    private void reserveMemory(long firstSequence, Permit permit) {
      if (log.isInTail(firstSequence)) {
        readSegment(firstSequence, permit);
      } else {
        permit.awaitMemory(() -> readSegment(firstSequence, permit));
        applyPriority();
      }
    }

    /** A site that was detached during the wait for {@code permit} must get no later entry. */
    private void readSegment(long firstSequence, Permit permit) {
      awaitedPermit = null;
      if (pipeline != this || !peer.acceptsEntries(log.getNamespaceId())) {
        abandonSegment(permit);
        return;
      }
      session.continueWith(
          log.readSegment(firstSequence, permit.getMaxBytes()),
          segment -> sendSegment(firstSequence, segment, permit),
          _ -> abandonSegment(permit));
    }

    private void abandonSegment(Permit permit) {
      permit.releaseBytes();
      restart();
    }

    void pauseShipping(Duration duration) {
      isPaused = true;
      session.schedule(
          duration,
          () -> {
            isPaused = false;
            sendNextSegment();
          });
    }

    /**
     * A read takes several cycles of the loop. On a busy origin, small reads would therefore be
     * slower than the growth of the log.
     */
    private int getReadBytes() {
      long minBytes = Math.min(SEGMENT_BYTES, window.getWindowBytes());
      return (int)
          (peer.isLatestLog(log)
              ? Math.max(minBytes, window.getFreeBytes())
              : REPLACED_LOG_SEGMENT_BYTES);
    }

    private void sendSegment(long firstSequence, LogSegment segment, Permit permit) {
      if (segment.getEntriesCount() == 0 || OriginLog.getFirstSequence(segment) > firstSequence) {
        abandonSegment(permit);
        return;
      }
      int segmentBytes = segment.getSerializedSize();
      long lastSequence = segment.getEnd().getSequence();
      sentSequence = lastSequence;
      window.addSegment(lastSequence, segmentBytes);
      boolean isHedged =
          isOrigin
              && firstSequence <= awaitedSequence
              && segment.getEnd().getByteCount() - acknowledged.getByteCount() <= MAX_HEDGE_BYTES;
      boolean isFull = segmentBytes >= Math.min(SEGMENT_BYTES, permit.getMaxBytes());
      CompletableFuture<ShipResponse> call = callShip(segment, isHedged);
      permit.trackCall(
          call,
          segmentBytes,
          response ->
              response.hasProcessingNanos()
                  ? OptionalLong.of(response.getProcessingNanos())
                  : OptionalLong.empty());
      awaitResponse(call, new SentSegment(lastSequence, segmentBytes, permit));
      if (isHedged) {
        sendHedge();
      }
      if (isFull) {
        pauseShipping(peer.chargeBacklogRead(log, segment));
      } else {
        isPaused = false;
        startBatch();
        sendNextSegment();
      }
    }

    private void startBatch() {
      if (!isBatching) {
        isBatching = true;
        session.schedule(
            getDelayUntilNextBatch(),
            () -> {
              isBatching = false;
              sendNextSegment();
            });
      }
    }

    private void awaitResponse(CompletableFuture<ShipResponse> call, SentSegment segment) {
      session.continueWith(
          call,
          response -> handleResponse(response, segment),
          error -> {
            segment.permit().releaseBytes();
            handleFailure(error);
          });
    }

    private void handleResponse(ShipResponse response, SentSegment segment) {
      peer.recordShipResponse(log, response);
      if (pipeline != this) {
        segment.permit().releaseBytes();
        return;
      }
      acknowledgePosition(response.getWatermark());
      peer.notifyProgress(log);
      isRelaying &= !response.getDuplicate();
      if (response.getParentMissing()) {
        peer.relayNamespace(log.getNamespaceId());
      }
      if (response.getWatermark().getSequence() >= segment.lastSequence()) {
        segment.permit().releaseBytes();
        window.removeSegment(segment.lastSequence(), segment.byteCount());
        sendNextSegment();
      } else if (response.getQueued()) {
        awaitResponse(callAwaitSegment(segment.lastSequence()), segment);
      } else {
        abandonSegment(segment.permit());
      }
    }

    private void handleFailure(ApiException error) {
      if (pipeline == this) {
        peer.handleCallFailure(error);
        restart();
      }
    }

    private void restart() {
      if (pipeline == this) {
        pipeline = new Pipeline();
        pipeline.pauseShipping(RETRY_DELAY);
      }
    }
  }
}
