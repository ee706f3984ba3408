package dev.anabranch.engine.state;

import dev.anabranch.protocol.partition.InputOccurrence;
import org.jspecify.annotations.Nullable;

/** The inputs of one branch. */
@FunctionalInterface
public interface InputIndex {
  /** Returns the last record of {@code inputId} on the branch, if it has one. */
  @Nullable InputOccurrence findInput(String inputId);

  default boolean hasInput(String inputId) {
    return findInput(inputId) != null;
  }
}
