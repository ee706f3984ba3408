package dev.anabranch.cli.server;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.cli.AddressOptions;
import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.MemberStatus;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.membership.SlowResource;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.protocol.node.NodeServiceGrpc.NodeServiceBlockingStub;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, adds, drains and removes the nodes of a site. */
@Command(
    name = "node",
    description = "List, add, drain and remove the nodes of a site.",
    footer = {
      "",
      "Examples:",
      "  anabranch node list",
      "  anabranch node add east-4       After starting east-4, wait until it has its replicas",
      "  anabranch node remove east-2    Move its replicas away; then stop its process"
    })
public final class NodeCommand {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Command(name = "list", description = "Show each node's state, replicas and leaders.")
  void listNodes(@Mixin AddressOptions address, @Mixin OutputOptions output) {
    SiteStatus status =
        callService(address, stub -> stub.listNodes(ListNodesRequest.getDefaultInstance()));
    output.print(status, writer -> printStatus(status, writer));
  }

  @Command(
      name = "add",
      description = "Give replicas to a running node that is new, drained or removed.")
  void addNode(
      @Mixin Change change,
      @Option(
              names = "--join-timeout",
              paramLabel = "DURATION",
              defaultValue = "60s",
              description = "How long to wait for a starting node to join. Default: 60s.")
          Duration joinTimeout) {
    change.applyChange(
        NodeServiceBlockingStub::addNode, MemberState.MEMBER_STATE_ACTIVE, joinTimeout);
  }

  @Command(
      name = "drain",
      description = "Move all replicas off a node. 'node add' moves them back.")
  void drainNode(@Mixin Change change) {
    change.applyChange(
        NodeServiceBlockingStub::drainNode, MemberState.MEMBER_STATE_DRAINING, Duration.ZERO);
  }

  @Command(
      name = "remove",
      description = "Drain a running or dead node, and remove it from the site.")
  void removeNode(@Mixin Change change) {
    change.applyChange(
        NodeServiceBlockingStub::removeNode, MemberState.MEMBER_STATE_LEAVING, Duration.ZERO);
  }

  private static SiteStatus callService(
      AddressOptions address, Function<NodeServiceBlockingStub, SiteStatus> call) {
    return address.callSite(
        channel ->
            call.apply(NodeServiceGrpc.newBlockingStub(channel).withDeadlineAfter(CALL_TIMEOUT)));
  }

  private static void printStatus(SiteStatus status, PrintWriter writer) {
    TextTable table =
        new TextTable(
            "NODE", "ZONE", "PEER ADDRESS", "STATE", "LIVE", "REPLICAS", "LAGGING", "LEADERS");
    for (MemberStatus node : status.getNodesList()) {
      Member member = node.getMember();
      table.addRow(
          member.getName(),
          member.getZone(),
          member.getPeerAddress(),
          member.getState().name().replace("MEMBER_STATE_", "").toLowerCase(Locale.ROOT),
          formatLiveness(node),
          node.getReplicaCount(),
          node.getLaggingReplicaCount(),
          node.getLeaderCount());
    }
    table.print(writer);
    writer.printf(
        "Site %s: %d partitions, %d groups moving, %d without a leader%n",
        status.getSite(),
        status.getPartitionsCount(),
        status.getMovingGroupCount(),
        status.getLeaderlessGroupCount());
  }

  private static String formatLiveness(MemberStatus node) {
    if (!node.getLive()) {
      return "no";
    }
    String resource = node.getSlowResource().name().replace("SLOW_RESOURCE_", "");
    return node.getSlowResource() == SlowResource.SLOW_RESOURCE_NONE
        ? "yes"
        : "slow " + resource.toLowerCase(Locale.ROOT);
  }

  /** The arguments and the flow of the subcommands that change a node's state. */
  static final class Change {
    @Parameters(paramLabel = "NODE", description = "The node's name.")
    private String name;

    @Option(names = "--no-wait", description = "Return before the replicas have moved.")
    private boolean returnAtOnce;

    @Mixin private AddressOptions address;
    @Mixin private OutputOptions output;

    void applyChange(
        BiFunction<NodeServiceBlockingStub, NodeRequest, SiteStatus> call,
        MemberState requestedState,
        Duration joinTimeout) {
      NodeRequest request = NodeRequest.newBuilder().setName(name).build();
      SiteStatus accepted =
          callAfterJoin(
              stub -> requireRunning(call.apply(stub, request), requestedState),
              returnAtOnce ? Duration.ZERO : joinTimeout);
      SiteStatus status = returnAtOnce ? accepted : waitForMoves(accepted, requestedState);
      output.print(status, writer -> printStatus(status, writer));
    }

    /** The site accepts a node that it knows as added, although its process may not run. */
    private SiteStatus requireRunning(SiteStatus status, MemberState requestedState) {
      if (requestedState == MemberState.MEMBER_STATE_ACTIVE
          && !returnAtOnce
          && hasNode(status, node -> !node.getLive())) {
        throw Status.NOT_FOUND
            .withDescription("node " + name + " is not running, or cannot reach the site")
            .asRuntimeException();
      }
      return status;
    }

    private boolean hasNode(SiteStatus status, Predicate<MemberStatus> condition) {
      return status.getNodesList().stream()
          .filter(node -> node.getMember().getName().equals(name))
          .anyMatch(condition);
    }

    /** Repeats {@code call} for up to {@code joinTimeout} until the node runs and has joined. */
    private SiteStatus callAfterJoin(
        Function<NodeServiceBlockingStub, SiteStatus> call, Duration joinTimeout) {
      long maxRetryCount = Math.ceilDiv(joinTimeout.toMillis(), POLL_INTERVAL.toMillis());
      for (long retryCount = 0; ; retryCount++) {
        try {
          return callService(address, call);
        } catch (StatusRuntimeException e) {
          if (e.getStatus().getCode() != Status.Code.NOT_FOUND || retryCount >= maxRetryCount) {
            throw e;
          }
        }
        if (retryCount == 0) {
          output.printProgress("Waiting for node " + name + " to join the site");
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }

    private SiteStatus waitForMoves(SiteStatus accepted, MemberState requestedState) {
      SiteStatus status = accepted;
      String lastProgress = "";
      while (!isSettled(status, requestedState)) {
        String progress = "Groups left to move: " + status.getMovingGroupCount();
        if (!progress.equals(lastProgress)) {
          output.printProgress(progress);
          lastProgress = progress;
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        status = pollStatus(status);
      }
      return requireRunning(status, requestedState);
    }

    /** The metadata leader can itself be moving, so an unavailable site is asked again. */
    private SiteStatus pollStatus(SiteStatus lastStatus) {
      try {
        return callService(address, stub -> stub.listNodes(ListNodesRequest.getDefaultInstance()));
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.UNAVAILABLE) {
          throw e;
        }
        output.printProgress("Waiting for the site: " + e.getStatus().getDescription());
        return lastStatus;
      }
    }

    private boolean isSettled(SiteStatus status, MemberState requestedState) {
      if (requestedState == MemberState.MEMBER_STATE_LEAVING) {
        return !hasNode(status, node -> node.getMember().getState() == requestedState);
      }
      return status.getMovingGroupCount() == 0 && status.getLeaderlessGroupCount() == 0;
    }
  }
}
