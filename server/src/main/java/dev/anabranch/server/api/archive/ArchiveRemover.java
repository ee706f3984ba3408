package dev.anabranch.server.api.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.RemoveArchivedRunsRequest;
import dev.anabranch.protocol.admin.RemoveArchivedRunsResponse;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.NamespaceAuthority;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Erases runs from the archive. Thread-safe.
 *
 * <p>The runs must have left the site's store, or they could be archived again. An upload can still
 * hold one. The removal therefore takes the next batch number itself, after which that upload
 * fails, and its leader reads the store again.
 */
final class ArchiveRemover {
  private static final int MAX_ATTEMPT_COUNT = 20;

  private final ArchiveReader reader;
  private final ServerCalls calls;
  private final NamespaceAuthority authority;

  ArchiveRemover(ArchiveReader reader, ServerCalls calls, NamespaceAuthority authority) {
    this.reader = reader;
    this.calls = calls;
    this.authority = authority;
  }

  CompletableFuture<RemoveArchivedRunsResponse> removeRuns(
      RemoveArchivedRunsRequest request, CallContext context) {
    NamespaceRecord namespace = reader.resolveNamespace(request.getNamespace());
    if (request.getWorkflowId().isEmpty()) {
      throw Errors.createInvalidArgument("WorkflowId is not set on request.");
    }
    if (!(authority.getAuthority(namespace.getId()) instanceof Authority.Active)) {
      throw Errors.createFailedPrecondition(
          "This site is not active for namespace %s. Call site %s.",
          namespace.getName(), namespace.getActiveSite());
    }
    Removal removal = new Removal(reader.getArchive(namespace, request.getWorkflowId()), request);
    return reader.limitTime(
        context,
        removal
            .requireDeletion(request.getRunId())
            .thenCompose(_ -> removal.announceRemoval(MAX_ATTEMPT_COUNT))
            .thenCompose(_ -> removal.eraseRuns()));
  }

  /** One call. Its steps run one at a time. */
  private final class Removal {
    private final PartitionArchive archive;
    private final RemoveArchivedRunsRequest request;
    private final Map<Long, Set<String>> runIdsByBatchNumber = new TreeMap<>();
    private final Set<String> runIds = new LinkedHashSet<>();

    Removal(PartitionArchive archive, RemoveArchivedRunsRequest request) {
      this.archive = archive;
      this.request = request;
    }

    /** A later attempt reads only the batches that have been added since. */
    CompletableFuture<Void> announceRemoval(int attemptCount) {
      if (attemptCount == 0) {
        throw new ApiException(Code.UNAVAILABLE, "The archive has grown during every attempt.");
      }
      return reader
          .findCandidates(archive, request.getWorkflowId(), request.getRunId())
          .thenCompose(
              candidates ->
                  archive
                      .runTask((log, _) -> findNewRunIds(log, candidates.batchNumbers()))
                      .thenCompose(this::requireDeletions)
                      .thenCompose(
                          _ ->
                              archive.runTask(
                                  (log, _) ->
                                      log.announceRemoval(candidates.batchCount(), runIds))))
          .thenCompose(
              isAnnounced ->
                  isAnnounced ? completedFuture(null) : announceRemoval(attemptCount - 1));
    }

    CompletableFuture<RemoveArchivedRunsResponse> eraseRuns() {
      return archive.runTask(
          (log, _) -> {
            runIdsByBatchNumber.values().removeIf(Set::isEmpty);
            runIdsByBatchNumber.forEach(log::removeRuns);
            return RemoveArchivedRunsResponse.newBuilder().addAllRunIds(runIds).build();
          });
    }

    /** An empty {@code runId} names the current run. */
    CompletableFuture<Void> requireDeletion(String runId) {
      return calls
          .describeRun(request.getNamespace(), Runs.toExecution(request.getWorkflowId(), runId))
          .handle(
              (description, failure) -> {
                if (failure == null) {
                  throw Errors.createFailedPrecondition(
                      "The site still stores run %s of workflow ID \"%s\". Delete it first, with `temporal workflow delete`.",
                      description.getWorkflowExecutionInfo().getExecution().getRunId(),
                      request.getWorkflowId());
                }
                ApiException error = Futures.requireApiException(failure);
                if (error.getCode() != Code.NOT_FOUND) {
                  throw error;
                }
                return null;
              });
    }

    private CompletableFuture<Void> requireDeletions(List<String> newRunIds) {
      CompletableFuture<Void> checks = completedFuture(null);
      for (String runId : newRunIds) {
        checks = checks.thenCompose(_ -> requireDeletion(runId));
      }
      return checks;
    }

    private List<String> findNewRunIds(BatchLog log, List<Long> batchNumbers) {
      List<String> newRunIds = new ArrayList<>();
      for (long number : batchNumbers) {
        runIdsByBatchNumber
            .computeIfAbsent(number, _ -> selectRunIds(log.readBatch(number).manifest()))
            .stream()
            .filter(runId -> !runIds.contains(runId))
            .forEach(newRunIds::add);
        runIds.addAll(newRunIds);
      }
      return newRunIds;
    }

    private Set<String> selectRunIds(Manifest manifest) {
      Set<String> selected = new LinkedHashSet<>();
      manifest.runs().stream()
          .filter(run -> run.workflowId().equals(request.getWorkflowId()))
          .forEach(run -> selected.add(run.runId()));
      manifest.supersessions().stream()
          .filter(entry -> entry.workflowId().equals(request.getWorkflowId()))
          .forEach(entry -> selected.add(entry.newRunId()));
      if (!request.getRunId().isEmpty()) {
        selected.retainAll(Set.of(request.getRunId()));
      }
      return selected;
    }
  }
}
