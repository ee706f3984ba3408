package dev.anabranch.server.job;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.store.WorkflowKey;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Commits what a job is about to do to other workflows.
 *
 * <p>A job and its targets are in different partitions, which replicate independently. A job
 * therefore takes the steps of a workflow's outbox: it confirms the intent here, acts through
 * {@link ServerCalls}, which confirms the effect, and then records the reply. A site that takes
 * over has the effect, or the intent to repeat, and a losing branch has done nothing.
 */
public final class JobIntents {
  private JobIntents() {}

  /**
   * Completes once the job's branch, with the records of {@code handler}, is confirmed (R9). Stores
   * nothing while no standby is current.
   */
  public static <R> CompletableFuture<R> commitIntent(
      Partition partition, WorkflowKey key, Function<Decision, R> handler) {
    Confirmations confirmations = partition.getConfirmations();
    String namespaceId = key.namespaceId();
    return partition.updateWorkflow(
        key,
        update -> {
          if (confirmations.hasConfirmationQuorum(namespaceId)
              || confirmations.hasMultiSiteSteps(namespaceId)) {
            if (!confirmations.canConfirmWrites(namespaceId)) {
              throw new ApiException(
                  Code.UNAVAILABLE, "No second site can confirm a step of the job.");
            }
            update.getConfirmationWait().requireConfirmation();
          }
          R result = handler.apply(update.getDecision());
          update.getDecision().claimVersion();
          return result;
        });
  }
}
