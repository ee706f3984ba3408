package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.consensus.StateChunk;
import java.util.concurrent.CompletableFuture;

/**
 * A group's rows and pages at one index. Thread-safe.
 *
 * <p>From its opening until {@link #resumeGroup}, the leader applies and acknowledges nothing. If
 * the snapshots of several groups are all opened before any is resumed, and all resume, then none
 * contains an effect of a write that another lacks.
 */
public interface GroupSnapshot extends AutoCloseable {
  long getAppliedIndex();

  /**
   * Ends the pause. Fails with {@code UNAVAILABLE} if the pause had timed out, or if another node
   * may have led the group since the opening.
   */
  CompletableFuture<Void> resumeGroup();

  /** Reads about a megabyte from {@code startKey} on. The chunks of pages follow those of rows. */
  CompletableFuture<StateChunk> readChunk(ByteString startKey);

  @Override
  void close();
}
