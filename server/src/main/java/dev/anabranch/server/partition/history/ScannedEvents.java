package dev.anabranch.server.partition.history;

import dev.anabranch.protocol.identifiers.TransitionId;

/**
 * The events of one page, in the order of its scan.
 *
 * @param positionId the transition of the last of {@code events}
 */
public record ScannedEvents(EncodedEvents events, TransitionId positionId) {}
