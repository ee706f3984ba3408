package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.LogConfirmation;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.ShipResponse;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Tracks how far each origin log is confirmed: accepted by a majority of the namespace's sites
 * (R9). An origin has accepted every entry that exists, since it writes none after a fence.
 *
 * <p>Both facts are permanent, so a report counts however old it is.
 */
final class ConfirmationTracker {
  private final ReplicationSession session;
  private final OriginLogs logs;
  private final VersionFences fences;
  private final CompleteVersions completeVersions;
  private final SettledTails settledTails;
  private final ConditionWaiters waiters;
  private final Map<OriginLog, PeerReports> reportsByLog = new HashMap<>();

  ConfirmationTracker(ReplicationSession session, OriginLogs logs, VersionFences fences) {
    this.session = session;
    this.logs = logs;
    this.fences = fences;
    this.completeVersions = new CompleteVersions(session, logs, fences);
    this.settledTails =
        new SettledTails(session, logs, completeVersions, this::getConfirmedSequence);
    this.waiters = new ConditionWaiters(session);
    logs.addCommitListener(this::releaseWaiters);
  }

  boolean isConfirmed(String namespaceId, TransitionId id) {
    return id.getOriginSequence() <= computeConfirmedSequence(namespaceId, id.getFailoverVersion());
  }

  SettledTails getSettledTails() {
    return settledTails;
  }

  long computeConfirmedSequence(String namespaceId, long version) {
    OriginLog log = logs.findLog(namespaceId, version);
    if (log == null) {
      return 0;
    }
    updateConfirmedSequence(log);
    return getConfirmedSequence(log);
  }

  CompletableFuture<Void> awaitConfirmed(String namespaceId, TransitionId id, Duration timeout) {
    if (isConfirmed(namespaceId, id)) {
      return CompletableFuture.completedFuture(null);
    }
    return waiters.await(
        () -> wasConfirmed(namespaceId, id),
        timeout,
        () ->
            new ApiException(
                Code.UNAVAILABLE,
                "No second site has confirmed transition %s within %d ms."
                    .formatted(TransitionIds.formatId(id), timeout.toMillis())));
  }

  /** Completes when {@code condition} holds, which is checked after each report of a peer. */
  CompletableFuture<Void> awaitReport(
      BooleanSupplier condition, Duration timeout, Supplier<ApiException> timeoutError) {
    return condition.getAsBoolean()
        ? CompletableFuture.completedFuture(null)
        : waiters.await(condition, timeout, timeoutError);
  }

  /** Returns this site's report on a namespace in a watermark exchange. */
  NamespaceWatermarks.Builder describeWatermarks(String namespaceId) {
    NamespaceWatermarks.Builder namespace =
        NamespaceWatermarks.newBuilder().setNamespaceId(namespaceId);
    for (OriginLog log : logs.listLogs(namespaceId)) {
      updateConfirmedSequence(log);
      LogConfirmation.Builder confirmation =
          namespace
              .addWatermarks(log.getCommitted())
              .addConfirmationsBuilder()
              .setFailoverVersion(log.getVersion())
              .setAcceptedSequence(getAcceptedSequence(session.getLocalSite(), log))
              .setConfirmedSequence(getConfirmedSequence(log));
      Fields.copyIfSet(log.getDescriptor().getSettledTail(), confirmation::setSettledTail);
    }
    return namespace.addAllCompleteVersions(completeVersions.listVersions(namespaceId));
  }

  /** Returns false while this site's accepted sequences can rise without a change of a log. */
  boolean isAccepting(String namespaceId) {
    return fences.isAccepting(namespaceId);
  }

  /** Returns whether {@code site} may receive further entries, and so confirm them. */
  boolean isAttached(String namespaceId, String site) {
    return fences.isAttached(namespaceId, site);
  }

  /** See {@link VersionFences#getDetachedFenceVersion}. */
  long getDetachedFenceVersion(String namespaceId) {
    return fences.getDetachedFenceVersion(namespaceId);
  }

  /** Stages the confirmed sequences, for a later leader that cannot reach the other sites. */
  void storeConfirmedSequences(List<String> namespaceIds) {
    for (String namespaceId : namespaceIds) {
      for (OriginLog log : logs.listLogs(namespaceId)) {
        updateConfirmedSequence(log);
        log.raiseConfirmedSequence(getConfirmedSequence(log));
      }
    }
  }

