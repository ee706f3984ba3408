package dev.anabranch.server.api.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.archive.ArchivePageToken;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.visibility.ArchiveQuery;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.archive.BatchIndex;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.namespace.attribute.RunField;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.ListArchivedWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListArchivedWorkflowExecutionsResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code ListArchivedWorkflowExecutions}, in the order of partitions, batches and offsets.
 * Thread-safe.
 */
final class ArchiveLister {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1000;
  private static final int PARALLEL_PARTITION_COUNT = 16;
  private static final int MAX_PARTITION_PAGE_BYTES = 256 << 10;

  private final NodeRuntime runtime;
  private final Topology topology;
  private final ArchiveReader reader;
  private final Archives archives;

  private record Match(ArchivePageToken position, WorkflowExecutionInfo info) {}

  /** {@code nextPosition} is null if the partition has no further match. */
  private record PartitionPage(List<Match> matches, @Nullable ArchivePageToken nextPosition) {}

  ArchiveLister(NodeRuntime runtime, Topology topology, ArchiveReader reader, Archives archives) {
    this.runtime = runtime;
    this.topology = topology;
    this.reader = reader;
    this.archives = archives;
  }

  CompletableFuture<ListArchivedWorkflowExecutionsResponse> listRuns(
      ListArchivedWorkflowExecutionsRequest request, CallContext context) {
    NamespaceRecord namespace = reader.resolveNamespace(request.getNamespace());
    ArchivePageToken start = parseToken(request.getNextPageToken());
    int pageSize =
        request.getPageSize() <= 0
            ? DEFAULT_PAGE_SIZE
            : Math.min(request.getPageSize(), MAX_PAGE_SIZE);
    long endNanos = runtime.getClock().getMonotonicNanos() + context.getReplyTime().toNanos() / 2;
    return reader.limitTime(
        context,
        supplyAsync(
                () -> ArchiveQuery.parseQuery(namespace, request.getQuery()),
                runtime.getScanExecutor())
            .thenCompose(
                query -> new Listing(namespace, query, pageSize, endNanos).readPage(start)));
  }

  private ArchivePageToken parseToken(ByteString bytes) {
    try {
      ArchivePageToken token = ArchivePageToken.parseFrom(bytes);
      if (token.getBatchNumber() >= 0
          && token.getPartitionIndex() >= 0
          && token.getPartitionIndex() < topology.getPartitionCount()) {
        return token;
      }
    } catch (InvalidProtocolBufferException _) {
      // The error below describes it.
    }
    throw Errors.createInvalidArgument("Invalid NextPageToken.");
  }

  /** One call. After {@code endNanos} it returns a short page, which can be empty. */
  private final class Listing {
    private final NamespaceRecord namespace;
    private final ArchiveQuery query;
    private final int pageSize;
    private final long endNanos;
    private final List<Match> matches = new ArrayList<>();

    Listing(NamespaceRecord namespace, ArchiveQuery query, int pageSize, long endNanos) {
      this.namespace = namespace;
      this.query = query;
      this.pageSize = pageSize;
      this.endNanos = endNanos;
    }

    CompletableFuture<ListArchivedWorkflowExecutionsResponse> readPage(ArchivePageToken start) {
      String workflowId = query.findRequiredValue(RunField.WORKFLOW_ID);
      if (workflowId.isEmpty()) {
        return scanPartitions(start);
      }
      PartitionArchive archive = reader.getArchive(namespace, workflowId);
      return reader
          .findCandidates(archive, workflowId, query.findRequiredValue(RunField.RUN_ID))
          .thenCompose(
              candidates -> {
                NavigableSet<Long> numbers = new TreeSet<>(candidates.batchNumbers());
                return archive.runTask((log, _) -> readBatches(log, start, numbers::ceiling));
              })
          .thenApply(page -> buildResponse(addMatches(page)));
    }

