package dev.anabranch.server.partition.store;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.Iterator;
import java.util.function.Predicate;

/**
 * Receives a scan of transition rows, and inserts the packed transitions among them. A row replaces
 * a packed transition with its ID.
 */
final class TransitionMerge implements Predicate<TransitionRow> {
  private final PeekingIterator<TransitionRow> packed;
  private final int direction;
  private final Predicate<TransitionRow> visitor;
  private boolean isStopped;

  TransitionMerge(
      Iterator<TransitionRow> packed, boolean isReversed, Predicate<TransitionRow> visitor) {
    this.packed = Iterators.peekingIterator(packed);
    this.direction = isReversed ? -1 : 1;
    this.visitor = visitor;
  }

  @Override
  public boolean test(TransitionRow row) {
    while (!isStopped && packed.hasNext()) {
      int order = direction * packed.peek().compareId(row.failoverVersion(), row.originSequence());
      if (order > 0) {
        break;
      }
      TransitionRow next = packed.next();
      isStopped = order < 0 && !visitor.test(next);
    }
    isStopped = isStopped || !visitor.test(row);
    return !isStopped;
  }

  /** Visits the packed transitions after the last row. Returns false if the visitor has stopped. */
  boolean finishScan() {
    while (!isStopped && packed.hasNext()) {
      isStopped = !visitor.test(packed.next());
    }
    return !isStopped;
  }
}