  void recordExchange(SiteWatermarks report) {
    for (NamespaceWatermarks namespace : report.getNamespacesList()) {
      completeVersions.recordReport(namespace);
      for (int index = 0; index < namespace.getWatermarksCount(); index++) {
        Watermark stored = namespace.getWatermarks(index);
        OriginLog log = logs.findLog(namespace.getNamespaceId(), stored.getFailoverVersion());
        if (log == null) {
          continue;
        }
        LogConfirmation confirmation = namespace.getConfirmations(index);
        getReports(log).raiseConfirmedSequence(confirmation.getConfirmedSequence());
        log.raiseSettledTail(confirmation.getSettledTail());
        recordAcceptance(report.getSite(), log, confirmation.getAcceptedSequence());
      }
    }
  }

  void recordShipResponse(String site, OriginLog log, ShipResponse response) {
    recordAcceptance(site, log, response.getAcceptedSequence());
  }

  void close() {
    waiters.close();
  }

  private void recordAcceptance(String site, OriginLog log, long sequence) {
    getReports(log).acceptedSequencesBySite.merge(site, sequence, Math::max);
    releaseWaiters(log);
  }

  /** Counts the quorum only if a request waits, so that other traffic does not pay for it. */
  private void releaseWaiters(OriginLog log) {
    if (!waiters.isEmpty()) {
      updateConfirmedSequence(log);
      waiters.recheckConditions();
    }
  }

  /** Returns whether {@code id} was confirmed at the last {@link #updateConfirmedSequence}. */
  private boolean wasConfirmed(String namespaceId, TransitionId id) {
    OriginLog log = logs.findLog(namespaceId, id.getFailoverVersion());
    return log != null && id.getOriginSequence() <= getConfirmedSequence(log);
  }

  /** The limit matters for a version that was activated without a fence. */
  private long getConfirmedSequence(OriginLog log) {
    if (lacksUnfencedActivation(log)) {
      return 0;
    }
    return logs.limitToLagWindows(
        log.getNamespaceId(), log.getVersion(), getReports(log).confirmedSequence);
  }

  /** A declaration can roll back any earlier entry. Only its lag window tells which ones. */
  private boolean lacksUnfencedActivation(OriginLog log) {
    NamespaceRecord namespace = session.findLiveNamespace(log.getNamespaceId());
    if (namespace == null) {
      return false;
    }
    long unfencedVersion = namespace.getDeclaredVersion();
    return log.getVersion() < unfencedVersion
        && logs.listLogs(log.getNamespaceId()).stream()
            .noneMatch(
                later ->
                    later.getVersion() >= unfencedVersion && later.getDescriptor().hasActivation());
  }

  private void updateConfirmedSequence(OriginLog log) {
    if (fences.isRecordStale(log.getNamespaceId())) {
      return;
    }
    PeerReports reports = getReports(log);
    NamespaceRecord namespace = session.findLiveNamespace(log.getNamespaceId());
    if (namespace != null && reports.confirmedSequence < log.getCommitted().getSequence()) {
      reports.raiseConfirmedSequence(
          SiteQuorums.getConfirmedSequence(namespace, site -> getAcceptedSequence(site, log)));
    }
  }

  long getAcceptedSequence(String site, OriginLog log) {
    long committedSequence = log.getCommitted().getSequence();
    if (session.isOriginSite(site, log.getVersion())) {
      return committedSequence;
    }
    return site.equals(session.getLocalSite())
        ? fences.getAcceptedSequence(log, committedSequence)
        : getReports(log).acceptedSequencesBySite.getOrDefault(site, 0L);
  }

  private PeerReports getReports(OriginLog log) {
    return reportsByLog.computeIfAbsent(log, PeerReports::new);
  }

  /** What the other sites have reported of one log, and what follows from it. */
  private static final class PeerReports {
    private final Map<String, Long> acceptedSequencesBySite = new HashMap<>();
    private long confirmedSequence;

    PeerReports(OriginLog log) {
      confirmedSequence = log.getDescriptor().getConfirmedSequence();
    }

    void raiseConfirmedSequence(long sequence) {
      confirmedSequence = Math.max(confirmedSequence, sequence);
    }
  }
}
