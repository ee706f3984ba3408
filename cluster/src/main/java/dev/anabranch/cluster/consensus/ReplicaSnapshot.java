package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.consensus.StateChunk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The {@link GroupSnapshot} of a leading replica. */
final class ReplicaSnapshot implements GroupSnapshot {
  private static final Duration MAX_PAUSE = Duration.ofSeconds(1);

  private final Replica replica;
  private final LeaderSession session;
  private final KeyValueStore.Snapshot snapshot;
  private final long appliedIndex;
  private boolean isPaused = true;

  /** Call it on the replica's loop. */
  ReplicaSnapshot(Replica replica, KeyValueStore store) {
    this.replica = replica;
    session = replica.getSessions().getOpenSession();
    snapshot = store.openSnapshot();
    appliedIndex = replica.getAppliedEntry().getIndex();
    replica.getApplier().pauseApply();
    replica.getLoop().schedule(MAX_PAUSE, this::endPause);
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public CompletableFuture<Void> resumeGroup() {
    return Futures.callOnLoop(replica.getLoop(), this::confirmPause);
  }

  @Override
  public CompletableFuture<StateChunk> readChunk(ByteString startKey) {
    return replica.runQuery(
        rows -> rows.readChunk(snapshot, startKey, TransferPacer.MAX_CHUNK_BYTES));
  }

  @Override
  public void close() {
    replica.getLoop().execute(this::endPause);
    snapshot.close();
  }

  private CompletableFuture<Void> confirmPause() {
    if (!isPaused) {
      throw new ApiException(
          Code.UNAVAILABLE, replica.getGroupId() + " has resumed after " + MAX_PAUSE);
    }
    endPause();
    return session.confirmLeadership();
  }

  private void endPause() {
    if (isPaused) {
      isPaused = false;
      replica.getApplier().resumeApply();
    }
  }
}
