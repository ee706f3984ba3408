package dev.anabranch.engine.update;

import dev.anabranch.protocol.identifiers.TransitionId;
import java.util.List;

/**
 * The entry of an update that a chain has taken.
 *
 * @param originRunId the origin run in the entry's key
 * @param resetRunIds the reset runs that can have received the update since, newest first
 */
public record UpdateDelivery(
    String originRunId, TransitionId transitionId, List<String> resetRunIds) {
  public UpdateDelivery dropNewestResetRun() {
    return new UpdateDelivery(
        originRunId, transitionId, resetRunIds.subList(1, resetRunIds.size()));
  }
}
