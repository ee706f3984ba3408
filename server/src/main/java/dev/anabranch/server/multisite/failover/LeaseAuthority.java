package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.runtime.ClockReading;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.ListenerList;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.Subscription;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives a node's authority from its lease and its directory; see {@link LeaseProtocol}.
 *
 * <p>The directory is written before the lease and read after it, so a reader never combines a
 * lease with a directory below the lease's revision.
 */
final class LeaseAuthority implements NamespaceAuthority {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseAuthority.class);
  private static final Duration LATE_RENEWAL_REMAINDER =
      LeaseProtocol.LEASE_DURATION.minus(LeaseProtocol.RENEWAL_INTERVAL).minusSeconds(1);

  private final NodeClock clock;
  private final EventLoop controlLoop;
  private final NamespaceDirectory directory;
  private final String localSite;
  private final ListenerList<String> listeners = new ListenerList<>();
  private final Map<String, Long> reportedVersions = new ConcurrentHashMap<>();
  private final AtomicBoolean wasExpiryObserved = new AtomicBoolean();
  private volatile Lease lease;
  private volatile long siteIncarnation;
  private volatile boolean siteRegistered;
  private volatile boolean restartUnconfirmed;
  private volatile boolean declarationSuspended;
  private @Nullable ScheduledTask expiryTask;

  LeaseAuthority(NodeRuntime runtime, NamespaceDirectory directory, String localSite) {
    this.clock = runtime.getClock();
    this.controlLoop = runtime.getControlLoop();
    this.directory = directory;
    this.localSite = localSite;
    this.lease = new Lease(ClockReading.readClock(clock), 0);
    directory.addListener(namespace -> listeners.notifyListeners(namespace.getId()));
  }

  @Override
  public Authority getAuthority(String namespaceId) {
    boolean hasLease = getRemainingLeaseNanos() > 0;
    boolean isRegistered = siteRegistered;
    NamespaceRecord namespace = directory.findById(namespaceId);
    if (namespace == null
        || namespace.getDeleted()
        || namespace.getPendingFailover().getState() == FailoverState.FAILOVER_STATE_REVOKING) {
      return Authority.UNCONFIRMED;
    }
    if (!namespace.getActiveSite().equals(localSite)) {
      return new Authority.Standby(namespace.getActiveSite());
    }
    long version = namespace.getFailoverVersion();
    boolean isDeclared = namespace.getDeclarationPending() && isRegistered && !declarationSuspended;
    boolean isConfirmed =
        namespace.getReplicated()
            ? (hasLease || isDeclared) && reportedVersions.getOrDefault(namespaceId, 0L) <= version
            : isDeclared || (isRegistered && !restartUnconfirmed);
    return isConfirmed ? new Authority.Active(version) : Authority.UNCONFIRMED;
  }

  @Override
  public boolean isRenewalLate() {
    return getRemainingLeaseNanos() < LATE_RENEWAL_REMAINDER.toNanos();
  }

  @Override
  public boolean hasLease() {
    return getRemainingLeaseNanos() > 0;
  }

  @Override
  public boolean isSiteRegistered() {
    return siteRegistered;
  }

  @Override
  public long getSiteIncarnation() {
    return siteIncarnation;
  }

  void setSiteIncarnation(long incarnation) {
    siteIncarnation = incarnation;
  }

  @Override
  public void reportVersion(String namespaceId, long version) {
    if (version > reportedVersions.getOrDefault(namespaceId, 0L)) {
      reportedVersions.merge(namespaceId, version, Math::max);
      controlLoop.execute(() -> listeners.notifyListeners(namespaceId));
    }
  }

  @Override
  public Subscription addListener(Consumer<String> listener) {
    return listeners.addListener(listener);
  }

  /** Returns the time until this node's lease expires, or zero. */
  long getRemainingLeaseNanos() {
    // The clock is read first: a reader that sees an expired lease then read the clock before
    // extendLease wrote the new one, so extendLease also sees the gap and notifies the listeners.
    ClockReading now = ClockReading.readClock(clock);
    long remainingNanos = lease.getRemainingNanos(now);
    if (remainingNanos == 0) {
      // The wall clock can step back and hide this gap from extendLease.
      wasExpiryObserved.set(true);
    }
    return remainingNanos;
  }

  /**
   * Confirms the namespaces that need no lease. A restored site must not write for them before its
   * registration has raised their versions. Call it like {@link #extendLease}.
   */
  void setSiteRegistered(boolean isRegistered) {
    if (siteRegistered != isRegistered) {
      siteRegistered = isRegistered;
      notifyActiveNamespaces();
    }
  }

  /**
   * After the site's restart, neither its stored directory nor an earlier declaration confirms
   * anything. Call it like {@link #extendLease}.
   */
  void setRestartState(boolean isUnconfirmed, boolean isSuspended) {
    if (restartUnconfirmed != isUnconfirmed || declarationSuspended != isSuspended) {
      restartUnconfirmed = isUnconfirmed;
      declarationSuspended = isSuspended;
      notifyActiveNamespaces();
    }
  }

  /** Call it on the control loop, after the lease's directory has been merged. */
  void extendLease(Lease newLease) {
    Lease previousLease = lease;
    ClockReading now = ClockReading.readClock(clock);
    long remainingNanos = newLease.getRemainingNanos(now);
    if (remainingNanos <= previousLease.getRemainingNanos(now)) {
      return;
    }
    lease = newLease;
    if (expiryTask != null) {
      expiryTask.cancel();
    }
    expiryTask = controlLoop.schedule(Duration.ofNanos(remainingNanos), this::reportExpiry);
    if (wasExpiryObserved.getAndSet(false)
        || previousLease.getRemainingNanos(ClockReading.readClock(clock)) == 0) {
      LOGGER.info("This node has the lease of site {}", localSite);
      notifyActiveNamespaces();
    }
  }

  private void reportExpiry() {
    LOGGER.warn("This node's lease has expired; it refuses writes for replicated namespaces");
    notifyActiveNamespaces();
  }

  private void notifyActiveNamespaces() {
    for (NamespaceRecord namespace : directory.listNamespaces()) {
      if (namespace.getActiveSite().equals(localSite)) {
        listeners.notifyListeners(namespace.getId());
      }
    }
  }
}
