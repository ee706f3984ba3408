package dev.anabranch.engine.signal;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.transition.CallReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.VersionClaimed;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a signal that was refused while an earlier attempt could be stranded. That attempt is
 * then late. A later attempt is decided anew, so a refusal does not bar its request ID.
 */
public final class RefusedSignals {
  private static final String CALL_ID_PREFIX = "refused/";

  private RefusedSignals() {}

  /** Returns the ID under which the input index has the refusals of the signal {@code inputId}. */
  public static String getRefusalId(String inputId) {
    return InputIds.forCall(CALL_ID_PREFIX + inputId);
  }

  /**
   * Stores one refusal of the signal {@code inputId} for each failover version.
   *
   * @param lastRefusal the branch's last occurrence of {@link #getRefusalId}
   */
  public static void recordRefusal(
      Decision decision, String inputId, @Nullable InputOccurrence lastRefusal) {
    if (lastRefusal == null
        || lastRefusal.getTransitionId().getFailoverVersion() != decision.getFailoverVersion()) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setVersionClaimed(VersionClaimed.getDefaultInstance())
              .setCall(CallReceipt.newBuilder().setCallId(CALL_ID_PREFIX + inputId)));
    }
  }

  /** Returns whether {@code lastRefusal} followed the attempt that {@code originId} accepted. */
  public static boolean isRefusedAfter(
      @Nullable InputOccurrence lastRefusal, TransitionId originId) {
    return lastRefusal != null && TransitionIds.isAfter(lastRefusal.getTransitionId(), originId);
  }
}
