package dev.anabranch.server.api.visibility;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.visibility.ListPageToken;
import dev.anabranch.protocol.visibility.ListedRun;
import dev.anabranch.protocol.visibility.RunCounts;
import dev.anabranch.protocol.visibility.RunList;
import dev.anabranch.protocol.visibility.ScanRequest;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.PageTokens;
import dev.anabranch.server.leader.PartitionHost;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs a query on every partition of the local site and merges the answers. It fails if a partition
 * does not answer, and never returns a partial result. Thread-safe.
 */
final class VisibilityClient {
  private static final PeerMethod<ScanRequest, RunList> LIST =
      new PeerMethod<>(
          "visibility.list", TrafficClass.DATA, ScanRequest.parser(), RunList.parser());
  private static final PeerMethod<ScanRequest, RunCounts> COUNT =
      new PeerMethod<>(
          "visibility.count", TrafficClass.DATA, ScanRequest.parser(), RunCounts.parser());
  private static final int TOKEN_FORMAT_VERSION = 1;
  private static final int MAX_PAGE_SIZE = 1_000;

  /** A page ends after the run that takes it past this size. */
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** What all partitions together return in one round, besides one run of any size. */
  private static final int MAX_ROUND_BYTES = 4 << 20;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** A scan ends early, so that its own error arrives before the peer call times out. */
  private static final double SCAN_TIMEOUT_FRACTION = 0.9;

  private final NodeRuntime runtime;
  private final Topology topology;
  private final GroupRouter router;

  VisibilityClient(NodeRuntime runtime, Topology topology, GroupRouter router) {
    this.runtime = runtime;
    this.topology = topology;
    this.router = router;
  }

  /** Attaches the index to this node's partitions, and serves this class's calls there. */
  static void attachIndex(PartitionHost host, NodeRuntime runtime) {
    // The default number of scan threads.
    ScanScheduler scheduler = new ScanScheduler(1 + runtime.getDataLoops().size() / 2);
    LeaderEndpoint<PartitionVisibility> endpoint =
        host.attachService(partition -> new PartitionVisibility(partition, scheduler));
    endpoint.register(LIST, PartitionVisibility::listRuns);
    endpoint.register(COUNT, PartitionVisibility::countRuns);
    endpoint.register(ChainLister.GET_NEXT_ID, PartitionVisibility::getNextId);
    endpoint.register(ChainLister.LIST_AWAITED_VERSIONS, PartitionVisibility::listAwaitedVersions);
    endpoint.register(
        PinnedRunFinder.LIST_UNUSED_VERSIONS, PartitionVisibility::listUnusedVersions);
  }

  /** Parses {@code text} off the network thread. */
  CompletableFuture<VisibilityQuery> parseQuery(NamespaceRecord namespace, String text) {
    return CompletableFuture.supplyAsync(
        () -> QueryParser.parseQuery(namespace, text), runtime.getScanExecutor());
  }

  static void requireListQuery(VisibilityQuery query) {
    if (query.groupsByStatus()) {
      throw QueryParser.createQueryError("GROUP BY is supported only in a count");
    }
  }

  static int limitPageSize(int pageSize) {
    return pageSize > 0 ? Math.min(pageSize, MAX_PAGE_SIZE) : MAX_PAGE_SIZE;
  }

  /** Lists a page for a client, whose {@code pageSize} is 0 for the default. */
  CompletableFuture<RunPage> listRuns(
      VisibilityQuery query, int pageSize, ByteString pageToken, CallContext context) {
    return readPage(query, limitPageSize(pageSize), pageToken, context);
  }

  CompletableFuture<RunPage> readPage(
      VisibilityQuery query, int limit, ByteString pageToken, CallContext context) {
    requireListQuery(query);
    ListPageToken token = PageTokens.parseToken(ListPageToken.parser(), pageToken);
    if (!pageToken.isEmpty()
        && (token.getFormatVersion() != TOKEN_FORMAT_VERSION
            || !token.getOrder().equals(query.order()))) {
      throw PageTokens.createTokenError();
    }
    return fillPage(query, new PageBuilder(query, limit, token.getCursor()), context);
  }

  /** Returns the token of the page that starts after the sort key {@code cursor}. */
  private static ByteString createToken(SortOrder order, ByteString cursor) {
    return ListPageToken.newBuilder()
        .setFormatVersion(TOKEN_FORMAT_VERSION)
        .setOrder(order)
        .setCursor(cursor)
        .build()
        .toByteString();
  }

  /** Returns the counts that are not zero, by the number of the status. */
  CompletableFuture<Map<Integer, Long>> countRuns(VisibilityQuery query, CallContext context) {
    return callAllPartitions(COUNT, _ -> createRequest(query), context)
        .thenApply(
            partitions -> {
              Map<Integer, Long> counts = new TreeMap<>();
              for (RunCounts partition : partitions) {
                partition
                    .getCountsByStatusMap()
                    .forEach((status, count) -> counts.merge(status, count, Long::sum));
              }
              counts.values().removeIf(count -> count == 0);
              return counts;
            });
  }

