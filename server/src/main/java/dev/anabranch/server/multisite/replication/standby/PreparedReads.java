package dev.anabranch.server.multisite.replication.standby;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads that must finish before a replicated transition can be stored. A result is valid for one
 * transition and one winning tip; together those determine what is read.
 */
public final class PreparedReads {
  private static final int MAX_READ_COUNT = 1024;

  private final WorkflowStore store;
  private final SequencedMap<ReadKey, PreparedRead> reads =
      BoundedMap.createFifoMap(MAX_READ_COUNT);

  private record ReadKey(WorkflowKey workflow, long failoverVersion, long originSequence) {
    ReadKey(WorkflowEntry entry, Transition transition) {
      this(
          entry.getKey(),
          transition.getId().getFailoverVersion(),
          transition.getId().getOriginSequence());
    }
  }

  private record PreparedRead(TransitionId tipId, CompletableFuture<?> result) {}

  public PreparedReads(WorkflowStore store) {
    this.store = store;
  }

  /** Returns the read for {@code transition}, and starts it with {@code query} if none is valid. */
  public <T> CompletableFuture<T> prepareRead(
      WorkflowEntry entry, Transition transition, Function<WorkflowRows, T> query) {
    WorkflowKey key = entry.getKey();
    return prepareResult(entry, transition, () -> store.readRows(key, query));
  }

  /** Like {@link #prepareRead}, for an {@code operation} of several reads. */
  @SuppressWarnings("unchecked") // A transition and a tip always select the same operation.
  public <T> CompletableFuture<T> prepareResult(
      WorkflowEntry entry, Transition transition, Supplier<CompletableFuture<T>> operation) {
    ReadKey key = new ReadKey(entry, transition);
    TransitionId tipId = entry.getTree().getWinningTipId();
    PreparedRead read = reads.get(key);
    if (read != null
        && TransitionIds.isSame(read.tipId(), tipId)
        && !read.result().isCompletedExceptionally()) {
      return (CompletableFuture<T>) read.result();
    }
    CompletableFuture<T> result = entry.awaitCommit().thenCompose(_ -> operation.get());
    reads.putLast(key, new PreparedRead(tipId, result));
    return result;
  }

  public void removeRead(WorkflowEntry entry, Transition transition) {
    reads.remove(new ReadKey(entry, transition));
  }
}
