package dev.anabranch.cluster.wal;

import java.io.IOException;

/** Reports that bytes of the log that were synced no longer match their checksum. */
public final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptLogException(long position) {
    super(
        "checksum mismatch in %s at offset %d"
            .formatted(
                SegmentFormat.getPath(LogPosition.getSegment(position)),
                LogPosition.getOffset(position)));
  }
}
