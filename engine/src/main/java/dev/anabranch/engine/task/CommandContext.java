package dev.anabranch.engine.task;

import dev.anabranch.engine.state.Decision;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;

/**
 * What the handler of one command works with.
 *
 * @param completedEventId the Completed event of the task that issued the command
 * @param identity the worker's identity
 */
public record CommandContext(
    Decision decision, Command command, long completedEventId, String identity) {

  /** Returns an event that carries the command's user metadata. */
  public HistoryEvent.Builder createEvent(EventType type) {
    HistoryEvent.Builder event = decision.createEvent(type);
    if (command.hasUserMetadata()) {
      event.setUserMetadata(command.getUserMetadata());
    }
    return event.addAllEventGroupMarkers(command.getEventGroupMarkersList());
  }
}
