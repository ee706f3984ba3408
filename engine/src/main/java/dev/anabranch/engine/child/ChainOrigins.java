package dev.anabranch.engine.child;

import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RunStarted;
import io.temporal.api.common.v1.SearchAttributes;

/** Tells who has started the chain of a run. */
public final class ChainOrigins {
  private static final String SCHEDULED_BY_ATTRIBUTE = "TemporalScheduledById";

  private ChainOrigins() {}

  /** Returns the ID of the parent's message, or of the request, that started the chain. */
  public static String getStartId(RunState run) {
    RunStarted origin = run.getOrigin();
    return origin.getParentMessageId().isEmpty()
        ? origin.getRequestId()
        : origin.getParentMessageId();
  }

  /** A continue-as-new command can omit the search attribute that names the schedule. */
  public static boolean isScheduledChain(RunState run) {
    return run.getContinuesScheduledRun() || namesSchedule(run.getSearchAttributes());
  }

  public static boolean namesSchedule(SearchAttributes attributes) {
    return attributes.containsIndexedFields(SCHEDULED_BY_ATTRIBUTE);
  }
}
