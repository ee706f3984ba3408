package dev.anabranch.engine.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The shape of one workflow ID's history, over all its runs (R2). Immutable.
 *
 * <p>A failover version has one writer, which always appends to the highest transition that it
 * knows. Therefore the transitions of a version form one chain, a segment, and a parent has a lower
 * ID than its child. The tree is its list of segments, and the winning branch ends at the last
 * transition of the last one. The winner depends only on the set of stored transitions, not on
 * their order of arrival, so sites that store the same set agree on it.
 */
public final class HistoryTree {
  public static final HistoryTree EMPTY = new HistoryTree(ImmutableList.of());

  /** What storing one more transition does to the tree. */
  public enum Placement {
    /** The tree has the transition already. */
    DUPLICATE,
    /** The tree lacks its parent, so it cannot be stored yet (R5). */
    MISSING_PARENT,
    /** It would give its failover version a second chain, or precede its own parent. */
    INVALID,
    /** Its parent is the tip of the winning branch. */
    EXTENDS_WINNER,
    /** It becomes the winning tip, and the previous tip is not its ancestor. */
    REPLACES_WINNER,
    /** A higher transition keeps winning. */
    EXTENDS_LOSER
  }

  private final ImmutableList<HistorySegment> segments;

  /** {@code segments} must be a result of {@link #getSegments}. */
  public HistoryTree(List<HistorySegment> segments) {
    this.segments = ImmutableList.copyOf(segments);
  }

  /** Returns one segment per failover version, in ascending order. */
  public List<HistorySegment> getSegments() {
    return segments;
  }

