package dev.anabranch.testkit.cluster;

import dev.anabranch.protocol.node.InitSiteRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Runs {@code anabranch site init} for the sites of a local cluster. */
final class SiteInitializer {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

  private SiteInitializer() {}

  /** Founds the site of {@code nodes}, which are all of its nodes, unless it exists. */
  static void initSite(ClusterDirectory directory, List<LocalNode> nodes, Duration timeout)
      throws IOException {
    LocalNode calledNode = nodes.getFirst();
    ManagedChannel channel =
        NettyChannelBuilder.forTarget("dns:///" + Ports.formatAddress(calledNode.clientPort()))
            .usePlaintext()
            .build();
    try {
      Polling.waitUntil(
          "the founding of site "
              + calledNode.site()
              + "; see "
              + directory.getNodeProcess(calledNode).getLogFile(),
          timeout,
          () -> {
            for (LocalNode node : nodes) {
              directory.getNodeProcess(node).checkRunning();
            }
            return tryInitSite(channel, calledNode.site());
          });
    } finally {
      channel.shutdownNow();
    }
  }

  private static boolean tryInitSite(ManagedChannel channel, String site) throws IOException {
    channel.resetConnectBackoff();
    try {
      NodeServiceGrpc.newBlockingStub(channel)
          .withDeadlineAfter(CALL_TIMEOUT)
          .initSite(InitSiteRequest.newBuilder().setSite(site).build());
      return true;
    } catch (StatusRuntimeException e) {
      return switch (e.getStatus().getCode()) {
        case UNAVAILABLE, DEADLINE_EXCEEDED -> false;
        // The nodes of a release before 0.4.0 found their site by themselves.
        case UNIMPLEMENTED -> true;
        default -> throw new IOException("cannot found site " + site + ": " + e.getMessage(), e);
      };
    }
  }
}
