package dev.anabranch.server.partition.store;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.Transition;
import java.util.Arrays;

/** A serialized transition with its ID. It is a part of {@code bytes}, which must not change. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and a copy would cost more than a scan.
public record TransitionRow(
    long failoverVersion, long originSequence, byte[] bytes, int offset, int length) {

  public TransitionId getId() {
    return TransitionIds.createId(failoverVersion, originSequence);
  }

  /** Returns a positive number if this transition's ID is greater than {@code id}. */
  public int compareId(TransitionId id) {
    return compareId(id.getFailoverVersion(), id.getOriginSequence());
  }

  int compareId(long otherVersion, long otherSequence) {
    return failoverVersion != otherVersion
        ? Long.compare(failoverVersion, otherVersion)
        : Long.compare(originSequence, otherSequence);
  }

  /** The caller must not modify the result. */
  public byte[] toByteArray() {
    return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
  }

  public Transition parseTransition() {
    return StoredRows.parseRow(Transition.parser(), toByteArray());
  }
}
