package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces the refusal of a request that this site has stored, on any branch, with {@code
 * UNAVAILABLE}. An SDK retries an attempt with an unknown outcome and shows only the last error, so
 * its caller would conclude that nothing was stored, and send a second request.
 */
final class StoredRequests {
  private final String localSite;
  private final NamespaceDirectory directory;

  StoredRequests(String localSite, NamespaceDirectory directory) {
    this.localSite = localSite;
    this.directory = directory;
  }

  /** Fails with {@code failure}, unless that refuses a write which an earlier attempt stored. */
  <R> CompletableFuture<R> checkRefusal(LeaderCall call, Message request, Throwable failure) {
    ApiException error = ApiException.fromFailure(failure);
    if (!error.hasDetail(NamespaceNotActiveFailure.class)) {
      return failedFuture(failure);
    }
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot ->
                snapshot.tree().isEmpty()
                    ? completedFuture(false)
                    : call.getPartition()
                        .readRows(
                            call.getKey(),
                            rows ->
                                new RequestSearch(rows, snapshot.state(), listLocalRanges(snapshot))
                                    .mayBeStored(request)))
        .thenCompose(
            mayBeStored -> failedFuture(mayBeStored ? createUnknownOutcomeError(error) : failure));
  }

  private List<TransitionRange> listLocalRanges(WorkflowSnapshot snapshot) {
    return snapshot.tree().getSegments().stream()
        .filter(
            segment -> isLocalVersion(snapshot.key().namespaceId(), segment.getFailoverVersion()))
        .map(
            segment ->
                new TransitionRange(
                    segment.getFailoverVersion(),
                    segment.getFirstSequence(),
                    segment.getLastSequence()))
        .toList();
  }

  private boolean isLocalVersion(String namespaceId, long failoverVersion) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    return namespace != null
        && namespace.getFailoversList().stream()
            .anyMatch(
                failover ->
                    failover.getSourceVersion() == failoverVersion
                        && failover.getSourceSite().equals(localSite));
  }

  private static ApiException createUnknownOutcomeError(ApiException refusal) {
    String message =
        "An earlier attempt of this request may have been stored. Repeat it at the active site with the same request ID. "
            + refusal.getMessage();
    // The router needs the details to follow a failover, and removes them for the client.
    return new ApiException(
        refusal.getStatus().toBuilder()
            .setCode(Code.UNAVAILABLE_VALUE)
            .setMessage(message)
            .build());
  }
}
