package dev.anabranch.server.partition;

import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.server.partition.context.PartitionContext;

/**
 * Bounds the memory of a workflow's salvageable steps. Beyond {@link #MAX_KEPT_BYTES}, a step only
 * refers to the transition that has its result.
 */
public record OmittedResults(boolean isEnabled) {
  public static final int MAX_KEPT_BYTES = 8 << 20;

  public static OmittedResults forDeployment(PartitionContext context) {
    return new OmittedResults(
        context.getDirectory().getFormatVersion() >= FormatVersions.VERSION_5);
  }

  /** Returns {@code step} as it is kept beside {@code keptBytes} of other steps. */
  public CompletedStep limitStep(CompletedStep step, long keptBytes) {
    if (!isEnabled || keptBytes < MAX_KEPT_BYTES || !step.getCompletion().hasResult()) {
      return step;
    }
    CompletedStep.Builder reference = step.toBuilder().setResultOmitted(true);
    reference.getCompletionBuilder().clearResult();
    return reference.build();
  }
}
