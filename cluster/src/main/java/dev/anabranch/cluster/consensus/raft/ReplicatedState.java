package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;

/** What the protocol knows of the state machine that its entries are applied to. */
public interface ReplicatedState {
  AppliedState getApplied();

  /** Returns false from {@link #startTransfer} until the copied state is durable. */
  boolean isComplete();

  /** Returns the newest entry whose effects the state contains in part. It is committed. */
  EntryId getNewestEntry();

  /**
   * Returns the last entry that this replica can have acknowledged before its state became
   * incomplete, if it has kept its log. Otherwise returns the default instance.
   */
  EntryId getRetainedEntry();

  /** Discards the state and the log, continues the log after {@code base}, and copies the state. */
  void startTransfer(AppliedState base);
}
