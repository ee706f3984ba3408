package dev.anabranch.server.namespace;

import static com.google.common.base.Preconditions.checkState;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;
import java.util.List;
import java.util.Objects;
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
  private volatile DirectorySnapshot view = DirectorySnapshot.EMPTY;
  private volatile SurvivorDeclaration declaration = SurvivorDeclaration.getDefaultInstance();

  public DirectoryCache(EventLoop controlLoop) {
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
  public List<NamespaceRecord> listNamespaces() {
    return view.listNamespaces();
  }

  @Override
  public Subscription addListener(Consumer<NamespaceRecord> listener) {
    return namespaceListeners.addListener(listener);
  }

  private void updateView(DirectorySnapshot committed) {
    view =
        SurvivorDeclarations.isPending(committed, declaration)
            ? committed.mapNamespaces(
                namespace -> SurvivorDeclarations.applyDeclaration(namespace, declaration))
            : committed;
  }
}
