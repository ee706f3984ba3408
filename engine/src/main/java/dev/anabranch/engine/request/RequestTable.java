package dev.anabranch.engine.request;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.partition.InputOccurrence;
import org.jspecify.annotations.Nullable;

/**
 * The requests that one branch of a workflow ID has stored, under the keys of {@link InputIds}.
 * {@code RequestRows} derives the entries.
 */
@FunctionalInterface
public interface RequestTable {
  /** Returns the last record of {@code inputId} on the branch, if it has one. */
  @Nullable InputOccurrence findInput(String inputId);

  default boolean hasInput(String inputId) {
    return findInput(inputId) != null;
  }
}
