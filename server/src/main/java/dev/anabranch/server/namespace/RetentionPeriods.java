package dev.anabranch.server.namespace;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.namespace.PreviousRetention;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import java.time.Duration;

/** Delays the effect of a shorter retention by a grace period, in which it can be corrected. */
public final class RetentionPeriods {
  private RetentionPeriods() {}

  /** Returns the retention by which data is deleted at {@code nowMillis}. */
  public static long getEffectiveMillis(NamespaceSettings settings, long nowMillis) {
    PreviousRetention previous = settings.getPreviousRetention();
    boolean isInGracePeriod =
        settings.hasPreviousRetention() && nowMillis < Timestamps.toMillis(previous.getEndTime());
    return Durations.toMillis(isInGracePeriod ? previous.getRetention() : settings.getRetention());
  }

  /** Refuses a shorter retention while a site of an earlier release would delete at once. */
  public static void requireGracePeriodSupport(
      NamespaceSettings settings, SettingsUpdate update, int formatVersion) {
    if (formatVersion < FormatVersions.VERSION_4
        && update.hasRetention()
        && update.getRetention().getSeconds() < settings.getRetention().getSeconds()) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "A shorter retention needs format version 4, and the deployment has version %d. Upgrade every site first."
              .formatted(formatVersion));
    }
  }

  /** Returns {@code updated} with the grace period that its change from {@code current} needs. */
  static NamespaceSettings updateGracePeriod(
      NamespaceSettings current, NamespaceSettings updated, long nowMillis, Duration gracePeriod) {
    long currentMillis = Durations.toMillis(current.getRetention());
    long updatedMillis = Durations.toMillis(updated.getRetention());
    long effectiveMillis = getEffectiveMillis(current, nowMillis);
    if (updatedMillis >= effectiveMillis) {
      return updated.toBuilder().clearPreviousRetention().build();
    }
    if (updatedMillis >= currentMillis) {
      return updated;
    }
    var previous =
        PreviousRetention.newBuilder()
            .setRetention(Durations.fromMillis(effectiveMillis))
            .setEndTime(Timestamps.fromMillis(nowMillis + gracePeriod.toMillis()));
    return updated.toBuilder().setPreviousRetention(previous).build();
  }

  /**
   * Returns the restored {@code settings} with the rest of the grace period that they had at {@code
   * backupMillis}. The backup can lack the correction of its retention.
   */
  public static NamespaceSettings resumeGracePeriod(
      NamespaceSettings settings, long backupMillis, long nowMillis) {
    long remainingMillis =
        Timestamps.toMillis(settings.getPreviousRetention().getEndTime()) - backupMillis;
    NamespaceSettings.Builder resumed = settings.toBuilder();
    if (remainingMillis > 0 && nowMillis > backupMillis) {
      resumed
          .getPreviousRetentionBuilder()
          .setEndTime(Timestamps.fromMillis(nowMillis + remainingMillis));
    }
    return resumed.build();
  }
}
