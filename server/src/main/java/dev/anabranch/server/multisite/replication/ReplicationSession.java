package dev.anabranch.server.multisite.replication;

import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A partition's leader session, with the operations that all parts of its replication share. */
record ReplicationSession(
    LeaderSession leader, ReplicationContext context, RestartGuard restartGuard) {
  String getLocalSite() {
    return context.topology().getLocalNode().site();
  }

  /** Returns the site's authority, which does not extend to a partition that a restart blocks. */
  Authority getAuthority(String namespaceId) {
    // The guard is read first, because another thread can advance the directory in between.
    boolean isBlocked = restartGuard.isBlocked(namespaceId);
    Authority authority = context.authority().getAuthority(namespaceId);
    return isBlocked && authority instanceof Authority.Active ? Authority.UNCONFIRMED : authority;
  }

  boolean isLocalVersion(long failoverVersion) {
    return isOriginSite(getLocalSite(), failoverVersion);
  }

  boolean isOriginSite(String site, long failoverVersion) {
    return FailoverVersions.getSiteIndex(failoverVersion)
        == context.topology().getSites().indexOf(site);
  }

  @Nullable NamespaceRecord findLiveNamespace(String namespaceId) {
    NamespaceRecord namespace = context.directory().findById(namespaceId);
    return namespace == null || namespace.getDeleted() ? null : namespace;
  }

  /**
   * Returns whether {@code site} is known to store the namespace. At a site that was removed from
   * the namespace, or has rows of another epoch, it is always false, which stops all replication
   * from there.
   */
  boolean isStoredAt(String namespaceId, String site) {
    NamespaceRecord namespace = findLiveNamespace(namespaceId);
    return namespace != null
        && namespace.getSitesList().contains(site)
        && NamespaceSites.isMember(namespace, getLocalSite())
        && restartGuard.getEpochs().isCurrent(namespace);
  }

  /** Returns whether this site is active at a version that the global group has not committed. */
  boolean hasPendingDeclaration(String namespaceId) {
    NamespaceRecord namespace = findLiveNamespace(namespaceId);
    return namespace != null && namespace.getDeclarationPending();
  }

  long getWallClockMillis() {
    return context.runtime().getClock().getWallClockMillis();
  }

  long getMonotonicNanos() {
    return context.runtime().getClock().getMonotonicNanos();
  }

  ScheduledTask schedule(Duration delay, Runnable task) {
    return leader.getLoop().schedule(delay, task);
  }

  ScheduledTask scheduleTick(Duration period, Runnable task) {
    return leader.getLoop().scheduleTick(period, task);
  }

  <T> CompletableFuture<T> computeInBackground(Supplier<T> computation) {
    return CompletableFuture.supplyAsync(computation, context.runtime().getBackgroundExecutor());
  }

  /**
   * Calls this partition's leader at {@code site}, unless other nodes can have replaced this site.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callPeer(
      String site, PeerMethod<Q, R> method, Q request, Duration timeout) {
    if (!context.authority().isSiteRegistered()) {
      return CompletableFuture.failedFuture(
          new ApiException(
              Code.UNAVAILABLE,
              "The directory does not name this incarnation of site " + getLocalSite() + "."));
    }
    return context.router().callLeader(site, leader.getGroupId(), method, request, timeout);
  }

  /**
   * Continues with the outcome of {@code future} in a loop task, so that an exception in a callback
   * halts the node. Neither callback runs once the session has closed.
   */
  <T> void continueWith(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<ApiException> onFailure) {
    Futures.handleOutcome(
        future,
        leader.getLoop(),
        (value, failure) -> {
          if (failure == null) {
            onSuccess.accept(value);
          } else {
            onFailure.accept(ApiException.fromFailure(failure));
          }
        });
  }

  /** Runs {@code task} at once if {@code grant} is complete, and otherwise in a later loop task. */
  void runWhenGranted(CompletableFuture<Boolean> grant, Runnable task) {
    if (grant.isDone()) {
      task.run();
    } else {
      continueWith(grant, _ -> task.run(), _ -> {});
    }
  }

  /** Runs {@code task} when the staged writes have committed, unless the session closes first. */
  void runAfterCommit(Runnable task) {
    Futures.runOnSuccess(leader.awaitCommit(), () -> leader.getLoop().execute(task));
  }
}
