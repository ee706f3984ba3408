package dev.anabranch.testkit.check;

import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;

/** A sequence of faults on a local cluster. */
public interface Scenario {
  String getName();

  void configureCluster(ClusterOptions.Builder options);

  /** Runs while the workload runs, and returns with all nodes started and all links healed. */
  void injectFaults(LocalCluster cluster, CheckRun run) throws IOException;
}
