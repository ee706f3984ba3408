package dev.anabranch.testkit.check.scenario;

import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.MemberStatus;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.testkit.bench.SteadyLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The active site grows from 3 to 9 nodes, shrinks to a random 5, and restarts those one by one. No
 * call of an SDK client may fail meanwhile.
 */
public final class ResizeScenario implements Scenario {
  private static final String SITE = "east";
  private static final int MAX_NODE_COUNT = 9;
  private static final int FINAL_NODE_COUNT = 5;
  private static final int LIVE_STEPS_PER_SECOND = 100;

  @Override
  public String getName() {
    return "resize";
  }

  @Override
  public boolean usesBalancers() {
    return true;
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options
        .setPartitionCount(12)
        .setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150))
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    SteadyLoad load =
        new SteadyLoad(
            List.of(cluster.getAddress(SITE)), LocalCluster.NAMESPACE, LIVE_STEPS_PER_SECOND);
    try (load) {
      List<String> nodes = new ArrayList<>(List.of(SITE + "-1", SITE + "-2", SITE + "-3"));
      run.measureWritePause("growing", () -> addNodes(cluster, run, nodes));
      run.measureWritePause("shrinking", () -> removeNodes(cluster, run, nodes));
      run.measureWritePause("rolling restart", () -> restartNodes(cluster, run, nodes));
    }
    load.getFailures().forEach(run::addError);
  }

  private static void addNodes(LocalCluster cluster, CheckRun run, List<String> nodes)
      throws IOException {
    run.getLog().printLine("Growing %s to %d nodes", SITE, MAX_NODE_COUNT);
    while (nodes.size() < MAX_NODE_COUNT) {
      nodes.add(cluster.addNode(SITE));
    }
    cluster.waitUntilReady(SITE);
    waitForPlacement(run, nodes.size());
  }

  private static void removeNodes(LocalCluster cluster, CheckRun run, List<String> nodes)
      throws IOException {
    Collections.shuffle(nodes, run.getRandom());
    List<String> leavingNodes = nodes.subList(FINAL_NODE_COUNT, nodes.size());
    run.getLog().printLine("Removing %s", leavingNodes);
    for (String node : leavingNodes) {
      NodeRequest request = NodeRequest.newBuilder().setName(node).build();
      run.getClients().callSite(SITE, client -> client.getNodeService().removeNode(request));
    }
    waitForPlacement(run, FINAL_NODE_COUNT);
    for (String node : leavingNodes) {
      cluster.stop(node);
    }
    leavingNodes.clear();
  }

  private static void restartNodes(LocalCluster cluster, CheckRun run, List<String> nodes)
      throws IOException {
    for (String node : nodes) {
      run.getLog().printLine("Restarting %s", node);
      cluster.stop(node);
      cluster.start(node);
      cluster.waitUntilReady(node);
    }
  }

  private static void waitForPlacement(CheckRun run, int nodeCount) throws IOException {
    Polling.waitUntil(
        "the replicas to be on " + nodeCount + " nodes",
        run.getReports().timeout(),
        () -> {
          SiteStatus status =
              run.getClients()
                  .callSite(
                      SITE,
                      client ->
                          client.getNodeService().listNodes(ListNodesRequest.getDefaultInstance()));
          List<MemberStatus> members =
              status.getNodesList().stream()
                  .filter(node -> node.getMember().getState() != MemberState.MEMBER_STATE_REMOVED)
                  .toList();
          return status.getMovingGroupCount() == 0
              && members.size() == nodeCount
              && members.stream().allMatch(node -> node.getReplicaCount() > 0);
        });
  }
}
