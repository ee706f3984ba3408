package dev.anabranch.server.archive;

import java.util.List;

/**
 * The parts of a run's item, each of which can be read and verified by itself.
 *
 * @param history the events in order, from event 1
 */
public record ArchivedRun(List<Segment> history, Segment description) {
  /**
   * Consecutive fields of a message. {@code offset} counts from the start of the item, and {@code
   * firstEventId} is 0 for the description.
   */
  public record Segment(long firstEventId, long offset, int length, int checksum) {}

  /** Returns the segment of the event {@code eventId}, or the nearest one. */
  public Segment findSegment(long eventId) {
    return history.reversed().stream()
        .filter(segment -> segment.firstEventId() <= eventId)
        .findFirst()
        .orElse(history.getFirst());
  }
}