  private CompletableFuture<RunPage> fillPage(
      VisibilityQuery query, PageBuilder page, CallContext context) {
    // Hashing spreads the runs evenly, so this margin over a partition's share rarely needs a
    // second round.
    int missingCount = page.limit + 1 - page.runs.size();
    double share = (double) missingCount / topology.getPartitionCount();
    int partitionLimit = (int) (share + Math.min(share, 4 * Math.sqrt(share))) + 5;
    ScanRequest.Builder request =
        createRequest(query)
            .setCursor(page.cursor)
            .setLimit(Math.min(partitionLimit, missingCount));
    int partitionBytes = MAX_ROUND_BYTES / topology.getPartitionCount();
    return callAllPartitions(
            LIST,
            group ->
                request.setMaxBytes(group.index() == page.largeRunPartition ? 0 : partitionBytes),
            context)
        .thenCompose(
            lists ->
                page.mergeLists(lists)
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> fillPage(query, page, context)));
  }

  private static ScanRequest.Builder createRequest(VisibilityQuery query) {
    return ScanRequest.newBuilder()
        .setNamespaceId(query.namespaceId())
        .setDivision(query.division())
        .setFilter(query.filter())
        .setOrder(query.order())
        .setGroupsByStatus(query.groupsByStatus());
  }

  <R extends MessageLite> CompletableFuture<List<R>> callAllPartitions(
      PeerMethod<ScanRequest, R> method,
      Function<GroupId, ScanRequest.Builder> requestFactory,
      CallContext context) {
    List<CompletableFuture<R>> responses = new ArrayList<>();
    long queryId = runtime.getRandom().nextLong();
    for (int index = 0; index < topology.getPartitionCount(); index++) {
      GroupId group = GroupId.forPartition(index);
      ScanRequest request =
          requestFactory
              .apply(group)
              .setQueryId(queryId)
              .setMustBeCheap(context.mustBeCheap())
              .build();
      responses.add(
          Futures.retryWhileUnavailable(
              runtime.getDataLoops().getFirst(),
              RETRY_INTERVAL,
              context::getReplyTime,
              () -> callPartition(group, method, request, context.getReplyTime())));
    }
    return Futures.collectAll(responses);
  }

  private <R extends MessageLite> CompletableFuture<R> callPartition(
      GroupId group, PeerMethod<ScanRequest, R> method, ScanRequest request, Duration timeout) {
    long scanMillis = (long) (SCAN_TIMEOUT_FRACTION * timeout.toMillis());
    return router.callLeader(
        topology.getLocalNode().site(),
        group,
        method,
        request.toBuilder().setTimeoutMillis(scanMillis).build(),
        timeout);
  }

  /** One page of runs. {@code nextPageToken} is empty on the last page. */
  record RunPage(List<WorkflowExecutionInfo> runs, ByteString nextPageToken) {}

  /** Collects one page from one or more rounds of answers. */
  private static final class PageBuilder {
    private final VisibilityQuery query;
    private final int limit;
    private final List<WorkflowExecutionInfo> runs = new ArrayList<>();
    private ByteString cursor;
    private int byteCount;

    /** The partition whose next run exceeded its share of the last round, or -1. */
    private int largeRunPartition = -1;

    PageBuilder(VisibilityQuery query, int limit, ByteString cursor) {
      this.query = query;
      this.limit = limit;
      this.cursor = cursor;
    }

    /** Returns the page, or empty if it needs another round. */
    Optional<RunPage> mergeLists(List<RunList> lists) {
      largeRunPartition = -1;
      Comparator<ListedRun> order =
          Comparator.comparing(ListedRun::getSortKey, IndexScan.getKeyOrder(query.order()));
      // After the last run of a truncated list, the merged order can have gaps.
      Optional<ListedRun> lastCertain =
          lists.stream()
              .filter(RunList::getTruncated)
              .map(list -> list.getRunsList().getLast())
              .min(order);
      List<ListedRun> merged =
          lists.stream()
              .flatMap(list -> list.getRunsList().stream())
              .filter(run -> lastCertain.isEmpty() || order.compare(run, lastCertain.get()) <= 0)
              .sorted(order)
              .toList();
      for (ListedRun run : merged) {
        if (runs.size() == limit || byteCount >= MAX_PAGE_BYTES) {
          return Optional.of(new RunPage(runs, createToken(query.order(), cursor)));
        }
        if (run.getIsScanPosition()) {
          return Optional.of(new RunPage(runs, createToken(query.order(), run.getSortKey())));
        }
        if (!run.hasInfo()) {
          largeRunPartition = Iterables.indexOf(lists, list -> list.getRunsList().contains(run));
          return Optional.empty();
        }
        runs.add(run.getInfo());
        byteCount += run.getSerializedSize();
        cursor = run.getSortKey();
      }
      return lastCertain.isEmpty()
          ? Optional.of(new RunPage(runs, ByteString.EMPTY))
          : Optional.empty();
    }
  }
}
