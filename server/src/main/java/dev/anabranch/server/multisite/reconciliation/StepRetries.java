package dev.anabranch.server.multisite.reconciliation;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.activity.ActivityTimeouts;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.reconciliation.RetryStepsRequest;
import dev.anabranch.protocol.reconciliation.RetryStepsResponse;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.NamespaceScan;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.cache.UnsealedSlots;
import dev.anabranch.server.partition.cache.WorkflowLoader;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Retries, ahead of their timeouts, the activity attempts that started at a site which has died. No
 * index lists them, because that would cost a write per step, so a request scans one page of the
 * namespace's workflows, paced and without filling the cache.
 */
final class StepRetries {
  private static final int PAGE_SIZE = 256;
  private static final int PAGE_COST = 4 * PAGE_SIZE;

  private final WorkflowStore store;
  private final RetryStepsRequest request;
  private final List<WorkflowKey> matchingKeys = new ArrayList<>();
  private long matchingStepCount;

  StepRetries(WorkflowStore store, RetryStepsRequest request) {
    this.store = store;
    this.request = request;
  }

  CompletableFuture<RetryStepsResponse> retryPage() {
    return store
        .getWriteLease()
        .awaitWritable(request.getNamespaceId())
        .thenCompose(_ -> store.getPacer().acquirePermit(PAGE_COST))
        .thenCompose(_ -> store.runReport(() -> store.getSession().read(this::findSteps)))
        .thenCompose(
            nextPageToken ->
                retrySteps()
                    .thenApply(
                        stepCount ->
                            RetryStepsResponse.newBuilder()
                                .setStepCount(stepCount)
                                .setNextPageToken(nextPageToken)
                                .build()));
  }

  private ByteString findSteps(GroupReader reader) {
    matchingKeys.clear();
    matchingStepCount = 0;
    Set<WorkflowKey> unsealedKeys = UnsealedSlots.readSlots(reader).keySet();
    return new NamespaceScan(reader, PartitionTable.WORKFLOW_HEAD, request.getNamespaceId())
        .scanPage(
            request.getPageToken(),
            PAGE_SIZE,
            (key, value) -> {
              if (!StoredRows.parseRow(WorkflowHead.parser(), value)
                  .getQuarantineReason()
                  .isEmpty()) {
                return;
              }
              WorkflowState state =
                  WorkflowLoader.loadState(
                      new WorkflowRows(reader, key), unsealedKeys.contains(key));
              long stepCount =
                  state.getRun().getActivitiesList().stream().filter(this::isSelected).count();
              if (stepCount > 0 && !state.getRun().hasCloseEvent()) {
                matchingKeys.add(key);
                matchingStepCount += stepCount;
              }
            });
  }

  private CompletableFuture<Long> retrySteps() {
    if (request.getDryRun()) {
      return CompletableFuture.completedFuture(matchingStepCount);
    }
    CompletableFuture<Long> total = CompletableFuture.completedFuture(0L);
    for (WorkflowKey key : matchingKeys) {
      CompletableFuture<Integer> retried =
          store.updateWorkflow(
              key,
              update -> {
                update.salvageWaitingSteps();
                return update.getDecision().hasOpenRun()
                    ? ActivityTimeouts.retryAttemptsOfEarlierVersions(
                        update.getDecision(), this::isSelected)
                    : 0;
              });
      total = total.thenCombine(retried, (sum, count) -> sum + count);
    }
    return total;
  }

  private boolean isSelected(PendingActivity activity) {
    String type = activity.getAttributes().getActivityType().getName();
    return request
            .getFailoverVersionsList()
            .contains(activity.getStartTransitionId().getFailoverVersion())
        && (request.getActivityType().isEmpty() || request.getActivityType().equals(type));
  }
}
