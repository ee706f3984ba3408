package dev.anabranch.testkit.check;

import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;

/** A sequence of faults on a local cluster. */
public interface Scenario {
  /** Starts new workflows, injects the faults, lets the sites converge and judges the record. */
  @FunctionalInterface
  interface Round {
    CheckReport runRound(int roundIndex) throws IOException;
  }

  String getName();

  void configureCluster(ClusterOptions.Builder options);

  /** Returns whether clients call each site's balancer, because nodes come and go. */
  default boolean usesBalancers() {
    return false;
  }

  /** Runs while the workload runs, and returns with all nodes ready and all links healed. */
  void injectFaults(LocalCluster cluster, CheckRun run) throws IOException;

  /** Returns the report of all rounds. By default there is one. */
  default CheckReport runRounds(LocalCluster cluster, Round round, ProgressLog log)
      throws IOException {
    return round.runRound(0);
  }
}
