package dev.anabranch.cli.server;

import static dev.anabranch.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cli.CommandResult;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCommandTest {
  private final JoiningSite site = new JoiningSite();
  private final Server server =
      NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .addService(site)
          .build();

  @BeforeEach
  void startServer() throws IOException {
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.shutdownNow();
  }

  @Test
  void addWaitsForJoinAndThenForReplicas() {
    CommandResult result = runCommand("node", "add", "east-4", getAddressOption());

    assertThat(result.requireOutput()).contains("0 groups moving");
  }

  @Test
  void addFailsAfterJoinTimeout() {
    CommandResult result =
        runCommand("node", "add", "east-5", "--join-timeout=500ms", getAddressOption());

    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput()).contains("no node east-5");
  }

  @Test
  void addFailsForAKnownNodeThatIsNotRunning() {
    CommandResult result =
        runCommand("node", "add", "east-2", "--join-timeout=500ms", getAddressOption());

    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput()).contains("node east-2 is not running");
  }

  @ParameterizedTest
  @CsvSource({"add, --no-wait", "drain, --json"})
  void otherChangesFailAtOnceForUnknownNode(String subcommand, String option) {
    CommandResult result = runCommand("node", subcommand, "east-4", option, getAddressOption());

    assertThat(result.exitCode()).isOne();
    assertThat(site.changeCount).hasValue(1);
  }

  private String getAddressOption() {
    return "--address=localhost:" + server.getPort();
  }

  /** A site that east-4 joins after the first call. Its replica has moved by the next list. */
  private static final class JoiningSite extends NodeServiceGrpc.NodeServiceImplBase {
    private final AtomicInteger changeCount = new AtomicInteger();

    @Override
    public void addNode(NodeRequest request, StreamObserver<SiteStatus> response) {
      if (request.getName().equals("east-2")) {
        SiteStatus.Builder status = SiteStatus.newBuilder();
        status.addNodesBuilder().setLive(false).getMemberBuilder().setName("east-2");
        response.onNext(status.build());
        response.onCompleted();
        return;
      }
      if (changeCount.incrementAndGet() == 1 || !request.getName().equals("east-4")) {
        response.onError(
            Status.NOT_FOUND.withDescription("no node " + request.getName()).asException());
        return;
      }
      response.onNext(SiteStatus.newBuilder().setMovingGroupCount(1).build());
      response.onCompleted();
    }

    @Override
    public void drainNode(NodeRequest request, StreamObserver<SiteStatus> response) {
      addNode(request, response);
    }

    @Override
    public void listNodes(ListNodesRequest request, StreamObserver<SiteStatus> response) {
      response.onNext(SiteStatus.getDefaultInstance());
      response.onCompleted();
    }
  }
}
