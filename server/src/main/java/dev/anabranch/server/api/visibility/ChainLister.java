package dev.anabranch.server.api.visibility;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.visibility.AwaitedVersions;
import dev.anabranch.protocol.visibility.ListPageToken;
import dev.anabranch.protocol.visibility.ScanRequest;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.PageTokens;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Pages through runs while their chains continue. Thread-safe.
 *
 * <p>A successor has a new start time, but the same workflow ID. The order is therefore by
 * descending workflow ID, and within one ID from the newest run. The cursor meets the run that is
 * open when it reaches the ID, and none that starts afterwards.
 */
public final class ChainLister {
  static final PeerMethod<ScanRequest, AwaitedVersions> LIST_AWAITED_VERSIONS =
      new PeerMethod<>(
          "visibility.listAwaitedVersions",
          TrafficClass.DATA,
          ScanRequest.parser(),
          AwaitedVersions.parser());

  static final PeerMethod<ScanRequest, TransitionId> GET_NEXT_ID =
      new PeerMethod<>(
          "visibility.getNextId", TrafficClass.DATA, ScanRequest.parser(), TransitionId.parser());

  private final VisibilityClient client;
  private final NamespaceDirectory directory;
  private final String localSite;

  public ChainLister(
      NodeRuntime runtime, Topology topology, GroupRouter router, NamespaceDirectory directory) {
    this.client = new VisibilityClient(runtime, topology, router);
    this.directory = directory;
    this.localSite = topology.getLocalNode().site();
  }

  /**
   * Returns whether a list in any order has passed {@code run} when it issues {@code pageToken}.
   */
  public static boolean precedesPage(WorkflowExecutionInfo run, ByteString pageToken) {
    ListPageToken token = PageTokens.parseToken(ListPageToken.parser(), pageToken);
    ByteString sortKey = IndexLayout.getSortKey(run, token.getOrder());
    return IndexScan.getKeyOrder(token.getOrder()).compare(sortKey, token.getCursor()) <= 0;
  }

  /** Returns the size of a page for a client, whose {@code pageSize} is 0 for the default. */
  public static int limitPageSize(int pageSize) {
    return VisibilityClient.limitPageSize(pageSize);
  }

  /** Fails with {@code INVALID_ARGUMENT} unless {@link #listPage} accepts {@code queryText}. */
  public CompletableFuture<Void> validateQuery(String namespace, String queryText) {
    return client
        .parseQuery(directory.getStoredNamespace(namespace, localSite), queryText)
        .thenAccept(VisibilityClient::requireListQuery);
  }

  /**
   * Returns up to {@code pageSize} matches, and ignores the query's order. The work for a page is
   * bounded, so one that is not the last can be empty.
   */
  public CompletableFuture<Page> listPage(
      Selection selection, int pageSize, ByteString pageToken, CallContext context) {
    return client
        .parseQuery(
            directory.getStoredNamespace(selection.namespace(), localSite), selection.queryText())
        .thenApply(
            query ->
                new VisibilityQuery(
                    query.namespaceId(),
                    query.division(),
                    query.filter(),
                    selection.getOrder(),
                    query.groupsByStatus()))
        .thenCompose(query -> client.readPage(query, pageSize, pageToken, context))
        .thenApply(page -> new Page(page.runs(), page.nextPageToken()));
  }

  /**
   * Returns the failover versions whose stranded runs a list can still lack.
   *
   * @param requiresCurrentIndex fail with {@code UNAVAILABLE} while a workflow awaits its rebuild
   */
  public CompletableFuture<AwaitedVersions> listAwaitedVersions(
      Selection selection, boolean requiresCurrentIndex, CallContext context) {
    String namespaceId = directory.getStoredNamespace(selection.namespace(), localSite).getId();
    return client
        .callAllPartitions(
            LIST_AWAITED_VERSIONS,
            _ ->
                ScanRequest.newBuilder()
                    .setNamespaceId(namespaceId)
                    .setOrder(selection.getOrder())
                    .setRequiresCurrentIndex(requiresCurrentIndex),
            context)
        .thenApply(ChainLister::mergeVersions);
  }

  /**
   * Returns, by partition index, an ID above all stored transitions and not above any later one.
   */
  public CompletableFuture<List<TransitionId>> listNextIds(String namespace, CallContext context) {
    String namespaceId = directory.getStoredNamespace(namespace, localSite).getId();
    return client.callAllPartitions(
        GET_NEXT_ID, _ -> ScanRequest.newBuilder().setNamespaceId(namespaceId), context);
  }

  private static AwaitedVersions mergeVersions(List<AwaitedVersions> partitions) {
    long failoverVersion = partitions.getFirst().getFailoverVersion();
    Set<Long> versions = new TreeSet<>();
    for (AwaitedVersions partition : partitions) {
      if (partition.getFailoverVersion() != failoverVersion) {
        throw new ApiException(
            Code.UNAVAILABLE, "The failover version has changed during the call.");
      }
      versions.addAll(partition.getVersionsList());
    }
    return AwaitedVersions.newBuilder()
        .addAllVersions(versions)
        .setFailoverVersion(failoverVersion)
        .build();
  }

  /**
   * The runs to list.
   *
   * @param cutoffMillis if not 0, omits the runs that started later, except open successors
   */
  public record Selection(String namespace, String queryText, long cutoffMillis) {
    SortOrder getOrder() {
      return SortOrder.newBuilder().setByWorkflowId(true).setCutoffMillis(cutoffMillis).build();
    }
  }

  /** {@code nextPageToken} is empty on the last page. */
  public record Page(List<WorkflowExecutionInfo> runs, ByteString nextPageToken) {}
}
