package dev.anabranch.server.visibility;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.server.attribute.RunField;
import dev.anabranch.server.attribute.Terms;
import dev.anabranch.server.frontend.CallContext;
import dev.anabranch.server.visibility.VisibilityClient.RunPage;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the runs that existed at a cutoff time, while their chains continue. Thread-safe.
 *
 * <p>A successor has a new sort key, which the cursor can have passed. So a chain is listed at the
 * key of the run that was open at the cutoff, which never changes. If that run has closed since,
 * the query is evaluated on the chain's open run.
 */
public final class ChainLister {
  private static final int CLOSED_PAGE_SIZE = 100;

  private final VisibilityClient client;

  public ChainLister(NodeRuntime runtime, Topology topology, GroupRouter router) {
    this.client = new VisibilityClient(runtime, topology, router);
  }

  /** Returns up to {@code pageSize} matches. A page that is not the last can be empty. */
  public CompletableFuture<Page> listPage(
      Selection selection, int pageSize, ByteString pageToken, CallContext context) {
    return client
        .parseQuery(selection.namespace(), selection.queryText())
        .thenApply(query -> selection.mayReorder() ? orderByStartTime(query) : query)
        .thenCompose(
            query ->
                new PageReader(client, query, selection.cutoffMillis(), context)
                    .readPage(pageSize, pageToken));
  }

  /** The position of an open run in the order of close times changes when it closes. */
  private static VisibilityQuery orderByStartTime(VisibilityQuery query) {
    return excludesOpenRuns(query)
        ? query
        : new VisibilityQuery(
            query.namespaceId(),
            query.division(),
            query.filter(),
            query.order().toBuilder().clearByCloseTime().build(),
            query.groupsByStatus());
  }

  private static boolean excludesOpenRuns(VisibilityQuery query) {
    return Filters.listConjuncts(query.filter()).stream().anyMatch(Filters::excludesOpenRuns);
  }

  /**
   * The runs to list.
   *
   * @param mayReorder false if a site that keeps the query's order can get the page tokens
   */
  public record Selection(
      NamespaceRecord namespace, String queryText, long cutoffMillis, boolean mayReorder) {}

  /**
   * At least one of the two is present.
   *
   * @param run a matching run that existed at the cutoff
   * @param successor a matching open run, of a chain whose run has closed since the cutoff
   */
  public record Match(
      @Nullable WorkflowExecutionInfo run, @Nullable WorkflowExecutionInfo successor) {}

  /** {@code nextPageToken} is empty on the last page. */
  public record Page(List<Match> matches, ByteString nextPageToken) {}

