package dev.anabranch.testkit.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.CpuAffinity;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Three local sites for the measurement of steps per core. Each node of the active site has cores
 * of its own, and reads its store from the disk. All other processes share the remaining cores.
 */
public final class ConfinedCluster implements AutoCloseable {
  private static final int PARTITION_COUNT = 12;

  private final LocalCluster cluster;
  private final PageCacheEvictor evictor;

  /** Creates the cluster, or starts the one in {@code directory} with its original options. */
  public ConfinedCluster(Path directory, int coreCount, Consumer<ClusterOptions.Builder> overrides)
      throws IOException {
    if (LocalCluster.isClusterDirectory(directory)) {
      cluster = LocalCluster.open(directory);
      int storedCount = cluster.getOptions().firstSiteCores().size();
      checkArgument(
          storedCount == coreCount,
          "the cluster in %s has %s cores, not %s",
          directory,
          storedCount,
          coreCount);
      CpuAffinity.excludeCores(cluster.getOptions().firstSiteCores());
      cluster.startAll(LocalCluster.Lifetime.THIS_PROCESS);
    } else {
      List<Integer> cores = CpuAffinity.listAllowedCores();
      checkArgument(
          coreCount > 0 && coreCount < cores.size(),
          "the core count is %s, expected 1 to %s",
          coreCount,
          cores.size() - 1);
      ClusterOptions.Builder options =
          ClusterOptions.newBuilder()
              .setPartitionCount(PARTITION_COUNT)
              .setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150))
              .setFirstSiteCores(cores.subList(0, coreCount))
              .addJvmOptions(List.of("-Xms2g", "-Xmx2g"))
              .addDefaultSetting("resources.store-memory", "256MiB")
              .addDefaultSetting("resources.workflow-cache-size", "16MiB");
      overrides.accept(options);
      CpuAffinity.excludeCores(cores.subList(0, coreCount));
      cluster = LocalCluster.create(directory, options.build(), LocalCluster.Lifetime.THIS_PROCESS);
    }
    List<Path> storeDirectories = new ArrayList<>();
    for (ClusterStatus.Node node : cluster.getStatus().sites().getFirst().nodes()) {
      storeDirectories.add(cluster.getDataDirectory(node.name()).resolve("store"));
    }
    evictor = new PageCacheEvictor(storeDirectories);
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public void close() {
    evictor.close();
    cluster.close();
  }
}
