package dev.anabranch.cluster.membership;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.consensus.raft.ElectionWait;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.GroupWait;
import dev.anabranch.protocol.membership.GroupWaitList;
import dev.anabranch.protocol.membership.NodeName;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells operators which nodes the groups without a leader wait for, and how to end the wait. It
 * needs no metadata leader, because that group can be among them.
 */
final class ElectionWaits {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionWaits.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final int CHECKS_PER_REPETITION = 15;
  private static final int MAX_NAMED_GROUP_COUNT = 8;

  private final EventLoop loop;
  private final Transport transport;
  private final ReplicaHost replicaHost;
  private final Topology topology;
  private List<String> loggedWaits = List.of();
  private long checkCount;

  ElectionWaits(EventLoop loop, Transport transport, ReplicaHost replicaHost, Topology topology) {
    this.loop = loop;
    this.transport = transport;
    this.replicaHost = replicaHost;
    this.topology = topology;
    transport.register(
        MembershipMethods.LIST_WAITS,
        (_, _) -> CompletableFuture.completedFuture(listLocalWaits()));
  }

  /** Logs the waits of the local replicas from now on. Call it on the control loop. */
  void logWaits() {
    List<String> waits = describeWaits(List.of(listLocalWaits()));
    if (++checkCount % CHECKS_PER_REPETITION == 0 || !waits.equals(loggedWaits)) {
      waits.forEach(wait -> LOG.warn("{}", wait));
    }
    loggedWaits = waits;
    loop.scheduleTick(CHECK_INTERVAL, this::logWaits);
  }

  /** Describes the waits of every node of {@code site} that answers. */
  CompletableFuture<List<String>> describeSiteWaits(String site) {
    return Futures.collectAll(
            topology.getNodes(site).stream()
                .map(
                    node ->
                        transport
                            .call(
                                node,
                                MembershipMethods.LIST_WAITS,
                                Empty.getDefaultInstance(),
                                CALL_TIMEOUT)
                            .exceptionally(_ -> GroupWaitList.getDefaultInstance()))
                .toList())
        .thenApply(this::describeWaits);
  }

  private GroupWaitList listLocalWaits() {
    GroupWaitList.Builder waits = GroupWaitList.newBuilder();
    for (ReplicaStatus status : replicaHost.getStatuses()) {
      ElectionWait wait = status.electionWait();
      if (wait != null && !(wait.silentVoters().isEmpty() && wait.emptyVoters().isEmpty())) {
        waits
            .addWaitsBuilder()
            .setGroup(WireNames.encodeGroup(status.group()))
            .addAllSilentVoters(WireNames.encodeNodes(wait.silentVoters()))
            .addAllEmptyVoters(WireNames.encodeNodes(wait.emptyVoters()));
      }
    }
    return waits.build();
  }

  /** Returns one text for each set of groups that wait for the same nodes. */
  private List<String> describeWaits(List<GroupWaitList> lists) {
    Map<String, Set<String>> groupsByAdvice = new TreeMap<>();
    for (GroupWaitList list : lists) {
      for (GroupWait wait : list.getWaitsList()) {
        groupsByAdvice
            .computeIfAbsent(formatAdvice(wait), _ -> new LinkedHashSet<>())
            .add(
                WireNames.describeGroup(
                    WireNames.decodeGroup(wait.getGroup(), topology.getPartitionCount())));
      }
    }
    return groupsByAdvice.entrySet().stream()
        .map(entry -> "No leader for " + formatGroups(entry.getValue()) + ". " + entry.getKey())
        .toList();
  }

  private String formatAdvice(GroupWait wait) {
    if (wait.getSilentVotersCount() == 0) {
      return "The disks of %s are empty. To resume from the data that is left, restart them once with --accept-data-loss."
          .formatted(formatNodes(wait.getEmptyVotersList()));
    }
    String localSite = topology.getLocalNode().site();
    boolean awaitsOtherSite =
        wait.getSilentVotersList().stream().anyMatch(node -> !node.getSite().equals(localSite));
    return "Waiting for %s, which can have the only copy of a write. Start it, or restore the connection to it. Only if it is lost for good, start a node with its name, an empty data directory and --accept-data-loss.%s"
        .formatted(
            formatNodes(wait.getSilentVotersList()),
            awaitsOtherSite ? " If whole sites are down, see docs/failover.md instead." : "");
  }

  private static String formatGroups(Set<String> groups) {
    String names = groups.stream().limit(MAX_NAMED_GROUP_COUNT).collect(Collectors.joining(", "));
    return groups.size() <= MAX_NAMED_GROUP_COUNT
        ? names
        : names + " and " + (groups.size() - MAX_NAMED_GROUP_COUNT) + " more groups";
  }

  private static String formatNodes(List<NodeName> nodes) {
    return nodes.stream().map(NodeName::getName).sorted().collect(Collectors.joining(", "));
  }
}