  private record PageReader(
      VisibilityClient client, VisibilityQuery query, long cutoffMillis, CallContext context) {
    CompletableFuture<Page> readPage(int pageSize, ByteString pageToken) {
      VisibilityQuery existing = restrictQuery(query.order(), query.filter(), matchExistingRuns());
      boolean followsChains = !query.order().getByCloseTime() && !excludesOpenRuns(query);
      // The closed runs are read second, so they include each run that the first read has missed.
      return client
          .listRuns(existing, pageSize, pageToken, context)
          .thenCompose(
              matching ->
                  followsChains
                      ? addSuccessors(matching, pageSize, pageToken)
                      : completedFuture(
                          new Page(
                              matching.runs().stream().map(run -> new Match(run, null)).toList(),
                              matching.nextPageToken())));
    }

    private CompletableFuture<Page> addSuccessors(
        RunPage matching, int pageSize, ByteString pageToken) {
      return client
          .listRuns(createClosedQuery(matching), CLOSED_PAGE_SIZE, pageToken, context)
          .thenCompose(
              closed ->
                  readSuccessors(closed.runs(), ByteString.EMPTY, new HashMap<>())
                      .thenApply(successors -> mergePages(matching, closed, successors, pageSize)));
    }

    /** Selects the runs that have closed since the cutoff, up to the end of {@code matching}. */
    private VisibilityQuery createClosedQuery(RunPage matching) {
      Filter isInPage = Filter.getDefaultInstance();
      if (!matching.nextPageToken().isEmpty()) {
        String attribute = RunField.START_TIME.getAttributeName();
        ByteString term = RunField.encodeTimestamp(matching.runs().getLast().getStartTime());
        isInPage =
            query.order().getAscending()
                ? Filters.matchRange(attribute, ByteString.EMPTY, Terms.getPrefixEnd(term))
                : Filters.matchRange(attribute, term, Filters.END_OF_TERMS);
      }
      return restrictQuery(
          query.order(), matchAfterCutoff(RunField.CLOSE_TIME), matchExistingRuns(), isInPage);
    }

    /** In ascending order, a chain that continues during the read stays ahead of the cursor. */
    private CompletableFuture<Map<String, WorkflowExecutionInfo>> readSuccessors(
        List<WorkflowExecutionInfo> closedRuns,
        ByteString pageToken,
        Map<String, WorkflowExecutionInfo> runsByFirstRunId) {
      if (closedRuns.isEmpty()) {
        return completedFuture(runsByFirstRunId);
      }
      List<Filter> workflowIds =
          closedRuns.stream()
              .map(run -> run.getExecution().getWorkflowId())
              .map(workflowId -> Filters.matchKeyword(RunField.WORKFLOW_ID, workflowId))
              .toList();
      VisibilityQuery successors =
          restrictQuery(
              SortOrder.newBuilder().setAscending(true).build(),
              Filters.matchAnyOf(workflowIds),
              Filters.matchStatus(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING),
              matchAfterCutoff(RunField.START_TIME),
              query.filter());
      return client
          .listRuns(successors, closedRuns.size(), pageToken, context)
          .thenCompose(
              page -> {
                page.runs().forEach(run -> runsByFirstRunId.put(run.getFirstRunId(), run));
                return page.nextPageToken().isEmpty()
                    ? completedFuture(runsByFirstRunId)
                    : readSuccessors(closedRuns, page.nextPageToken(), runsByFirstRunId);
              });
    }

    private Page mergePages(
        RunPage matching,
        RunPage closed,
        Map<String, WorkflowExecutionInfo> successorsByFirstRunId,
        int pageSize) {
      Comparator<ByteString> keyOrder = IndexScan.getKeyOrder(query.order());
      NavigableMap<ByteString, Match> matchesByKey = new TreeMap<>(keyOrder);
      matching
          .runs()
          .forEach(run -> matchesByKey.put(IndexLayout.getRunKey(run), new Match(run, null)));
      for (WorkflowExecutionInfo run : closed.runs()) {
        WorkflowExecutionInfo successor = successorsByFirstRunId.get(run.getFirstRunId());
        if (successor != null) {
          matchesByKey.merge(
              IndexLayout.getRunKey(run),
              new Match(null, successor),
              (match, _) -> new Match(match.run(), successor));
        }
      }
      // After the last run of a list that has a further page, the merged order can have gaps.
      Stream<ByteString> listEndKeys =
          Stream.of(matching, closed)
              .filter(page -> !page.nextPageToken().isEmpty())
              .map(page -> IndexLayout.getRunKey(page.runs().getLast()));
      Stream<ByteString> pageEndKey =
          matchesByKey.size() > pageSize
              ? matchesByKey.keySet().stream().skip(pageSize - 1L).limit(1)
              : Stream.empty();
      return Stream.concat(listEndKeys, pageEndKey)
          .min(keyOrder)
          .map(
              endKey ->
                  new Page(
                      List.copyOf(matchesByKey.headMap(endKey, true).values()),
                      VisibilityClient.createToken(query.order(), endKey)))
          .orElseGet(() -> new Page(List.copyOf(matchesByKey.values()), ByteString.EMPTY));
    }

    private VisibilityQuery restrictQuery(SortOrder order, Filter... conjuncts) {
      return new VisibilityQuery(
          query.namespaceId(),
          query.division(),
          Filters.matchAllOf(List.of(conjuncts)),
          order,
          query.groupsByStatus());
    }

    private Filter matchExistingRuns() {
      return Filters.matchRange(
          RunField.START_TIME.getAttributeName(), ByteString.EMPTY, getFirstTermAfterCutoff());
    }

    private Filter matchAfterCutoff(RunField field) {
      return Filters.matchRange(
          field.getAttributeName(), getFirstTermAfterCutoff(), Terms.OPEN_CLOSE_TIME);
    }

    private ByteString getFirstTermAfterCutoff() {
      return Terms.encodeTime(Instant.ofEpochMilli(cutoffMillis + 1));
    }
  }
}
