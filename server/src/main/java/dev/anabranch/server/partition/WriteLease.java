package dev.anabranch.server.partition;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.partition.history.SerializedTransition;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides whether a partition may write for a namespace, and logs what it writes (R1). Called on
 * the partition's loop.
 *
 * <p>A write takes these steps: {@link #getNextTransitionId}, decide, {@link #appendTransition} in
 * the same loop task, await the commit, {@link #requireLease}, reply or dispatch.
 */
public interface WriteLease {
  /** Returns whether the site has the lease, the partition has activated and no fence stands. */
  boolean isWritable(String namespaceId);

  /** Returns the failover version of new transitions, if {@link #isWritable}. */
  OptionalLong findWritableVersion(String namespaceId);

  /**
   * Completes when {@link #isWritable}. It waits a few seconds through an activation, a fence or an
   * unconfirmed lease, and then fails with {@code UNAVAILABLE}. It fails with {@code
   * NamespaceNotActive} as soon as another site is known to be active.
   */
  CompletableFuture<Void> awaitWritable(String namespaceId);

  /**
   * Returns the ID that the next {@link #appendTransition} must carry, without consuming it. Throws
   * the errors of {@link #awaitWritable} unless {@link #isWritable}.
   */
  TransitionId getNextTransitionId(String namespaceId);

  /** Stages {@code transition} in the origin log. It is shipped once it has committed. */
  void appendTransition(String namespaceId, SerializedTransition transition);

  /**
   * Returns whether clients may read the namespace here. After a restart or the loss of its disks,
   * a partition can lack events that it has shown, until it has caught up.
   */
  boolean isReadable(String namespaceId);

  /** Runs {@code read} if {@link #isReadable}, and otherwise fails with {@code UNAVAILABLE}. */
  default <T> CompletableFuture<T> runRead(
      String namespaceId, Supplier<CompletableFuture<T>> read) {
    return isReadable(namespaceId)
        ? read.get()
        : CompletableFuture.failedFuture(
            new ApiException(
                Code.UNAVAILABLE,
                "This site has restarted, and has not yet caught up from the other sites."
                    + " If they are lost, run `anabranch namespace declare-lost`."));
  }

  /** Returns the garbage-collection watermarks that each new root must carry. */
  GarbageCollectionWatermarks getGcWatermarks();

  /** Throws {@code UNAVAILABLE} unless the site still has the lease for {@code failoverVersion}. */
  void requireLease(String namespaceId, long failoverVersion);

  /** Returns the committed end of each origin log of the namespace. */
  List<Watermark> listCommittedWatermarks(String namespaceId);

  /**
   * Calls {@code listener} with the namespace ID, in a loop task of its own, each time a namespace
   * becomes writable: at the start of the session, at activation, and after a fence or lease lapse.
   */
  void addWritableListener(Consumer<String> listener);
}
