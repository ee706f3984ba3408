package dev.anabranch.server.partition;

import java.util.function.Supplier;

/** The result of {@link Partition#holdUpdates}. Only its first release has an effect. */
public interface UpdateHold {
  /** Delays nothing. */
  UpdateHold NONE = Supplier::get;

  /** Runs {@code firstUpdate}, and then submits the delayed updates in their order. */
  <T> T releaseUpdatesAfter(Supplier<T> firstUpdate);

  default void releaseUpdates() {
    releaseUpdatesAfter(() -> true);
  }
}
