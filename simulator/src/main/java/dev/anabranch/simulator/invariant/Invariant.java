package dev.anabranch.simulator.invariant;

import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.StoredTransition;

/** A property of every execution. A method reports a violation with a {@link VerifyException}. */
interface Invariant {
  /** Receives every attempt of a client or worker when it ends. */
  default void observeCall(CallRecord call) {}

  /** Receives every transition once, when its origin site has committed it. */
  default void observeTransition(StoredTransition transition) {}

  /** Receives every row that a replica applies, after the transitions of the same batch. */
  default void observeRow(String site, byte[] key, byte[] value) {}

  /** Runs when all faults have been healed and replication has drained. */
  default void checkFinalState(FinalState state) {}
}
