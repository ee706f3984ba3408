package dev.anabranch.server.multisite.replication;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.partition.GarbageCollectionWatermarks;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.history.SerializedTransition;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition writes for a namespace while three conditions hold: the site has the lease for a
 * version, that version's log is the latest that the partition has, and it is neither paused nor
 * fenced.
 */
final class PartitionWriteLease implements WriteLease {
  /** Longer than the pause of a graceful failover, shorter than an SDK's deadline of 10 s. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final WritePauses writePauses;
  private final VersionFences versionFences;
  private final GarbageCollectionWatermarks gcWatermarks;
  private final Activator activator;
  private final ConditionWaiters waiters;
  private final List<Consumer<String>> writableListeners = new ArrayList<>();
  private final Set<String> activatingNamespaceIds = new HashSet<>();

  PartitionWriteLease(
      ReplicationSession session,
      OriginLogs logs,
      WritePauses writePauses,
      VersionFences versionFences,
      Activator activator) {
    this.session = session;
    this.logs = logs;
    this.writePauses = writePauses;
    this.versionFences = versionFences;
    this.gcWatermarks = new OriginLogGcWatermarks(logs);
    this.activator = activator;
    this.waiters = new ConditionWaiters(session);
  }

  @Override
  public boolean isWritable(String namespaceId) {
    return findWritableLog(namespaceId) != null;
  }

  @Override
  public OptionalLong findWritableVersion(String namespaceId) {
    OriginLog log = findWritableLog(namespaceId);
    return log == null ? OptionalLong.empty() : OptionalLong.of(log.getVersion());
  }

  @Override
  public CompletableFuture<Void> awaitWritable(String namespaceId) {
    if (isWritable(namespaceId)) {
      return CompletableFuture.completedFuture(null);
    }
    return waiters
        .await(
            () -> isWritable(namespaceId) || getAuthority(namespaceId) instanceof Authority.Standby,
            WAIT_TIMEOUT,
            () -> createRefusal(namespaceId))
        .thenRun(() -> requireWritableLog(namespaceId));
  }

  @Override
  public TransitionId getNextTransitionId(String namespaceId) {
    OriginLog log = requireWritableLog(namespaceId);
    return TransitionId.newBuilder()
        .setFailoverVersion(log.getVersion())
        .setOriginSequence(log.getStaged().getSequence() + 1)
        .build();
  }

  @Override
  public void appendTransition(String namespaceId, SerializedTransition transition) {
    TransitionId id = transition.message().getId();
    OriginLog log = logs.findLatestLog(namespaceId);
    checkState(
        log != null
            && log.getVersion() == id.getFailoverVersion()
            && log.getStaged().getSequence() + 1 == id.getOriginSequence(),
        "transition ID is not the next of its log: %s",
        id);
    LogEntry entry =
        LogEntry.newBuilder()
            .setTimestampMillis(session.getWallClockMillis())
            .setTransition(UnsafeByteOperations.unsafeWrap(transition.bytes()))
            .build();
    log.appendTransition(entry, transition.message());
  }

  @Override
  public GarbageCollectionWatermarks getGcWatermarks() {
    return gcWatermarks;
  }

  @Override
  public void requireLease(String namespaceId, long failoverVersion) {
    if (!(getAuthority(namespaceId) instanceof Authority.Active(long version))
        || version != failoverVersion) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The lease of site %s for namespace %s ended during the request, which may have been stored."
              .formatted(session.getLocalSite(), getNamespaceName(namespaceId)));
    }
  }

  @Override
  public boolean isReadable(String namespaceId) {
    if (versionFences.isRecordStale(namespaceId)) {
      return false;
    }
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    return (namespace != null && !namespace.getReplicated())
        || (session.context().authority().isSiteRegistered()
            && !versionFences.isRecovering(namespaceId));
  }

  /**
   * Until its activation, the active site can lack confirmed history. Only a standby may be stale.
   */
  @Override
  public <T> CompletableFuture<T> runRead(String namespaceId, Supplier<CompletableFuture<T>> read) {
    if (versionFences.getMissingTailsBeforeVersion(namespaceId) > 0
        && getAuthority(namespaceId) instanceof Authority.Standby(String activeSite)) {
      return CompletableFuture.failedFuture(
          new ApiException(
              Code.UNAVAILABLE,
              "Site %s has restarted, and can have shown events that only an unreachable site has. Read at the active site, %s."
                  .formatted(session.getLocalSite(), activeSite)));
    }
    if (!isActivating(namespaceId) || !isReadable(namespaceId)) {
      return WriteLease.super.runRead(namespaceId, read);
    }
    return waiters
        .await(() -> !isActivating(namespaceId), WAIT_TIMEOUT, () -> createRefusal(namespaceId))
        .thenCompose(_ -> WriteLease.super.runRead(namespaceId, read));
  }

