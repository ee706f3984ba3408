package dev.anabranch.server.leader.workflow;

import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.multisite.replication.Watermarks;
import dev.anabranch.server.partition.LagWindows;
import java.util.List;

/**
 * The stranded tails that could still reach a partition at one moment. A history tree that is read
 * after that moment has all other transitions of earlier versions. Immutable.
 */
record AwaitedTails(List<Tail> tails) {
  /**
   * @param activation what the tail's site had when it activated {@code version}; empty if unknown
   */
  record Tail(long version, List<Watermark> activation) {
    /** Returns whether every transition of the tail certainly descends from {@code id}. */
    boolean descendsFrom(TransitionId id, HistoryTree tree) {
      boolean hasRival = false;
      for (HistorySegment segment : tree.getSegments()) {
        long segmentVersion = segment.getFailoverVersion();
        if (segmentVersion < id.getFailoverVersion() || segmentVersion > version) {
          continue;
        }
        boolean containsId =
            tree.getBranch(TransitionIds.createId(segmentVersion, segment.getLastSequence()))
                .contains(id);
        if (segmentVersion == version) {
          // The transitions of one version form a chain, which the tail continues.
          return containsId;
        }
        hasRival |= !containsId;
      }
      return id.getFailoverVersion() < version && !hasRival && Watermarks.contains(activation, id);
    }
  }

  /** Call it on the partition's loop. */
  static AwaitedTails fromCall(LeaderCall call) {
    LagWindows lagWindows = call.getPartition().getLagWindows();
    String namespaceId = call.getKey().namespaceId();
    return new AwaitedTails(
        lagWindows.listAwaitedVersions(namespaceId).stream()
            .map(version -> new Tail(version, lagWindows.getActivation(namespaceId, version)))
            .toList());
  }

  boolean isEmpty() {
    return tails.isEmpty();
  }

  /** Returns the tails that can have a descendant of a transition of {@code minVersion}. */
  AwaitedTails selectFromVersion(long minVersion) {
    return new AwaitedTails(tails.stream().filter(tail -> tail.version() >= minVersion).toList());
  }

  /** Returns the tails whose branches can lack {@code id}, a transition of {@code tree}. */
  AwaitedTails selectWithout(TransitionId id, HistoryTree tree) {
    return new AwaitedTails(tails.stream().filter(tail -> !tail.descendsFrom(id, tree)).toList());
  }

  /** Returns whether one of the tails would win over a branch that ends in {@code tipId}. */
  boolean canWinOver(TransitionId tipId) {
    return !selectFromVersion(tipId.getFailoverVersion()).isEmpty();
  }
}
