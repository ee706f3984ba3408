package dev.anabranch.server.partition;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;

/** Why the transitions of a branch cannot be folded into a state. */
public sealed interface FoldFailure {
  /** Returns the text that users see as the reason of a quarantine. */
  String formatReason();

  /** No reachable site has the purged history that the branch continues. A retry can succeed. */
  record MissingHistory() implements FoldFailure {
    @Override
    public String formatReason() {
      return "its winning branch continues deleted history, which another site has yet to send";
    }
  }

  /** The branch has a gap after {@code parentId}. */
  record MissingTransition(TransitionId parentId) implements FoldFailure {
    @Override
    public String formatReason() {
      return "the transition after " + TransitionIds.formatId(parentId) + " is not stored";
    }
  }

  /** The applier has rejected the transition {@code id}. */
  record InvalidTransition(TransitionId id, RuntimeException cause) implements FoldFailure {
    @Override
    public String formatReason() {
      return "transition " + TransitionIds.formatId(id) + " cannot be applied: " + cause;
    }
  }

  /** An earlier change of the workflow has failed on this node; see {@link WorkflowFailures}. */
  record FailedChange(String reason) implements FoldFailure {
    @Override
    public String formatReason() {
      return reason;
    }
  }

  /** A read of the workflow's rows has failed with {@code message}. */
  record UnreadableRows(String message) implements FoldFailure {
    @Override
    public String formatReason() {
      return "its rows cannot be read: " + message;
    }
  }
}