    private CompletableFuture<ListArchivedWorkflowExecutionsResponse> scanPartitions(
        ArchivePageToken start) {
      int endIndex =
          Math.min(
              topology.getPartitionCount(), start.getPartitionIndex() + PARALLEL_PARTITION_COUNT);
      List<CompletableFuture<PartitionPage>> scans = new ArrayList<>(List.of(scanPartition(start)));
      for (int index = start.getPartitionIndex() + 1; index < endIndex; index++) {
        scans.add(scanPartition(createStart(index)));
      }
      return Futures.collectAll(scans)
          .thenCompose(
              pages -> {
                for (PartitionPage page : pages) {
                  ArchivePageToken nextPosition = addMatches(page);
                  if (nextPosition != null) {
                    return completedFuture(buildResponse(nextPosition));
                  }
                }
                if (endIndex == topology.getPartitionCount()) {
                  return completedFuture(buildResponse(null));
                }
                return isLate()
                    ? completedFuture(buildResponse(createStart(endIndex)))
                    : scanPartitions(createStart(endIndex));
              });
    }

    private CompletableFuture<PartitionPage> scanPartition(ArchivePageToken start) {
      PartitionArchive archive = archives.getArchive(namespace, start.getPartitionIndex());
      return reader
          .fetchKnownCount(archive)
          .thenCompose(
              knownCount ->
                  archive.runTask(
                      (log, index) ->
                          scanBatches(log, index, start, index.countBatches(knownCount))));
    }

    private PartitionPage scanBatches(
        BatchLog log, BatchIndex index, ArchivePageToken start, long endNumber) {
      Range<Long> closeMillis = query.getCloseMillis();
      return readBatches(
          log,
          start,
          number -> {
            long nextNumber = index.skipBatches(number, endNumber, closeMillis);
            return nextNumber < endNumber ? nextNumber : null;
          });
    }

    /** {@code selector} returns the first batch from a number on that can have a match, or null. */
    private PartitionPage readBatches(
        BatchLog log, ArchivePageToken start, LongFunction<@Nullable Long> selector) {
      List<Match> found = new ArrayList<>();
      long byteCount = 0;
      Long number = selector.apply(start.getBatchNumber());
      while (number != null) {
        for (Manifest.Run run : log.readBatch(number).manifest().runs()) {
          WorkflowExecutionInfo info = run.buildExecutionInfo();
          if ((number > start.getBatchNumber() || run.offset() >= start.getOffset())
              && query.matchesRun(info)) {
            var position = start.toBuilder().setBatchNumber(number).setOffset(run.offset());
            if (found.size() == pageSize || byteCount > MAX_PARTITION_PAGE_BYTES) {
              return new PartitionPage(found, position.build());
            }
            found.add(new Match(position.build(), info));
            byteCount += info.getSerializedSize();
          }
        }
        number = selector.apply(number + 1);
        if (number != null && isLate()) {
          return new PartitionPage(
              found, start.toBuilder().setBatchNumber(number).clearOffset().build());
        }
      }
      return new PartitionPage(found, null);
    }

    /** Returns the position of the next page, or null if the partition has ended in this one. */
    private @Nullable ArchivePageToken addMatches(PartitionPage page) {
      for (Match match : page.matches()) {
        if (matches.size() == pageSize) {
          return match.position();
        }
        matches.add(match);
      }
      return page.nextPosition();
    }

    private ListArchivedWorkflowExecutionsResponse buildResponse(
        @Nullable ArchivePageToken nextPosition) {
      return ListArchivedWorkflowExecutionsResponse.newBuilder()
          .addAllExecutions(matches.stream().map(Match::info).distinct().toList())
          .setNextPageToken(nextPosition == null ? ByteString.EMPTY : nextPosition.toByteString())
          .build();
    }

    private boolean isLate() {
      return runtime.getClock().getMonotonicNanos() - endNanos > 0;
    }
  }

  private static ArchivePageToken createStart(int partitionIndex) {
    return ArchivePageToken.newBuilder().setPartitionIndex(partitionIndex).build();
  }
}
