package dev.anabranch.server.multisite.failover;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.StringValue;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.WorkerPresence;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Orders the sites that could take a namespace over equally well. Thread-safe. */
record SitePreference(FailoverContext context) {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);

  /** Sites with workers come first, and then the namespace's preferred sites in their order. */
  CompletableFuture<Comparator<String>> createOrder(String namespaceId, List<String> sites) {
    NamespaceRecord namespace = context.cache().findById(namespaceId);
    List<String> preferredSites =
        namespace == null ? List.of() : namespace.getSettings().getPreferredSitesList();
    return Futures.collectAll(
            sites.stream()
                .map(
                    site ->
                        sites.size() > 1 ? hasWorkers(namespaceId, site) : completedFuture(true))
                .toList())
        .thenApply(
            answers ->
                Comparator.comparing((String site) -> !answers.get(sites.indexOf(site)))
                    .thenComparingInt(
                        site ->
                            preferredSites.contains(site)
                                ? preferredSites.indexOf(site)
                                : preferredSites.size()));
  }

  /** The first node with a poll answers for its site, so that a hung node delays nothing. */
  private CompletableFuture<Boolean> hasWorkers(String namespaceId, String site) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> answers =
        context.topology().getNodes(site).stream()
            .map(
                node ->
                    context
                        .transport()
                        .call(
                            node,
                            WorkerPresence.HAS_POLLS,
                            StringValue.of(namespaceId),
                            CALL_TIMEOUT)
                        .handle(
                            (hasPolls, failure) ->
                                failure == null && hasPolls.getValue() && result.complete(true)))
            .toList();
    Futures.runOnSuccess(Futures.collectAll(answers), () -> result.complete(false));
    return result;
  }
}
