package dev.anabranch.server.partition;

import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;

/** Tells which stranded transitions can still reach a partition. Called on its loop. */
public interface LagWindows {
  /**
   * Returns whether transitions that a forced or automatic failover stranded can still arrive. The
   * window closes when the source site has seen a later version and its whole log is here, or when
   * that site is retired.
   */
  default boolean hasOpenLagWindow(String namespaceId) {
    return !listAwaitedVersions(namespaceId).isEmpty();
  }

  /** Returns the source version of each failover whose window is open in that sense. */
  List<Long> listAwaitedVersions(String namespaceId);

  /**
   * Returns how much of {@code version} the first version from {@code activatedVersion} on was
   * activated with. The rest was stranded.
   */
  Watermark getWindowStart(String namespaceId, long version, long activatedVersion);

  /**
   * Returns the watermarks with which {@code version} was activated, or none if its first entry has
   * not arrived.
   */
  List<Watermark> getActivation(String namespaceId, long version);

  /**
   * Returns whether {@code segment} reaches into such a window whose entries are still arriving.
   */
  boolean isInArrivingTail(String namespaceId, HistorySegment segment);

  /**
   * Returns whether the tail of {@code version} is arriving, and can have a transition of the
   * workflow that {@code tree} lacks. The first call asks the tail's origin, and returns true.
   */
  boolean awaitsTransition(WorkflowKey key, HistoryTree tree, long version);

  /**
   * Returns whether the workflow has a part of an arriving tail that has lost, and can lack some of
   * its inputs and outcomes. If so, they are fetched ahead of the rest.
   */
  boolean awaitsLosingTail(WorkflowEntry entry);

  /**
   * Returns whether such a tail can still bring an outcome of {@code activity}. If so, the
   * workflow's part of the tail is fetched ahead of the rest. A stalled tail is awaited for longer
   * if it is below {@code followedVersion}.
   */
  boolean awaitsOutcome(
      WorkflowKey key, HistoryTree tree, PendingActivity activity, long followedVersion);

  /**
   * Returns whether a tail that can still arrive would win over a branch that ends in {@code
   * tipId}.
   */
  default boolean canTailWin(String namespaceId, TransitionId tipId) {
    return listAwaitedVersions(namespaceId).stream()
        .anyMatch(version -> tipId.getFailoverVersion() <= version);
  }

  /**
   * Returns false only if the last forced or automatic failover ended at least {@code period} ago.
   * See {@link NamespaceDirectory#getMinFailoverAge}.
   */
  boolean hasFailedOverWithin(String namespaceId, Duration period);

  /** Names the sites and versions of that failover, for an error message. */
  String describeLastFailover(String namespaceId);
}
