package dev.anabranch.server.api.visibility;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.RunDescriptions;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.ReportedProblems;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.DirtyFlag;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.versioning.UnusedVersionsRequest;
import dev.anabranch.protocol.versioning.UnusedVersionsResponse;
import dev.anabranch.protocol.visibility.AwaitedVersions;
import dev.anabranch.protocol.visibility.RunCounts;
import dev.anabranch.protocol.visibility.RunList;
import dev.anabranch.protocol.visibility.ScanRequest;
import dev.anabranch.server.leader.migration.AttributeBackfill;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.LagWindows;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.context.StateChange.RunChange;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Maintains and queries the index of one partition during a leader session.
 *
 * <p>The rows of a run are a pure function of its state, and change in the commit that changes the
 * state. The index is therefore right after a rollback, a rebuild or a deletion, at every site.
 */
final class PartitionVisibility implements GroupLeader {
  private final LeaderSession session;
  private final WriteLease lease;
  private final LagWindows lagWindows;
  private final Confirmations confirmations;
  private final ScanScheduler scheduler;
  private final Set<ScanTask> tasks = new LinkedHashSet<>();
  private final RunCounters counters;
  private final VersionUsage versionUsage;

  PartitionVisibility(Partition partition, ScanScheduler scheduler) {
    this.session = partition.getSession();
    this.lease = partition.getWriteLease();
    this.lagWindows = partition.getLagWindows();
    this.confirmations = partition.getConfirmations();
    this.scheduler = scheduler;
    this.counters = new RunCounters(session, partition.getPacer());
    this.versionUsage = new VersionUsage(partition);
    partition.addStateListener(this::indexChange);
    new AttributeBackfill(partition, (key, run) -> indexRun(key, run, session)).start();
  }

  CompletableFuture<RunList> listRuns(ScanRequest request) {
    RunList.Builder list = RunList.newBuilder();
    int[] byteCount = {0};
    IndexScan scan =
        new IndexScan(
            request,
            scheduler.getMemoryPermits(),
            run -> {
              byteCount[0] += run.getSerializedSize();
              boolean isFull = byteCount[0] > request.getMaxBytes();
              list.addRuns(
                  isFull && request.getMaxBytes() > 0 ? run.toBuilder().clearInfo().build() : run);
              list.setTruncated(
                  list.getRunsCount() >= request.getLimit() || isFull || run.getIsScanPosition());
              return !list.getTruncated();
            });
    return runScan(scan, request).thenApply(_ -> list.build());
  }