  public boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Returns the highest transition, or {@link TransitionIds#NONE} if the tree is empty. */
  public TransitionId getWinningTipId() {
    return segments.isEmpty() ? TransitionIds.NONE : getLastId(segments.getLast());
  }

  /** Returns whether {@code id}, a transition of this workflow ID or {@code NONE}, is stored. */
  public boolean contains(TransitionId id) {
    HistorySegment segment = findSegment(id.getFailoverVersion());
    return segment == null ? TransitionIds.isNone(id) : getRange(segment).contains(id);
  }

  /** Returns the sequence of the last transition of {@code failoverVersion}, or 0 for none. */
  public long getLastSequence(long failoverVersion) {
    HistorySegment segment = findSegment(failoverVersion);
    return segment == null ? 0 : segment.getLastSequence();
  }

  public Placement getPlacement(TransitionId id, TransitionId parentId) {
    if (TransitionIds.ORDER.compare(parentId, id) >= 0) {
      return Placement.INVALID;
    }
    if (contains(id)) {
      return Placement.DUPLICATE;
    }
    if (!contains(parentId)) {
      return Placement.MISSING_PARENT;
    }
    HistorySegment segment = findSegment(id.getFailoverVersion());
    if (segment != null && !TransitionIds.isSame(getLastId(segment), parentId)) {
      return Placement.INVALID;
    }
    TransitionId winningTipId = getWinningTipId();
    if (TransitionIds.isSame(parentId, winningTipId)) {
      return Placement.EXTENDS_WINNER;
    }
    return TransitionIds.ORDER.compare(id, winningTipId) > 0
        ? Placement.REPLACES_WINNER
        : Placement.EXTENDS_LOSER;
  }

  /** Returns the tree with one more transition, whose placement must permit storing it. */
  public HistoryTree addTransition(TransitionId id, TransitionId parentId) {
    Placement placement = getPlacement(id, parentId);
    checkArgument(
        placement == Placement.EXTENDS_WINNER
            || placement == Placement.REPLACES_WINNER
            || placement == Placement.EXTENDS_LOSER,
        "transition %s with parent %s has placement %s",
        id,
        parentId,
        placement);
    List<HistorySegment> updated = new ArrayList<>(segments);
    HistorySegment segment = findSegment(id.getFailoverVersion());
    if (segment == null) {
      updated.add(createSegment(id, parentId));
      updated.sort(Comparator.comparingLong(HistorySegment::getFailoverVersion));
    } else {
      HistorySegment extended = segment.toBuilder().setLastSequence(id.getOriginSequence()).build();
      updated.set(segments.indexOf(segment), extended);
    }
    return new HistoryTree(updated);
  }

  /** Returns the tree of the transitions up to {@code id}, which must be stored. */
  public HistoryTree truncateAfter(TransitionId id) {
    List<HistorySegment> kept = new ArrayList<>();
    for (HistorySegment segment : segments) {
      if (segment.getFailoverVersion() < id.getFailoverVersion()) {
        kept.add(segment);
      } else if (segment.getFailoverVersion() == id.getFailoverVersion()) {
        kept.add(segment.toBuilder().setLastSequence(id.getOriginSequence()).build());
      }
    }
    return new HistoryTree(kept);
  }

  /** Returns whether the tree can have a transition at or before {@code id}. */
  public boolean startsBy(TransitionId id) {
    return !isEmpty() && !TransitionIds.isAfter(getRange(segments.getFirst()).getFirstId(), id);
  }

  /**
   * Returns the tree of the transitions after {@code id}. Those that lose their parent are roots.
   */
  public HistoryTree removeThrough(TransitionId id) {
    List<HistorySegment> kept = new ArrayList<>();
    for (HistorySegment segment : segments) {
      if (!TransitionIds.isAfter(getLastId(segment), id)) {
        continue;
      }
      HistorySegment.Builder remainder = segment.toBuilder();
      if (!TransitionIds.isAfter(segment.getParentId(), id)) {
        remainder.clearParentId();
      }
      if (!TransitionIds.isAfter(getRange(segment).getFirstId(), id)) {
        remainder.setFirstSequence(id.getOriginSequence() + 1);
      }
      kept.add(remainder.build());
    }
    return new HistoryTree(kept);
  }

  /** Returns the union with another site's tree of the same workflow ID. */
  public HistoryTree merge(HistoryTree other) {
    Map<Long, HistorySegment> longest = new TreeMap<>();
    for (HistorySegment segment : Iterables.concat(segments, other.segments)) {
      longest.merge(
          segment.getFailoverVersion(),
          segment,
          BinaryOperator.maxBy(Comparator.comparingLong(HistorySegment::getLastSequence)));
    }
    return new HistoryTree(List.copyOf(longest.values()));
  }

  public Branch getWinningBranch() {
    return getBranch(getWinningTipId());
  }

  /** Returns the path from a root to {@code tipId}, which must be stored. */
  public Branch getBranch(TransitionId tipId) {
    ImmutableList.Builder<TransitionRange> descending = ImmutableList.builder();
    TransitionId lastId = tipId;
    while (!TransitionIds.isNone(lastId)) {
      HistorySegment segment = findSegment(lastId.getFailoverVersion());
      if (segment == null || !getRange(segment).contains(lastId)) {
        throw new IllegalArgumentException(
            "transition " + TransitionIds.formatId(lastId) + " is not in the tree");
      }
      descending.add(
          new TransitionRange(
              segment.getFailoverVersion(),
              segment.getFirstSequence(),
              lastId.getOriginSequence()));
      lastId = segment.getParentId();
    }
    return new Branch(descending.build().reverse());
  }

  /** Returns the branch of each leaf other than the winning tip, by ascending tip. */
  public List<Branch> getLosingBranches() {
    List<Branch> branches = new ArrayList<>();
    for (int index = 0; index < segments.size() - 1; index++) {
      TransitionId lastId = getLastId(segments.get(index));
      if (segments.stream().noneMatch(child -> TransitionIds.isSame(child.getParentId(), lastId))) {
        branches.add(getBranch(lastId));
      }
    }
    return branches;
  }

  private @Nullable HistorySegment findSegment(long failoverVersion) {
    for (int index = segments.size() - 1; index >= 0; index--) {
      HistorySegment segment = segments.get(index);
      if (segment.getFailoverVersion() == failoverVersion) {
        return segment;
      }
    }
    return null;
  }

  private static HistorySegment createSegment(TransitionId id, TransitionId parentId) {
    HistorySegment.Builder segment =
        HistorySegment.newBuilder()
            .setFailoverVersion(id.getFailoverVersion())
            .setFirstSequence(id.getOriginSequence())
            .setLastSequence(id.getOriginSequence());
    if (!TransitionIds.isNone(parentId)) {
      segment.setParentId(parentId);
    }
    return segment.build();
  }

  private static TransitionRange getRange(HistorySegment segment) {
    return new TransitionRange(
        segment.getFailoverVersion(), segment.getFirstSequence(), segment.getLastSequence());
  }

  private static TransitionId getLastId(HistorySegment segment) {
    return TransitionIds.createId(segment.getFailoverVersion(), segment.getLastSequence());
  }
}
