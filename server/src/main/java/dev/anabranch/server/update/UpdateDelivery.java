package dev.anabranch.server.update;

import dev.anabranch.protocol.identifiers.TransitionId;
import java.util.List;

/**
 * The transition in which a chain took an update.
 *
 * @param resetRunIds the later reset runs, newest first. Each can have run the update again without
 *     a new input ID
 */
record UpdateDelivery(TransitionId transitionId, List<String> resetRunIds) {
  UpdateDelivery dropNewestResetRun() {
    return new UpdateDelivery(transitionId, resetRunIds.subList(1, resetRunIds.size()));
  }
}