  @Override
  public List<Watermark> listCommittedWatermarks(String namespaceId) {
    return logs.listCommittedWatermarks(namespaceId);
  }

  @Override
  public void addWritableListener(Consumer<String> listener) {
    writableListeners.add(listener);
  }

  /**
   * Reacts to a change of the namespace's record or authority. Listeners are called whenever it is
   * writable then, because a lapse of the lease can have passed without a notification.
   */
  void handleNamespaceChange(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (namespace != null
        && needsActivation(namespace)
        && activatingNamespaceIds.add(namespaceId)) {
      activator.catchUp(namespace, () -> finishActivation(namespace));
    }
    waiters.recheckConditions();
    if (isWritable(namespaceId)) {
      for (Consumer<String> listener : writableListeners) {
        session.leader().getLoop().execute(() -> listener.accept(namespaceId));
      }
    }
  }

  void close() {
    waiters.close();
  }

  private void finishActivation(NamespaceRecord namespace) {
    activatingNamespaceIds.remove(namespace.getId());
    if (needsActivation(namespace)) {
      activator.activateVersion(namespace);
    }
    handleNamespaceChange(namespace.getId());
  }

  private boolean isActivating(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    return namespace != null && needsActivation(namespace);
  }

  private boolean needsActivation(NamespaceRecord namespace) {
    long version = namespace.getFailoverVersion();
    OriginLog latest = logs.findLatestLog(namespace.getId());
    return getAuthority(namespace.getId()).equals(new Authority.Active(version))
        && (latest == null || latest.getVersion() < version)
        && !isWriteBlocked(namespace.getId(), version);
  }

  private boolean isWriteBlocked(String namespaceId, long version) {
    return writePauses.isPaused(namespaceId, version)
        || versionFences.isFenced(namespaceId, version)
        || versionFences.isRecordStale(namespaceId);
  }

  private @Nullable OriginLog findWritableLog(String namespaceId) {
    OriginLog latest = logs.findLatestLog(namespaceId);
    return latest != null
            && latest.getDescriptor().hasActivation()
            && getAuthority(namespaceId) instanceof Authority.Active(long version)
            && version == latest.getVersion()
            && !isWriteBlocked(namespaceId, version)
        ? latest
        : null;
  }

  private OriginLog requireWritableLog(String namespaceId) {
    OriginLog log = findWritableLog(namespaceId);
    if (log == null) {
      throw createRefusal(namespaceId);
    }
    return log;
  }

  private ApiException createRefusal(String namespaceId) {
    String name = getNamespaceName(namespaceId);
    String site = session.getLocalSite();
    return switch (getAuthority(namespaceId)) {
      case Authority.Standby(String activeSite) ->
          new ApiException(
              Code.FAILED_PRECONDITION,
              "Namespace %s is active at site %s, not at site %s."
                  .formatted(name, activeSite, site),
              NamespaceNotActiveFailure.newBuilder()
                  .setNamespace(name)
                  .setCurrentCluster(site)
                  .setActiveCluster(activeSite)
                  .build());
      case Authority.Unconfirmed _ when session.restartGuard().isBlocked(namespaceId) ->
          new ApiException(
              Code.UNAVAILABLE,
              ("Site %s cannot confirm that it is active for namespace %s. It has restarted, and"
                      + " waits until it reaches the other sites or an operator runs"
                      + " `anabranch namespace declare-lost`.")
                  .formatted(site, name));
      case Authority.Unconfirmed _ ->
          new ApiException(
              Code.UNAVAILABLE,
              "Site %s cannot confirm that it is active for namespace %s.".formatted(site, name));
      case Authority.Active _ ->
          new ApiException(
              Code.UNAVAILABLE, "Namespace %s is failing over at site %s.".formatted(name, site));
    };
  }

  private Authority getAuthority(String namespaceId) {
    return session.getAuthority(namespaceId);
  }

  private String getNamespaceName(String namespaceId) {
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    return namespace == null ? namespaceId : namespace.getName();
  }
}
