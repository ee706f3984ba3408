package dev.anabranch.server.api.admin;

import com.google.rpc.Code;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.DropNamespaceRowsRequest;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.EpochCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import dev.anabranch.server.namespace.NamespaceEditor;
import dev.anabranch.server.namespace.NamespaceEpochs;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Serves {@code DropNamespaceRows}. It keeps no state, so an interrupted call can be repeated. */
record RowDropper(
    EventLoop loop, Topology topology, NamespaceOperations operations, ReplicationControl control) {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  CompletableFuture<NamespaceRecord> dropRows(
      DropNamespaceRowsRequest request, CallContext context) {
    NamespaceEditor.checkKnownSite(topology.getSites(), request.getSite());
    return Futures.retryWhileUnavailable(
        loop,
        RETRY_INTERVAL,
        context::getReplyTime,
        () ->
            operations
                .readLatestNamespace(request.getNamespace(), context)
                .thenCompose(namespace -> dropAndReadmit(namespace, request.getSite(), context)));
  }

  private CompletableFuture<NamespaceRecord> dropAndReadmit(
      NamespaceRecord namespace, String site, CallContext context) {
    checkRowsUnused(namespace, site);
    EpochCommand command = NamespaceEpochs.startCommand(namespace).setSite(site).build();
    return Futures.collectAll(
            IntStream.range(0, topology.getPartitionCount())
                .mapToObj(index -> control.dropRows(index, command, context.getReplyTime()))
                .toList())
        .thenCompose(
            _ ->
                operations.changeNamespace(
                    namespace.getId(),
                    DirectoryCommand.newBuilder().setReadmitSite(command),
                    context))
        .thenApply(
            updated -> {
              if (updated.getExcludedSitesList().contains(site)) {
                throw new ApiException(
                    Code.UNAVAILABLE,
                    "Namespace %s has changed during the call. Repeat it."
                        .formatted(updated.getName()));
              }
              return updated;
            });
  }

  private void checkRowsUnused(NamespaceRecord namespace, String site) {
    if (operations.excludeRetiredSites(List.of(site)).isEmpty()) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Site %s is retired. Start it with empty data directories instead.".formatted(site));
    }
    if (NamespaceSites.isMember(namespace, site)
        && !namespace.getExcludedSitesList().contains(site)) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Site %s is a site of namespace %s, and is not excluded. Only rows of another epoch, or of a site that has left, can be dropped."
              .formatted(site, namespace.getName()));
    }
  }
}
