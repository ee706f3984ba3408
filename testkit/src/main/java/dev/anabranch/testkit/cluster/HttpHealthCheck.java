package dev.anabranch.testkit.cluster;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds the nodes that pass a health check, as a load balancer would. */
final class HttpHealthCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /**
   * Returns the client ports of the {@code nodes} that answer {@code path} with one of {@code
   * statusCodes}.
   */
  List<Integer> listClientPorts(List<LocalNode> nodes, String path, Set<Integer> statusCodes) {
    List<CompletableFuture<Boolean>> results =
        nodes.stream().map(node -> probeNode(node, path, statusCodes)).toList();
    return IntStream.range(0, nodes.size())
        .filter(index -> results.get(index).join())
        .mapToObj(index -> nodes.get(index).clientPort())
        .toList();
  }

  private CompletableFuture<Boolean> probeNode(
      LocalNode node, String path, Set<Integer> statusCodes) {
    URI uri = URI.create("http://" + Ports.formatAddress(node.httpPort()) + path);
    return client
        .sendAsync(
            HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.discarding())
        .handle(
            (response, failure) -> failure == null && statusCodes.contains(response.statusCode()));
  }
}
