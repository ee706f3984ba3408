package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.ShipResponse;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.retention.AcknowledgementState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a partition knows of one other site, and the shippers that send to it.
 *
 * <p>The two leaders exchange the watermarks of the namespaces that are not idle at an interval.
 * That finds what the peer lacks after a leader change, a cut or a wipe, and is the heartbeat of
 * idle logs. Shipping starts after an exchange has succeeded, and stops from a failed call until
 * the next one does.
 */
final class PeerSite {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerSite.class);
  private static final Duration EXCHANGE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_RECONNECTION_TIME = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** With more pending namespaces, the retries to an unreachable peer are empty requests. */
  private static final int MAX_RETRIED_NAMESPACE_COUNT = 16;

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final ConfirmationTracker confirmations;
  private final TransitionSink sink;
  private final String site;
  private final long sessionId;
  private final PeerSites peers;
  private final ReplicationMetrics.Peer metrics;
  private final CoveredWatermarks coveredWatermarks;
  private final ExchangeState exchangeState;
  private final IdleHeartbeat idleHeartbeat;
  private final BacklogWindow backlogWindow;
  private final SegmentPermits segmentPermits;
  private final CallTimeouts timeouts;
  private final Map<OriginLog, LogShipper> shippers = new LinkedHashMap<>();
  private final Set<String> transferringNamespaceIds = new HashSet<>();
  private final Set<String> activeNamespaceIds = new HashSet<>();
  private long nextLagReportNanos;
  private @Nullable ScheduledTask nextExchange;
  private Reachability reachability = Reachability.UNKNOWN;
  private long disconnectionNanos;

  PeerSite(
      ReplicationSession session,
      OriginLogs logs,
      ConfirmationTracker confirmations,
      TransitionSink sink,
      String site,
      long sessionId,
      PeerSites peers) {
    this.session = session;
    this.logs = logs;
    this.confirmations = confirmations;
    this.sink = sink;
    this.site = site;
    this.sessionId = sessionId;
    this.exchangeState = new ExchangeState(logs);
    this.idleHeartbeat = new IdleHeartbeat(session, logs, site);
    this.backlogWindow =
        new BacklogWindow(session, session.context().getBudgets(site).backlogMemory());
    this.nextLagReportNanos = session.getMonotonicNanos();
    this.disconnectionNanos = session.getMonotonicNanos();
    this.peers = peers;
    this.segmentPermits = new SegmentPermits(session, site, backlogWindow);
    this.timeouts = new CallTimeouts(session, site);
    this.coveredWatermarks = new CoveredWatermarks(logs);
    this.metrics = session.context().metrics().getPeer(site);
  }

  String getSite() {
    return site;
  }

  SegmentPermits getSegmentPermits() {
    return segmentPermits;
  }

  Duration getSegmentTimeout() {
    return timeouts.getSegmentTimeout();
  }

  boolean hasPriority(OriginLog log) {
    return peers.getPriority().hasPriority(log, site);
  }

  long getAcceptedSequence(OriginLog log) {
    return confirmations.getAcceptedSequence(site, log);
  }

  /**
   * Returns whether a change of leader, here or at the peer, can explain that it is not reachable.
   */
  boolean isReconnecting() {
    return reachability != Reachability.REACHABLE
        && session.getMonotonicNanos() - disconnectionNanos < MAX_RECONNECTION_TIME.toNanos();
  }

  Reachability getReachability() {
    return reachability;
  }

  boolean isTransferringSnapshot(String namespaceId) {
    return transferringNamespaceIds.contains(namespaceId);
  }

  int getSnapshotTransferCount() {
    return transferringNamespaceIds.size();
  }

  /** Returns whether this site lacks entries that the peer can only replace with a snapshot. */
  boolean isSnapshotExpected(String namespaceId) {
    NamespaceWatermarks report = exchangeState.getReport(namespaceId);
    return reachability == Reachability.REACHABLE
        && report.getCallerNeedsSnapshot()
        && !logs.hasCommitted(namespaceId, report.getWatermarksList());
  }

  /** Returns whether the peer is likely to accept a new entry of {@code log} without delay. */
  boolean isCurrent(OriginLog log) {
    LogShipper shipper = getShipper(log);
    return acceptsEntries(log.getNamespaceId())
        && getAcceptedSequence(log) >= shipper.getAcknowledged().getSequence()
        && shipper.getLagTracker().getLagMillis() < Confirmations.MAX_CONFIRMATION_LAG.toMillis();
  }

  boolean acceptsEntries(String namespaceId) {
    return reachability == Reachability.REACHABLE
        && !isTransferringSnapshot(namespaceId)
        && session.isStoredAt(namespaceId, site)
        && confirmations.isAttached(namespaceId, site)
        && !session.hasPendingDeclaration(namespaceId);
  }

  /** Returns the version below which the peer must fence before it stores entries. */
  long getRequiredFenceVersion(String namespaceId) {
    return confirmations.getDetachedFenceVersion(namespaceId);
  }

  LogShipper getShipper(OriginLog log) {
    return shippers.computeIfAbsent(log, key -> new LogShipper(session, log, this));
  }

  /** Returns whether the peer has every entry of the namespace that this site has staged. */
  boolean hasAllEntries(String namespaceId) {
    return logs.listLogs(namespaceId).stream()
        .allMatch(
            log ->
                getShipper(log).getAcknowledged().getSequence() >= log.getStaged().getSequence());
  }

  AcknowledgementState getAcknowledgementState(String namespaceId, TransitionId id) {
    List<OriginLog> namespaceLogs = logs.listLogs(namespaceId);
    // A purge also frees stranded transitions, which the log must first have shipped.
    boolean hasEarlierLogs =
        namespaceLogs.stream()
            .limit(Math.max(0, namespaceLogs.size() - 1))
            .allMatch(log -> getShipper(log).isCaughtUp());
    if (hasEarlierLogs && Watermarks.contains(coveredWatermarks.getWatermarks(namespaceId), id)) {
      return AcknowledgementState.ALL_SITES;
    }
    return reachability == Reachability.UNREACHABLE
            && !isTransferringSnapshot(namespaceId)
            && logs.hasOverflowed(namespaceId, site)
        ? AcknowledgementState.EXCEPT_TRIMMED_SITES
        : AcknowledgementState.PENDING;
  }

  /** A site that has stored a later version appends nothing more to {@code version}. */
  boolean hasSentWholeLog(String namespaceId, long version) {
    return coveredWatermarks.getWatermarks(namespaceId).stream()
        .anyMatch(
            position -> position.getFailoverVersion() > version && position.getSequence() > 0);
  }

  void relayNamespace(String namespaceId) {
    logs.listLogs(namespaceId).forEach(log -> getShipper(log).relayEntries());
  }

  /**
   * Returns the pause after a full segment. A log that a later version has replaced is background
   * work. The current one is not, because the peer's lag would grow while this site is busy.
   */
  Duration chargeBacklogRead(OriginLog log, LogSegment segment) {
    return isLatestLog(log) ? Duration.ZERO : sink.chargeRead(segment.getEntriesCount());
  }

  boolean isLatestLog(OriginLog log) {
    return log.equals(logs.findLatestLog(log.getNamespaceId()));
  }

  void recordLag(long lagNanos) {
    metrics.recordLag(lagNanos);
  }

  void recordShipResponse(OriginLog log, ShipResponse response) {
    confirmations.recordShipResponse(site, log, response);
  }

  void notifyProgress(OriginLog log) {
    peers.handleProgress(log);
  }

  /** Starts the periodic exchange. */
  void start() {
    scheduleExchange(Duration.ZERO);
  }

  /** Exchanges watermarks, and asks the peer to relay at once what this site lacks. */
  CompletableFuture<SiteWatermarks> requestMissingEntries(String namespaceId) {
    SiteWatermarks request =
        startMessage(true)
            .addNamespaces(confirmations.describeWatermarks(namespaceId))
            .setActivating(true)
            .build();
    return session.callPeer(
        site, ReplicationMethods.EXCHANGE_WATERMARKS, request, timeouts.getExchangeTimeout());
  }

  /** Answers the peer's exchange. The request can be old, so it only ever raises a position. */
  SiteWatermarks handleExchangeRequest(SiteWatermarks request) {
    confirmations.recordExchange(request);
    exchangeState.recordPeerRequest(request);
    idleHeartbeat.recordRequest(request);
    Map<String, List<Watermark>> positionsByNamespace = new HashMap<>();
    for (NamespaceWatermarks namespace : request.getNamespacesList()) {
      positionsByNamespace.put(namespace.getNamespaceId(), namespace.getWatermarksList());
      for (Watermark watermark : namespace.getWatermarksList()) {
        OriginLog log = logs.findLog(namespace.getNamespaceId(), watermark.getFailoverVersion());
        if (log != null) {
          log.recordHeartbeat(watermark);
          getShipper(log).acknowledgePosition(watermark);
          notifyProgress(log);
        }
      }
    }
    List<String> namespaceIds = logs.listRequestedNamespaceIds(request);
    if (request.getActivating()) {
      reachability = Reachability.REACHABLE;
      namespaceIds.forEach(this::relayNamespace);
    }
    SiteWatermarks.Builder response = startMessage(request.getPartial()).setSessionId(sessionId);
    for (String namespaceId : namespaceIds) {
      if (session.isStoredAt(namespaceId, site) && logs.findLatestLog(namespaceId) != null) {
        List<Watermark> positions = positionsByNamespace.getOrDefault(namespaceId, List.of());
        response.addNamespaces(
            confirmations
                .describeWatermarks(namespaceId)
                .setCallerNeedsSnapshot(logs.isTrimmedPast(namespaceId, positions)));
      }
    }
    return response.build();
  }

  void handleCallFailure(ApiException error) {
    if (reachability == Reachability.REACHABLE) {
      disconnectionNanos = session.getMonotonicNanos();
      LOGGER.debug(
          "Replication of {} to site {} stopped: {}",
          session.leader().getGroupId(),
          site,
          error.getMessage());
    }
    reachability = Reachability.UNREACHABLE;
    if (nextExchange != null) {
      nextExchange.cancel();
      scheduleExchange(RETRY_DELAY);
    }
  }

  /** Sends a snapshot of the namespace, in place of log entries that have been trimmed. */
  void startSnapshotTransfer(String namespaceId) {
    transferringNamespaceIds.add(namespaceId);
    session.continueWith(
        new SnapshotTransferSender(session, logs, sink, this, namespaceId).sendSnapshot(),
        watermarks -> {
          transferringNamespaceIds.remove(namespaceId);
          for (OriginLog log : logs.listLogs(namespaceId)) {
            getShipper(log)
                .acknowledgePosition(Watermarks.getOrStart(watermarks, log.getVersion()));
            notifyProgress(log);
          }
          relayNamespace(namespaceId);
        },
        error -> {
          transferringNamespaceIds.remove(namespaceId);
          handleCallFailure(error);
        });
  }

  void close() {
    segmentPermits.close();
    backlogWindow.close();
    metrics.setPendingMillis(session.leader().getGroupId(), 0);
  }

  private void publishLag() {
    List<LagTracker> trackers =
        exchangeState.listPendingNamespaceIds().stream()
            .filter(namespaceId -> session.isStoredAt(namespaceId, site))
            .flatMap(namespaceId -> logs.listLogs(namespaceId).stream())
            .map(log -> getShipper(log).getLagTracker())
            .toList();
    trackers.forEach(LagTracker::storeProgress);
    metrics.setPendingMillis(
        session.leader().getGroupId(),
        trackers.stream().mapToLong(LagTracker::getLagMillis).max().orElse(0));
  }

  private void scheduleExchange(Duration delay) {
    nextExchange = session.schedule(delay, this::runScheduledExchange);
  }

  private void runScheduledExchange() {
    nextExchange = null;
    boolean isProbe =
        reachability == Reachability.UNREACHABLE
            && exchangeState.getPendingCount() > MAX_RETRIED_NAMESPACE_COUNT;
    if (!isProbe || session.getMonotonicNanos() - nextLagReportNanos >= 0) {
      nextLagReportNanos = session.getMonotonicNanos() + EXCHANGE_INTERVAL.toNanos();
      if (reachability != Reachability.UNKNOWN) {
        publishLag();
      }
      confirmations.storeConfirmedSequences(exchangeState.listPendingNamespaceIds());
    }
    if (isProbe) {
      callExchange(startMessage(true).build(), _ -> beginExchange());
    } else {
      beginExchange();
    }
  }

  /**
   * A leader that is confirmed after {@code heartbeatMillis} has committed every entry that was
   * acknowledged before then, so it can vouch for that time in the logs that it is writing.
   */
  private void beginExchange() {
    long heartbeatMillis = session.getWallClockMillis();
    for (String namespaceId : exchangeState.listPendingNamespaceIds()) {
      if (isActive(namespaceId)) {
        activeNamespaceIds.add(namespaceId);
      } else {
        activeNamespaceIds.remove(namespaceId);
      }
    }
    if (activeNamespaceIds.isEmpty()) {
      exchangeWatermarks(heartbeatMillis);
      return;
    }
    session.continueWith(
        session.leader().confirmLeadership(),
        _ -> exchangeWatermarks(heartbeatMillis),
        _ -> scheduleExchange(RETRY_DELAY));
  }

  /** A namespace that the peer does not store has no watermarks, which ends its heartbeat. */
  private NamespaceWatermarks.Builder describeHeartbeat(String namespaceId, long heartbeatMillis) {
    if (!session.isStoredAt(namespaceId, site)) {
      return NamespaceWatermarks.newBuilder().setNamespaceId(namespaceId);
    }
    NamespaceWatermarks.Builder namespace = confirmations.describeWatermarks(namespaceId);
    if (activeNamespaceIds.contains(namespaceId)
        && session.getAuthority(namespaceId) instanceof Authority.Active(long version)) {
      for (Watermark.Builder watermark : namespace.getWatermarksBuilderList()) {
        if (watermark.getFailoverVersion() == version) {
          watermark.setCompleteThroughMillis(heartbeatMillis);
        }
      }
    }
    return namespace;
  }

  private boolean isActive(String namespaceId) {
    return session.isStoredAt(namespaceId, site)
        && session.getAuthority(namespaceId) instanceof Authority.Active;
  }

  private SiteWatermarks.Builder startMessage(boolean isPartial) {
    return SiteWatermarks.newBuilder().setSite(session.getLocalSite()).setPartial(isPartial);
  }

  private void exchangeWatermarks(long heartbeatMillis) {
    exchangeState.startRequest();
    List<String> namespaceIds = exchangeState.listPendingNamespaceIds();
    SiteWatermarks.Builder request =
        startMessage(exchangeState.isNextExchangePartial()).setHeartbeatMillis(heartbeatMillis);
    Map<OriginLog, Long> sequencesBeforeCall = new HashMap<>();
    for (String namespaceId : namespaceIds) {
      request.addNamespaces(describeHeartbeat(namespaceId, heartbeatMillis));
      if (!confirmations.isAccepting(namespaceId)) {
        exchangeState.markChanged(namespaceId);
      }
      for (OriginLog log : logs.listLogs(namespaceId)) {
        sequencesBeforeCall.put(log, getShipper(log).getAcknowledged().getSequence());
      }
    }
    callExchange(
        request.build(),
        response -> handleExchangeResponse(namespaceIds, response, sequencesBeforeCall));
  }

  private void callExchange(SiteWatermarks request, Consumer<SiteWatermarks> onResponse) {
    long startNanos = session.getMonotonicNanos();
    Runnable finishProbe = segmentPermits.startProbe();
    session.continueWith(
        session.callPeer(
            site, ReplicationMethods.EXCHANGE_WATERMARKS, request, timeouts.getExchangeTimeout()),
        response -> {
          timeouts.recordExchange(startNanos);
          finishProbe.run();
          onResponse.accept(response);
        },
        error -> {
          timeouts.recordFailedExchange(startNanos);
          handleCallFailure(error);
          scheduleExchange(RETRY_DELAY);
        });
  }

  private void handleExchangeResponse(
      List<String> requestedIds,
      SiteWatermarks response,
      Map<OriginLog, Long> sequencesBeforeCall) {
    reachability = Reachability.REACHABLE;
    Set<String> namespaceIds = exchangeState.recordResponse(requestedIds, response);
    if (response.getPartial() && !exchangeState.isNextExchangePartial()) {
      scheduleExchange(Duration.ZERO);
    } else {
      nextExchange = session.scheduleTick(EXCHANGE_INTERVAL, this::runScheduledExchange);
    }
    coveredWatermarks.addReport(response);
    confirmations.recordExchange(response);
    for (String namespaceId : namespaceIds) {
      List<Watermark> watermarks = exchangeState.getReport(namespaceId).getWatermarksList();
      for (OriginLog log : logs.listLogs(namespaceId)) {
        getShipper(log)
            .handleExchange(
                Watermarks.getOrStart(watermarks, log.getVersion()),
                sequencesBeforeCall.getOrDefault(log, 0L));
        recordDrain(log);
        notifyProgress(log);
      }
      confirmations.getSettledTails().settleTails(namespaceId, peers);
      if (!session.isStoredAt(namespaceId, site) || logs.isAtPositions(namespaceId, watermarks)) {
        confirmations.storeConfirmedSequences(List.of(namespaceId));
        exchangeState.markIdle(namespaceId);
      }
    }
  }

  /** Keeps a closed lag window closed for a later leader that cannot reach the peer. */
  private void recordDrain(OriginLog log) {
    if (log.getDescriptor().getActivation().getWatermarksCount() > 0
        && hasSentWholeLog(log.getNamespaceId(), log.getVersion() - 1)) {
      log.addDrainedSite(site);
    }
  }

  /** The outcome of the last call to the peer in this session. */
  enum Reachability {
    UNKNOWN,
    REACHABLE,
    UNREACHABLE
  }
}
