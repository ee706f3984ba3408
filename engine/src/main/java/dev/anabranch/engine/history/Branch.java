package dev.anabranch.engine.history;

import com.google.common.collect.ImmutableList;
import dev.anabranch.protocol.identifiers.TransitionId;
import java.util.List;

/**
 * A path from a root of a history tree to one transition, its tip. {@code ranges} is the version
 * history: one range per failover version, in ascending order.
 */
public record Branch(ImmutableList<TransitionRange> ranges) {
  public static final Branch EMPTY = new Branch(ImmutableList.of());

  /** Returns the last transition, or {@link TransitionIds#NONE} if the branch is empty. */
  public TransitionId getTipId() {
    return ranges.isEmpty() ? TransitionIds.NONE : ranges.getLast().getLastId();
  }

  /** Returns whether {@code id}, a transition of the same tree or {@code NONE}, is on this path. */
  public boolean contains(TransitionId id) {
    for (TransitionRange range : ranges) {
      if (range.contains(id)) {
        return true;
      }
    }
    return TransitionIds.isNone(id);
  }

  /** Returns the last transition on both branches, or {@code NONE} if their roots differ. */
  public TransitionId findForkPoint(Branch other) {
    TransitionId forkPoint = TransitionIds.NONE;
    for (int index = 0; index < Math.min(ranges.size(), other.ranges.size()); index++) {
      TransitionRange range = ranges.get(index);
      TransitionRange otherRange = other.ranges.get(index);
      if (range.failoverVersion() != otherRange.failoverVersion()) {
        break;
      }
      long lastSharedSequence = Math.min(range.lastSequence(), otherRange.lastSequence());
      forkPoint = TransitionIds.createId(range.failoverVersion(), lastSharedSequence);
    }
    return forkPoint;
  }

  /** Returns the ranges of the transitions whose IDs are greater than {@code id}. */
  public List<TransitionRange> getRangesAfter(TransitionId id) {
    return getRangesFrom(id.getFailoverVersion(), id.getOriginSequence() + 1);
  }

  /** Returns the ranges of the transitions whose IDs are {@code id} or greater. */
  public List<TransitionRange> getRangesFrom(TransitionId id) {
    return getRangesFrom(id.getFailoverVersion(), id.getOriginSequence());
  }

  private List<TransitionRange> getRangesFrom(long version, long sequence) {
    ImmutableList.Builder<TransitionRange> suffix = ImmutableList.builder();
    for (TransitionRange range : ranges) {
      if (range.failoverVersion() > version) {
        suffix.add(range);
      } else if (range.failoverVersion() == version && range.lastSequence() >= sequence) {
        long firstSequence = Math.max(range.firstSequence(), sequence);
        suffix.add(new TransitionRange(version, firstSequence, range.lastSequence()));
      }
    }
    return suffix.build();
  }

  /** Returns the part of this branch up to {@code id}, inclusive. */
  public Branch truncateAfter(TransitionId id) {
    ImmutableList.Builder<TransitionRange> prefix = ImmutableList.builder();
    for (TransitionRange range : ranges) {
      if (range.failoverVersion() < id.getFailoverVersion()) {
        prefix.add(range);
      } else if (range.failoverVersion() == id.getFailoverVersion()
          && range.firstSequence() <= id.getOriginSequence()) {
        long lastSequence = Math.min(range.lastSequence(), id.getOriginSequence());
        prefix.add(
            new TransitionRange(range.failoverVersion(), range.firstSequence(), lastSequence));
      }
    }
    return new Branch(prefix.build());
  }
}
