package dev.anabranch.testkit.check;

import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;

/** A sequence of faults on a local cluster. */
public interface Scenario {
  String getName();

  void configureCluster(ClusterOptions.Builder options);

  /** Returns whether clients call each site's balancer, because nodes come and go. */
  default boolean usesBalancers() {
    return false;
  }

  /** Runs while the workload runs, and returns with all nodes ready and all links healed. */
  void injectFaults(LocalCluster cluster, CheckRun run) throws IOException;
}
