package dev.anabranch.engine.activity;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.common.v1.ActivityType;

/** Selects the activities whose start and outcome must be confirmed at a second site (R9). */
public final class MultiSiteSteps {
  private MultiSiteSteps() {}

  public static boolean isEnabled(NamespaceSettings settings) {
    return coversEveryWrite(settings) || settings.getMultiSiteActivityTypesCount() > 0;
  }

  public static boolean coversEveryWrite(NamespaceSettings settings) {
    return settings.getDurability() == Durability.DURABILITY_MULTI_SITE;
  }

  /** Returns whether {@code scheduledEventId} names a pending multi-site activity. */
  public static boolean isMultiSite(Decision decision, long scheduledEventId) {
    NamespaceSettings settings = decision.getContext().settings();
    PendingActivity activity =
        isEnabled(settings) ? Activities.findActivity(decision.getRun(), scheduledEventId) : null;
    return activity != null && isMultiSite(settings, activity.getAttributes().getActivityType());
  }

  public static boolean isMultiSite(NamespaceSettings settings, ActivityType type) {
    return coversEveryWrite(settings)
        || settings.getMultiSiteActivityTypesList().contains(type.getName());
  }

  /**
   * Returns whether {@code token} names a multi-site activity, or one that has ended and whose type
   * is no longer known. A sender that retries reads {@code NOT_FOUND} as an acknowledgement.
   */
  public static boolean canBeMultiSite(Decision decision, TaskToken token) {
    NamespaceSettings settings = decision.getContext().settings();
    if (!isEnabled(settings)) {
      return false;
    }
    PendingActivity activity =
        token.getActivityId().isEmpty()
            ? Activities.findActivity(decision.getRun(), token.getScheduledEventId())
            : Activities.findActivityById(decision.getRun(), token.getActivityId());
    return activity == null || isMultiSite(settings, activity.getAttributes().getActivityType());
  }
}
