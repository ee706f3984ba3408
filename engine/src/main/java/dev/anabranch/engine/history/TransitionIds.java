package dev.anabranch.engine.history;

import dev.anabranch.protocol.identifiers.TransitionId;
import java.util.Comparator;

/** Creates, orders and prints transition IDs. */
public final class TransitionIds {
  /** The parent of a root transition. It precedes every other ID. */
  public static final TransitionId NONE = TransitionId.getDefaultInstance();

  /** Orders by failover version, then by origin sequence. */
  public static final Comparator<TransitionId> ORDER =
      Comparator.comparingLong(TransitionId::getFailoverVersion)
          .thenComparingLong(TransitionId::getOriginSequence);

  private TransitionIds() {}

  public static TransitionId createId(long failoverVersion, long originSequence) {
    return TransitionId.newBuilder()
        .setFailoverVersion(failoverVersion)
        .setOriginSequence(originSequence)
        .build();
  }

  public static boolean isNone(TransitionId id) {
    return id.getFailoverVersion() == 0;
  }

  public static boolean isSame(TransitionId first, TransitionId second) {
    return first.getFailoverVersion() == second.getFailoverVersion()
        && first.getOriginSequence() == second.getOriginSequence();
  }

  /** Returns whether {@code id} follows {@code other} in {@link #ORDER}. */
  public static boolean isAfter(TransitionId id, TransitionId other) {
    return ORDER.compare(id, other) > 0;
  }

  /** Returns {@code version:sequence}. */
  public static String formatId(TransitionId id) {
    return id.getFailoverVersion() + ":" + id.getOriginSequence();
  }
}
