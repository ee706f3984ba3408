package dev.anabranch.tools.cluster;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds the nodes at which the default namespace is active, as a load balancer would. */
final class ActiveNodeProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  List<Integer> listClientPorts(List<LocalNode> nodes) {
    List<CompletableFuture<Boolean>> results = nodes.stream().map(this::probeNode).toList();
    return IntStream.range(0, nodes.size())
        .filter(index -> results.get(index).join())
        .mapToObj(index -> nodes.get(index).clientPort())
        .toList();
  }

  private CompletableFuture<Boolean> probeNode(LocalNode node) {
    URI uri =
        URI.create(
            "http://" + Ports.formatAddress(node.httpPort()) + "/active/" + LocalCluster.NAMESPACE);
    return client
        .sendAsync(
            HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200);
  }
}
