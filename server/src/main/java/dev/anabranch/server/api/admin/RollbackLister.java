package dev.anabranch.server.api.admin;

import com.google.common.collect.Ordering;
import com.google.common.collect.Range;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.admin.RollbackCursor;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.PageTokens;
import dev.anabranch.server.multisite.reconciliation.ReconciliationControl;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Pages through the rollback records of all partitions of the local site. A call fails if a
 * partition does not answer, because operators reconcile payments against a complete list.
 *
 * <p>A page reads only the partitions that had more records on the previous one, so that a long
 * tail in one partition fills it. Only a page that has read all partitions can be the last.
 */
record RollbackLister(Topology topology, ReconciliationControl control, RandomGenerator random) {
  private static final int DEFAULT_PAGE_SIZE = 500;
  private static final int MAX_PAGE_SIZE = 5_000;

  CompletableFuture<ListRollbacksResponse> listRollbacks(
      String namespaceId, ListRollbacksRequest request, CallContext context) {
    RollbackCursor cursor = parseCursor(request);
    List<Integer> allPartitions = listPartitions(namespaceId, request.getWorkflowId());
    List<Integer> partitions =
        cursor.getUnfinishedPartitionsCount() == 0 || allPartitions.size() == 1
            ? allPartitions
            : cursor.getUnfinishedPartitionsList();
    long listingId = cursor.getListingId() == 0 ? random.nextLong() | 1 : cursor.getListingId();
    int pageSize =
        request.getPageSize() > 0
            ? Math.min(request.getPageSize(), MAX_PAGE_SIZE)
            : DEFAULT_PAGE_SIZE;
    var template =
        dev.anabranch.protocol.reconciliation.ListRollbacksRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setWorkflowId(request.getWorkflowId())
            .setListingId(listingId)
            .setSinceMillis(Timestamps.toMillis(request.getSinceTime()))
            .setPageSize(Math.ceilDiv(pageSize, partitions.size()));
    var calls =
        partitions.stream()
            .map(
                partition ->
                    control.listRollbacks(
                        cursor.getSite(),
                        partition,
                        template.setAfterSequence(cursor.getLastSequences(partition)).build(),
                        context.getReplyTime()))
            .toList();
    return Futures.collectAll(calls)
        .thenApply(
            pages -> {
              ListRollbacksResponse.Builder response = ListRollbacksResponse.newBuilder();
              RollbackCursor.Builder nextCursor = cursor.toBuilder().clearUnfinishedPartitions();
              for (int index = 0; index < pages.size(); index++) {
                var page = pages.get(index);
                nextCursor.setLastSequences(partitions.get(index), page.getLastSequence());
                response.addAllRollbacks(page.getRollbacksList());
                if (page.getHasMore()) {
                  nextCursor.addUnfinishedPartitions(partitions.get(index));
                }
              }
              boolean hasMore =
                  nextCursor.getUnfinishedPartitionsCount() > 0
                      || partitions.size() < allPartitions.size();
              nextCursor.setListingId(hasMore ? listingId : 0);
              return response
                  .setHasMore(hasMore)
                  .setCursor(nextCursor.build().toByteString())
                  .build();
            });
  }

  private List<Integer> listPartitions(String namespaceId, String workflowId) {
    int partitionCount = topology.getPartitionCount();
    return workflowId.isEmpty()
        ? IntStream.range(0, partitionCount).boxed().toList()
        : List.of(new WorkflowKey(namespaceId, workflowId).getPartitionIndex(partitionCount));
  }

  private RollbackCursor parseCursor(ListRollbacksRequest request) {
    String localSite = topology.getLocalNode().site();
    if (request.getCursor().isEmpty()) {
      return RollbackCursor.newBuilder()
          .setSite(localSite)
          .addAllLastSequences(Collections.nCopies(topology.getPartitionCount(), 0L))
          .build();
    }
    RollbackCursor cursor = PageTokens.parseToken(RollbackCursor.parser(), request.getCursor());
    if (!cursor.getSite().equals(localSite)
        || cursor.getLastSequencesCount() != topology.getPartitionCount()
        || cursor.getLastSequencesList().stream().anyMatch(sequence -> sequence < 0)
        || !Ordering.natural().isStrictlyOrdered(cursor.getUnfinishedPartitionsList())
        || !Range.closedOpen(0, topology.getPartitionCount())
            .containsAll(cursor.getUnfinishedPartitionsList())) {
      throw PageTokens.createTokenError();
    }
    return cursor;
  }
}
