package dev.anabranch.server.partition.history;

import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryPageToken;

/**
 * The events of one page, in the order of its scan.
 *
 * @param positionId the transition of the last of {@code events}
 */
public record ScannedEvents(EncodedEvents events, TransitionId positionId) {
  /**
   * Returns the page of {@code token} with these events, after which {@code remainingCount} events
   * follow from {@code nextEventId}.
   */
  public HistoryPage createPage(
      HistoryPageToken token, TransitionId pinnedId, long nextEventId, long remainingCount) {
    long nextCount = Math.min(remainingCount, events.count());
    HistoryPageToken nextToken =
        token.toBuilder()
            .setPinnedId(pinnedId)
            .setPositionId(positionId)
            .setNextEventId(nextEventId)
            .setEstimatedPageBytes((int) (nextCount * events.bytes().size() / events.count()))
            .build();
    return new HistoryPage(events.bytes(), nextToken.toByteString());
  }
}
