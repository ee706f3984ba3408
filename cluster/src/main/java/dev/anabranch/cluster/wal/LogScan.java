package dev.anabranch.cluster.wal;

import org.jspecify.annotations.Nullable;

/**
 * The intact prefix of a log.
 *
 * @param endPosition the position after the last intact record. Its offset is 0 if the segment has
 *     to be created.
 * @param corruption why synced records before {@code firstSegment} or after {@code endPosition} are
 *     lost; null if the log is complete or has only a torn tail
 */
public record LogScan(int firstSegment, long endPosition, @Nullable String corruption) {}
