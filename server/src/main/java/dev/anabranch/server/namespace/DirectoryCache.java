package dev.anabranch.server.namespace;

import static com.google.common.base.Preconditions.checkState;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NamespaceDirectory} of a node. All committed revisions form one sequence, so it
 * accepts a newer delta from any source.
 */
public final class DirectoryCache implements NamespaceDirectory {
  /** The target version of a namespace's last failover with a lag window, or 0, and its arrival. */
  private record KnownFailover(long version, long arrivalNanos) {}

  private final EventLoop controlLoop;
  private final NodeClock clock;
  private final Map<String, KnownFailover> failoversByNamespaceId = new ConcurrentHashMap<>();
  private final ListenerList<NamespaceRecord> namespaceListeners = new ListenerList<>();
  private volatile DirectorySnapshot snapshot = DirectorySnapshot.EMPTY;
  private volatile DirectorySnapshot view = DirectorySnapshot.EMPTY;
  private volatile SurvivorDeclaration declaration = SurvivorDeclaration.getDefaultInstance();

  public DirectoryCache(EventLoop controlLoop, NodeClock clock) {
    this.clock = clock;
    this.controlLoop = controlLoop;
  }

  /** Returns the committed directory. */
  public DirectorySnapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the directory with the effect of the site's pending declaration, if it has one. */
  public DirectorySnapshot getView() {
    return view;
  }

  public SurvivorDeclaration getDeclaration() {
    return declaration;
  }

  public boolean hasPendingDeclaration() {
    return SurvivorDeclarations.isPending(snapshot, declaration);
  }

  /** Applies a declaration that the site has stored. Call it on the control loop. */
  public void mergeDeclaration(SurvivorDeclaration stored) {
    if (stored.getFailoverVersion() > declaration.getFailoverVersion()) {
      declaration = stored;
      updateView(snapshot);
      view.listNamespaces().forEach(namespaceListeners::notifyListeners);
    }
  }

  /** Applies {@code delta}, which must hold committed records. Call it on the control loop. */
  public void mergeDelta(DirectoryDelta delta) {
    checkState(controlLoop.isCurrent(), "mergeDelta must run on the control loop");
    DirectorySnapshot previous = snapshot;
    DirectorySnapshot merged = previous.applyDelta(delta);
    if (merged.getRevision() == previous.getRevision()) {
      return;
    }
    updateView(merged);
    snapshot = merged;
    for (NamespaceRecord namespace : delta.getNamespacesList()) {
      if (namespace.getRevision() > previous.getRevision()) {
        namespaceListeners.notifyListeners(
            Objects.requireNonNull(view.findById(namespace.getId())));
      }
    }
  }

  @Override
  public boolean isLoaded() {
    return snapshot.getRevision() > 0;
  }

  @Override
  public long getRevision() {
    return snapshot.getRevision();
  }

  @Override
  public int getFormatVersion() {
    return snapshot.getFormatVersion();
  }

  @Override
  public @Nullable NamespaceRecord findByName(String name) {
    return view.findByName(name);
  }

  @Override
  public @Nullable NamespaceRecord findById(String namespaceId) {
    return view.findById(namespaceId);
  }

  @Override
  public Duration getMinFailoverAge(String namespaceId) {
    KnownFailover failover = failoversByNamespaceId.get(namespaceId);
    return failover == null
        ? Duration.ZERO
        : Duration.ofNanos(clock.getMonotonicNanos() - failover.arrivalNanos());
  }

  @Override
  public List<NamespaceRecord> listNamespaces() {
    return view.listNamespaces();
  }

  @Override
  public Subscription addListener(Consumer<NamespaceRecord> listener) {
    return namespaceListeners.addListener(listener);
  }

  private void updateView(DirectorySnapshot committed) {
    DirectorySnapshot nextView =
        SurvivorDeclarations.isPending(committed, declaration)
            ? committed.mapNamespaces(
                namespace -> SurvivorDeclarations.applyDeclaration(namespace, declaration))
            : committed;
    nextView.listNamespaces().stream()
        .filter(namespace -> !Objects.equals(namespace, view.findById(namespace.getId())))
        .forEach(this::recordFailover);
    view = nextView;
  }

  private void recordFailover(NamespaceRecord namespace) {
    long version =
        namespace.getFailoversList().stream()
            .filter(FailoverPaths::hasLagWindow)
            .mapToLong(FailoverRecord::getTargetVersion)
            .max()
            .orElse(0);
    failoversByNamespaceId.merge(
        namespace.getId(),
        new KnownFailover(version, clock.getMonotonicNanos()),
        (known, next) -> known.version() == next.version() ? known : next);
  }
}