  CompletableFuture<RunCounts> countRuns(ScanRequest request) {
    if (!RunCounters.hasCounters(request.getFilter())) {
      return scanCounts(request);
    }
    return awaitReadable(request)
        .thenCompose(_ -> counters.readCounts(request))
        .thenCompose(
            counts ->
                counts
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> scanCounts(request)));
  }

  private CompletableFuture<RunCounts> scanCounts(ScanRequest request) {
    CountScan count = new CountScan(request, scheduler.getMemoryPermits());
    return runScan(count.getScan(), request).thenApply(_ -> count.getCounts());
  }

  /**
   * Waits for the commit, because the next leader would use the IDs of staged transitions again.
   */
  CompletableFuture<TransitionId> getNextId(ScanRequest request) {
    return lease
        .awaitWritable(request.getNamespaceId())
        .thenApply(_ -> lease.getNextTransitionId(request.getNamespaceId()))
        .thenCompose(id -> session.confirmLeadership().thenApply(_ -> id));
  }

  /** Returns the versions that can have stranded a run that started up to the request's cutoff. */
  CompletableFuture<AwaitedVersions> listAwaitedVersions(ScanRequest request) {
    String namespaceId = request.getNamespaceId();
    long cutoffMillis = request.getOrder().getCutoffMillis();
    return lease
        .awaitWritable(namespaceId)
        .thenApply(
            _ ->
                lagWindows.listAwaitedVersions(namespaceId).stream()
                    .filter(
                        version ->
                            lagWindows
                                    .getWindowStart(namespaceId, version, version + 1)
                                    .getCompleteThroughMillis()
                                <= cutoffMillis)
                    .toList())
        .thenCompose(versions -> confirmActivation(namespaceId, versions))
        .thenCompose(
            response ->
                request.getRequiresCurrentIndex()
                    ? requireCurrentIndex(namespaceId).thenApply(_ -> response)
                    : completedFuture(response));
  }

  /** The activation defines which starts are stranded, so every later site must have it. */
  private CompletableFuture<AwaitedVersions> confirmActivation(
      String namespaceId, List<Long> versions) {
    long version = lease.getNextTransitionId(namespaceId).getFailoverVersion();
    AwaitedVersions response =
        AwaitedVersions.newBuilder().addAllVersions(versions).setFailoverVersion(version).build();
    return versions.isEmpty() || !confirmations.hasConfirmationQuorum(namespaceId)
        ? completedFuture(response)
        : confirmations
            .awaitConfirmed(namespaceId, TransitionIds.createId(version, 1), Confirmations.TIMEOUT)
            .thenApply(_ -> response);
  }

  /** A quarantined workflow does not count, because only an operator ends its rebuild. */
  static boolean hasRebuildingWorkflow(KeyValueReader reader, String namespaceId) {
    KeyBuilder prefix = PartitionTable.RECONCILIATION.startKey().addString(namespaceId);
    boolean[] isFound = {false};
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (_, value) -> {
          DirtyFlag flag = StoredRows.parseRow(DirtyFlag.parser(), value);
          isFound[0] = flag.getRebuilding() && flag.getQuarantineReason().isEmpty();
          return !isFound[0];
        });
    return isFound[0];
  }

  private CompletableFuture<Void> requireCurrentIndex(String namespaceId) {
    return session
        .awaitCommit()
        .thenCompose(_ -> session.readScan(reader -> hasRebuildingWorkflow(reader, namespaceId)))
        .thenAccept(
            isRebuilding -> {
              if (isRebuilding) {
                throw new ApiException(
                    Code.UNAVAILABLE, "A workflow of the namespace is being rebuilt.");
              }
            });
  }

  CompletableFuture<UnusedVersionsResponse> listUnusedVersions(UnusedVersionsRequest request) {
    return versionUsage.listUnusedVersions(request);
  }

  @Override
  public void close() {
    List.copyOf(tasks).forEach(ScanTask::cancel);
  }

  /** The scan sees the changes that are staged by now, and is told of all later ones. */
  private CompletableFuture<Void> runScan(IndexScan scan, ScanRequest request) {
    CompletableFuture<Void> readable = awaitReadable(request);
    ScanTask task = new ScanTask(session, scheduler, scan, request);
    tasks.add(task);
    return task.start(readable).whenComplete((_, _) -> tasks.remove(task));
  }

  private CompletableFuture<Void> awaitReadable(ScanRequest request) {
    return lease.runRead(request.getNamespaceId(), session::confirmLeadership);
  }

  private void indexChange(StateChange change, KeyValueWriter writer) {
    for (RunChange run : change.runChanges()) {
      if (change.cause() == StateChange.Cause.REBUILD || !isUnindexedChange(run)) {
        indexRun(change.key(), run, writer);
      }
    }
  }

  private void indexRun(WorkflowKey key, RunChange run, KeyValueWriter writer) {
    WorkflowExecutionInfo before = summarizeRun(key, run.before());
    WorkflowExecutionInfo after = summarizeRun(key, run.after());
    if (before != null && before.equals(after)) {
      return;
    }
    String namespaceId = key.namespaceId();
    IndexWriter.replaceRows(writer, namespaceId, before, after);
    for (WorkflowExecutionInfo info : Arrays.asList(before, after)) {
      if (info != null) {
        versionUsage.recordChange(namespaceId, info);
      }
      if (info != null && !tasks.isEmpty()) {
        byte[] runKey = IndexLayout.getRunKey(info).toByteArray();
        tasks.forEach(task -> task.recordChange(namespaceId, runKey));
      }
    }
    if (before == null
        || after == null
        || before.getStatus() != after.getStatus()
        || !before.getType().equals(after.getType())
        || !before.getStartTime().equals(after.getStartTime())
        || !IndexLayout.forRun(namespaceId, before)
            .equals(IndexLayout.forRun(namespaceId, after))) {
      updateCount(writer, namespaceId, before, -1);
      updateCount(writer, namespaceId, after, 1);
    }
  }

  /**
   * The path of every step: an open run's row changes only with its memo, search attributes,
   * versioning, worker builds, reported problems, pause and paused activities.
   */
  private static boolean isUnindexedChange(RunChange run) {
    RunState before = run.before();
    RunState after = run.after();
    return before != null
        && after != null
        && Runs.isOpen(before)
        && Runs.isOpen(after)
        && before.getPause().equals(after.getPause())
        && before.getMemo().equals(after.getMemo())
        && before.getVersioning().equals(after.getVersioning())
        && before.getWorkerBuilds().equals(after.getWorkerBuilds())
        && ReportedProblems.listProblems(before).equals(ReportedProblems.listProblems(after))
        && before.getSearchAttributes().equals(after.getSearchAttributes())
        && RunDescriptions.listPauseInfo(before).equals(RunDescriptions.listPauseInfo(after));
  }

  private static @Nullable WorkflowExecutionInfo summarizeRun(
      WorkflowKey key, @Nullable RunState run) {
    if (run == null) {
      return null;
    }
    WorkflowExecutionInfo info = RunDescriptions.buildExecutionInfo(key.workflowId(), run);
    return Runs.isOpen(run)
        ? info.toBuilder()
            .clearHistoryLength()
            .clearHistorySizeBytes()
            .clearStateTransitionCount()
            .build()
        : info;
  }

  private void updateCount(
      KeyValueWriter writer,
      String namespaceId,
      @Nullable WorkflowExecutionInfo run,
      long increment) {
    if (run != null) {
      counters.addRun(writer, IndexLayout.forRun(namespaceId, run), run, increment);
    }
  }
}
