package dev.anabranch.server.namespace;

import static com.google.common.base.Preconditions.checkState;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NamespaceDirectory} of a node. All committed revisions form one sequence, so it
 * accepts a newer delta from any source.
 */
public final class DirectoryCache implements NamespaceDirectory {
  private final EventLoop controlLoop;
  private final ListenerList<NamespaceRecord> namespaceListeners = new ListenerList<>();
  private volatile DirectorySnapshot snapshot = DirectorySnapshot.EMPTY;

  public DirectoryCache(EventLoop controlLoop) {
    this.controlLoop = controlLoop;
  }

  public DirectorySnapshot getSnapshot() {
    return snapshot;
  }

  /** Applies {@code delta}, which must hold committed records. Call it on the control loop. */
  public void mergeDelta(DirectoryDelta delta) {
    checkState(controlLoop.isCurrent(), "mergeDelta must run on the control loop");
    DirectorySnapshot previous = snapshot;
    DirectorySnapshot merged = previous.applyDelta(delta);
    if (merged.getRevision() == previous.getRevision()) {
      return;
    }
    snapshot = merged;
    for (NamespaceRecord namespace : delta.getNamespacesList()) {
      if (namespace.getRevision() > previous.getRevision()) {
        namespaceListeners.notifyListeners(namespace);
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
    return snapshot.findByName(name);
  }

  @Override
  public @Nullable NamespaceRecord findById(String namespaceId) {
    return snapshot.findById(namespaceId);
  }

  @Override
  public List<NamespaceRecord> listNamespaces() {
    return snapshot.listNamespaces();
  }

  @Override
  public Subscription addListener(Consumer<NamespaceRecord> listener) {
    return namespaceListeners.addListener(listener);
  }
}
