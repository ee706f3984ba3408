package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.AcceptanceBound;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.SiteChangeBarrier;
import dev.anabranch.protocol.replication.VersionFence;
import dev.anabranch.protocol.replication.VersionFenceRequest;
import dev.anabranch.protocol.replication.VersionFenceResponse;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.NamespaceSites;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which entries this site accepts (R9). It stores every entry that arrives, but accepts
 * only those that it stored before it fenced their version. A site that activates a later version
 * therefore learns of every accepted entry from the response to its fence.
 *
 * <p>A site that has lost its disks has lost its fences and accepted entries too. It is recovering,
 * and accepts nothing, until {@link #recordCatchUp}. So is a partition after a restart, whose disks
 * can be old copies.
 */
final class VersionFences {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final Map<String, VersionFence> fencesByNamespace;

  VersionFences(
      ReplicationSession session, OriginLogs logs, Map<String, VersionFence> storedFences) {
    this.session = session;
    this.logs = logs;
    this.fencesByNamespace = new HashMap<>(storedFences);
  }

  static Map<String, VersionFence> readStoredFences(KeyValueReader reader) {
    return LogKeys.readNamespaceRows(
        reader, PartitionTable.VERSION_FENCE.startKey(), VersionFence.parser());
  }

  boolean isFenced(String namespaceId, long version) {
    return version < getFence(namespaceId).getFailoverVersion();
  }

  boolean isRecovering(String namespaceId) {
    return isRecoveringFromRestart(namespaceId) || isRecoveringFromDiskLoss(namespaceId);
  }

  /** Returns whether the partition recovers from a restart alone, which an activation ends too. */
  boolean isRecoveringWithItsDisks(String namespaceId) {
    return session.context().authority().isSiteRegistered()
        && isRecoveringFromRestart(namespaceId)
        && !isRecoveringFromDiskLoss(namespaceId);
  }

  /** Returns whether the partition is known to lack entries. After a restart, that is unknown. */
  boolean isRecoveringFromDiskLoss(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    return namespace != null
        && getReplacementIncarnation(namespace) != 0
        && getReplacementIncarnation(namespace) != getFence(namespaceId).getRecoveredIncarnation();
  }

  /**
   * Returns whether this node's record can predate a restart, or a site change that a leader knew.
   */
  boolean isRecordStale(String namespaceId) {
    return session.restartGuard().isBlocked(namespaceId)
        || session.context().directory().getRevision()
            < getFence(namespaceId).getMinNamespaceRevision();
  }

  /** Responds once no leader of this partition can use the sites from before the change. */
  CompletableFuture<NamespaceWatermarks> handleBarrier(SiteChangeBarrier barrier) {
    String namespaceId = barrier.getNamespaceId();
    List<Watermark> required = barrier.getRequiredWatermarksList();
    boolean hasRevision = session.context().directory().getRevision() >= barrier.getRevision();
    boolean hasEntries =
        required.isEmpty()
            || (isAccepting(namespaceId) && logs.hasCommitted(namespaceId, required));
    if (!hasRevision || !hasEntries || isRecoveringFromRestart(namespaceId)) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Site %s has not caught up with namespace %s."
              .formatted(session.getLocalSite(), namespaceId));
    }
    VersionFence.Builder fence = getFence(namespaceId).toBuilder();
    fence.setMinNamespaceRevision(Math.max(fence.getMinNamespaceRevision(), barrier.getRevision()));
    if (!required.isEmpty()) {
      fence.setCompletedBarrierRevision(
          Math.max(fence.getCompletedBarrierRevision(), barrier.getRevision()));
    }
    storeFence(namespaceId, fence.build());
    NamespaceWatermarks.Builder response =
        NamespaceWatermarks.newBuilder().setNamespaceId(namespaceId);
    logs.listLogs(namespaceId).forEach(log -> response.addWatermarks(log.getStaged()));
    return session.leader().confirmLeadership().thenApply(_ -> response.build());
  }

  /** Returns false if {@code site} is detached, or can be without this node's knowledge. */
  boolean isAttached(String namespaceId, String site) {
    boolean isStale = isRecordStale(namespaceId);
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    return !isStale && namespace != null && !NamespaceSites.isDetached(namespace, site);
  }

  long getCompletedBarrierRevision(String namespaceId) {
    return getFence(namespaceId).getCompletedBarrierRevision();
  }

  /**
   * Returns the fence that must precede all entries from this site. An activation can have omitted
   * a detached site, which would otherwise confirm a stranded tail on its return.
   */
  long getDetachedFenceVersion(String namespaceId) {
    return getFence(namespaceId).getDetachedFenceVersion();
  }

  boolean isAccepting(String namespaceId) {
    return isDiskStateKnown(namespaceId) && !isRecovering(namespaceId);
  }

  /** Returns the last entry of {@code log} up to {@code committedSequence} that is accepted. */
  long getAcceptedSequence(OriginLog log, long committedSequence) {
    if (!isAccepting(log.getNamespaceId())) {
      return 0;
    }
    return isFenced(log.getNamespaceId(), log.getVersion())
        ? Math.min(committedSequence, log.getDescriptor().getFencedSequence())
        : committedSequence;
  }

  /** Asks {@code site} to fence every version below the current one of {@code namespace}. */
  CompletableFuture<VersionFenceResponse> requestFence(String site, NamespaceRecord namespace) {
    VersionFenceRequest request =
        VersionFenceRequest.newBuilder()
            .setNamespaceId(namespace.getId())
            .setFailoverVersion(namespace.getFailoverVersion())
            .build();
    return session.callPeer(site, ReplicationMethods.FENCE_VERSIONS, request, CALL_TIMEOUT);
  }

  /** Responds once the fence and the reported positions are durable. */
  CompletableFuture<VersionFenceResponse> handleFenceRequest(VersionFenceRequest request) {
    String namespaceId = request.getNamespaceId();
    // The record is read second, so that it is from after a restart.
    boolean isDiskStateKnown = isDiskStateKnown(namespaceId);
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (!isDiskStateKnown
        || namespace == null
        || !session.isStoredAt(namespaceId, session.getLocalSite())) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Site %s has not verified its disks for namespace %s yet."
              .formatted(session.getLocalSite(), namespaceId));
    }
    raiseFence(namespaceId, request.getFailoverVersion());
    VersionFenceResponse.Builder response =
        VersionFenceResponse.newBuilder()
            .setRecovering(isRecovering(namespaceId))
            .setDisksLost(isRecoveringFromDiskLoss(namespaceId))
            .setNamespaceRevision(namespace.getRevision())
            .setAcceptanceBound(getAcceptanceBound(namespace))
            .setCompletedBarrierRevision(getCompletedBarrierRevision(namespaceId));
    response.addAllLogs(logs.describeLogs(namespaceId));
    return session.leader().confirmLeadership().thenApply(_ -> response.build());
  }

  /**
   * Stages the fence at the version of {@code namespace}, which no lost fence exceeded, and ends a
   * recovery. The partition must have caught up since that record was read.
   */
  void recordCatchUp(NamespaceRecord namespace) {
    raiseFence(namespace.getId(), namespace.getFailoverVersion());
    storeFence(
        namespace.getId(),
        getFence(namespace.getId()).toBuilder()
            .setRecoveredIncarnation(getReplacementIncarnation(namespace))
            .clearRestarted()
            .clearAcceptanceBound()
            .clearMissingTailsBeforeVersion()
            .build());
  }

  /** See {@link TailRecovery}. Returns 0 if no tail can be missing. */
  long getMissingTailsBeforeVersion(String namespaceId) {
    return getFence(namespaceId).getMissingTailsBeforeVersion();
  }

  void setMissingTailsBeforeVersion(String namespaceId, long version) {
    storeFence(
        namespaceId,
        getFence(namespaceId).toBuilder().setMissingTailsBeforeVersion(version).build());
  }

  /** Returns the bound of the current recovery, which is empty if it has none yet. */
  AcceptanceBound getAcceptanceBound(NamespaceRecord namespace) {
    AcceptanceBound stored = getFence(namespace.getId()).getAcceptanceBound();
    long restartId = session.restartGuard().getRestartId();
    long incarnation = getReplacementIncarnation(namespace);
    return stored.getRestartId() == restartId && stored.getReplacementIncarnation() == incarnation
        ? stored
        : AcceptanceBound.newBuilder()
            .setRestartId(restartId)
            .setReplacementIncarnation(incarnation)
            .build();
  }

  /**
   * Stages what the namespace's record shows of a recovery: a version, and a complete detachment.
   */
  void recordBound(String namespaceId) {
    // The record is read second, so that it is from after a restart.
    boolean isBlocked = session.restartGuard().isBlocked(namespaceId);
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (isBlocked || namespace == null || !isRecovering(namespaceId)) {
      return;
    }
    recordBound(namespace);
  }

  /** {@code namespace} must have been read after the restart or the loss of the disks. */
  void recordBound(NamespaceRecord namespace) {
    AcceptanceBound bound = getAcceptanceBound(namespace);
    AcceptanceBound.Builder updated = bound.toBuilder();
    if (bound.getFailoverVersion() == 0) {
      updated.setFailoverVersion(namespace.getFailoverVersion());
    }
    if (bound.getBarrierRevision() == 0
        && NamespaceSites.isDetached(namespace, session.getLocalSite())
        && namespace.getDetachment().getComplete()) {
      updated.setBarrierRevision(namespace.getDetachment().getBarrierRevision());
    }
    if (!updated.build().equals(bound)) {
      storeBound(namespace.getId(), updated);
    }
  }

  /** Stages the first {@code positions} that the active site has reported during a recovery. */
  void recordActivePositions(NamespaceRecord namespace, List<Watermark> positions) {
    AcceptanceBound bound = getAcceptanceBound(namespace);
    if (isRecovering(namespace.getId()) && bound.getWatermarksCount() == 0) {
      storeBound(namespace.getId(), bound.toBuilder().addAllWatermarks(positions));
    }
  }

  /** Returns whether {@link #recordBound} can still have a detachment to record. */
  boolean needsDetachment(String namespaceId) {
    boolean isDiskStateKnown = isDiskStateKnown(namespaceId);
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    return !isDiskStateKnown
        || (namespace != null
            && isRecovering(namespaceId)
            && getAcceptanceBound(namespace).getBarrierRevision() == 0);
  }

  private void storeBound(String namespaceId, AcceptanceBound.Builder bound) {
    storeFence(namespaceId, getFence(namespaceId).toBuilder().setAcceptanceBound(bound).build());
  }

  /** Stages the start of a recovery. The restart ID voids an earlier bound. */
  void recordRestart(String namespaceId) {
    storeFence(namespaceId, getFence(namespaceId).toBuilder().setRestarted(true).build());
  }

  private boolean isRecoveringFromRestart(String namespaceId) {
    return session.restartGuard().isBlocked(namespaceId) || getFence(namespaceId).getRestarted();
  }

  /** Stages a fence of all versions below {@code version}. */
  void raiseFence(String namespaceId, long version) {
    VersionFence fence = getFence(namespaceId);
    if (version <= fence.getFailoverVersion()) {
      return;
    }
    for (OriginLog log : logs.listLogs(namespaceId)) {
      if (log.getVersion() < version && !isFenced(namespaceId, log.getVersion())) {
        log.setFencedSequence(getAcceptedSequence(log, log.getStaged().getSequence()));
      }
    }
    VersionFence.Builder raised = fence.toBuilder().setFailoverVersion(version);
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (namespace != null && namespace.hasDetachment()) {
      raised.setDetachedFenceVersion(version);
    }
    storeFence(namespaceId, raised.build());
  }

  boolean isDiskStateKnown(String namespaceId) {
    return session.context().authority().isSiteRegistered()
        && !session.restartGuard().isBlocked(namespaceId);
  }

  private long getReplacementIncarnation(NamespaceRecord namespace) {
    return namespace.getReplacementIncarnationsOrDefault(session.getLocalSite(), 0);
  }

  private VersionFence getFence(String namespaceId) {
    return fencesByNamespace.getOrDefault(namespaceId, VersionFence.getDefaultInstance());
  }

  private void storeFence(String namespaceId, VersionFence fence) {
    fencesByNamespace.put(namespaceId, fence);
    byte[] key = PartitionTable.VERSION_FENCE.startKey().addString(namespaceId).build();
    session.leader().put(key, fence.toByteArray());
  }
}
