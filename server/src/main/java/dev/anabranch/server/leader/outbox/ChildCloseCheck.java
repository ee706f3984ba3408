package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.outbox.CheckResultRequest;
import dev.anabranch.protocol.outbox.CheckResultResponse;
import dev.anabranch.protocol.outbox.CheckResultResponse.Status;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a parent whether the close that has sent a rolled-back result is on the child's winning
 * branch. It only reads, because a write would roll back the child's tail. Confined to the loop of
 * the child's partition.
 *
 * <p>The parent's later inputs wait while the answer is {@code STATUS_AWAITED}. So that answer
 * depends on replication alone, and never on the progress of the child's code.
 */
final class ChildCloseCheck implements GroupLeader {
  /** A tail that has brought no entry for this long is no longer awaited. */
  private static final Duration TAIL_IDLE_TIMEOUT = Duration.ofMinutes(5);

  private final Partition partition;
  private final NamespaceDirectory directory;
  private final NodeClock clock;
  private final Map<String, TailWait> waitsByNamespace = new HashMap<>();

  /** All children of a namespace share one wait, so that their timeouts do not add up. */
  private record TailWait(long entryCount, long startNanos, long lastCheckNanos) {}

  ChildCloseCheck(Partition partition, NamespaceDirectory directory, NodeClock clock) {
    this.partition = partition;
    this.directory = directory;
    this.clock = clock;
  }

  CompletableFuture<CheckResultResponse> checkResult(CheckResultRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    return partition
        .getWriteLease()
        .awaitWritable(key.namespaceId())
        .thenCompose(_ -> partition.readWorkflow(key))
        .thenCompose(child -> readStatus(key, child.state(), request))
        .thenApply(status -> CheckResultResponse.newBuilder().setStatus(status).build());
  }

  @Override
  public void close() {}

  private CompletableFuture<Status> readStatus(
      WorkflowKey key, WorkflowState child, CheckResultRequest request) {
    // It precedes the read of the run, so that a tail that ends between the two is not missed.
    boolean canTailWin = partition.getLagWindows().canTailWin(key.namespaceId(), child.getTipId());
    return partition
        .readRun(key, request.getRunId())
        .thenApply(run -> hasSentResult(run, request))
        .exceptionallyCompose(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              if (error.getCode() != Code.NOT_FOUND) {
                throw error;
              }
              return isChildDeleted(key, child, request);
            })
        .thenApply(
            isPresent -> {
              if (isPresent) {
                return Status.STATUS_PRESENT;
              }
              return canTailWin && tryAwaitTail(key.namespaceId())
                  ? Status.STATUS_AWAITED
                  : Status.STATUS_ABSENT;
            });
  }

  /** A run that was lost with its branch reads as terminated by a rollback. */
  private static boolean hasSentResult(RunState run, CheckResultRequest request) {
    return !Runs.isOpen(run)
        && !RollbackTermination.isRollbackEvent(run.getCloseEvent())
        && isCheckedResult(MessageIds.forChildResult(run), request);
  }

  private static boolean isCheckedResult(String messageId, CheckResultRequest request) {
    return InputIds.forMessage(messageId).equals(request.getInputId());
  }

  /** Returns whether the winning branch has started the child, and has no other result of it. */
  private CompletableFuture<Boolean> isChildDeleted(
      WorkflowKey key, WorkflowState child, CheckResultRequest request) {
    String startId = request.getStartMessageId();
    boolean canHaveOtherResult =
        child.getRun().getOrigin().getParentMessageId().equals(startId)
            || child.getOutboxList().stream()
                .filter(each -> each.hasChildResultEvent())
                .filter(each -> each.getChildMessageId().equals(startId))
                .anyMatch(each -> !isCheckedResult(each.getId(), request));
    return canHaveOtherResult || !child.hasTipId()
        ? completedFuture(false)
        : partition.readRows(
            key, rows -> InputLookup.openTable(rows).hasInput(InputIds.forMessage(startId)));
  }

  /** The wait starts again at each new entry of a tail, and after a period without any check. */
  private boolean tryAwaitTail(String namespaceId) {
    long nowNanos = clock.getMonotonicNanos();
    long timeoutNanos = TAIL_IDLE_TIMEOUT.toNanos();
    long entryCount =
        PendingChildCheck.countEntriesBefore(
            partition.getWriteLease().listCommittedWatermarks(namespaceId),
            LossVersions.getScanVersion(directory.findById(namespaceId)));
    TailWait wait = waitsByNamespace.get(namespaceId);
    long startNanos =
        wait != null
                && wait.entryCount() == entryCount
                && nowNanos - wait.lastCheckNanos() < timeoutNanos
            ? wait.startNanos()
            : nowNanos;
    waitsByNamespace.put(namespaceId, new TailWait(entryCount, startNanos, nowNanos));
    return nowNanos - startNanos < timeoutNanos;
  }
}
