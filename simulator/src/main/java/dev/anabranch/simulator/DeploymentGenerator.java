package dev.anabranch.simulator;

import static dev.anabranch.simulator.WeightedChoice.drawUniformly;

import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.partition.context.PackingOptions;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the shape of a deployment. Small limits make rare paths common, such as a cold load. */
final class DeploymentGenerator {
  /** With the small values, the short histories of a simulation fill several blocks. */
  private static final List<PackingOptions> PACKING_OPTIONS =
      List.of(PackingOptions.DEFAULTS, new PackingOptions(1, 1), new PackingOptions(1 << 10, 2));

  /** Sites of one node are cheap, and exercise the protocols between sites as larger ones do. */
  private static final List<Integer> NODE_COUNTS = List.of(1, 1, 1, 1, 1, 3, 3, 3, 3, 4);

  private static final String LOG_LIMIT_KEY = "replication.log-limit";
  private static final String TRUST_DISKS_KEY = "membership.trust-restarted-disks";
  private static final String SMALL_LOG_LIMIT = "1KiB";
  private static final String TOMBSTONE_RETENTION_KEY = "reconciliation.tombstone-retention";
  private static final Duration SHORT_TOMBSTONE_RETENTION = Duration.ofSeconds(15);

  private DeploymentGenerator() {}

  static ScenarioOptions generateOptions(long seed, RandomGenerator random) {
    ScenarioOptions options =
        ScenarioOptions.DEFAULT
            .withNodesPerSite(drawUniformly(random, NODE_COUNTS))
            .withPartitionCount(random.nextInt(1, 4))
            .withConsensus(generateConsensusOptions(random))
            .withPartition(generatePartitionOptions(seed, random))
            .withConfigValue("membership.dead-node-timeout", random.nextBoolean() ? "8s" : "5m")
            .withConfigValue("reconciliation.rebuild-from-checkpoints", random.nextInt(4) > 0)
            .withConfigValue(LOG_LIMIT_KEY, random.nextInt(5) == 0 ? SMALL_LOG_LIMIT : "1GiB")
            .withSettings(generateSettings(random));
    // Without a short retention of runs, few tombstones exist.
    return options.settings().hasRetention() && random.nextBoolean()
        ? options.withConfigValue(
            TOMBSTONE_RETENTION_KEY, SHORT_TOMBSTONE_RETENTION.toSeconds() + "s")
        : options;
  }

  /** Turns {@code membership.trust-restarted-disks} on for a quarter of the seeds, odd and even. */
  static ScenarioOptions withDiskTrustOfSeed(ScenarioOptions options) {
    return options.withConfigValue(TRUST_DISKS_KEY, Math.floorMod(options.seed(), 8) >= 6);
  }

  static boolean trustsRestartedDisks(ScenarioOptions options) {
    return Boolean.TRUE.equals(options.configValues().get(TRUST_DISKS_KEY));
  }

  static boolean hasShortTombstoneRetention(ScenarioOptions options) {
    return options.configValues().containsKey(TOMBSTONE_RETENTION_KEY);
  }

  static boolean hasSmallLogLimit(ScenarioOptions options) {
    return SMALL_LOG_LIMIT.equals(options.configValues().get(LOG_LIMIT_KEY));
  }

  private static ConsensusOptions generateConsensusOptions(RandomGenerator random) {
    int segmentBytes = 16 << (10 + random.nextInt(4));
    return new ConsensusOptions(
        segmentBytes, (long) segmentBytes * random.nextInt(2, 10), 1 << 20, false);
  }

  private static PartitionOptions generatePartitionOptions(long seed, RandomGenerator random) {
    return new PartitionOptions(
        drawUniformly(random, List.of(0, 16 << 10, 64 << 20)),
        drawUniformly(random, List.of(0, 32 << 10, 64 << 20)),
        PACKING_OPTIONS.get(Math.floorMod(seed, PACKING_OPTIONS.size())),
        drawUniformly(random, List.of(256, 2 << 10, 64 << 10)),
        drawUniformly(random, List.of(2, 1024)),
        true,
        true,
        PartitionOptions.DEFAULTS.tombstoneRetention(),
        PartitionOptions.DEFAULTS.largeWorkBytes());
  }

  private static SettingsUpdate.Builder generateSettings(RandomGenerator random) {
    int failoverChoice = random.nextInt(4);
    int writeChoice = random.nextInt(64);
    SettingsUpdate.Builder settings =
        SettingsUpdate.newBuilder()
            .setAutomaticFailover(failoverChoice > 0)
            .setForwardWrites(writeChoice % 4 == 0);
    switch (writeChoice / 4) {
      case 0 -> settings.getMultiSiteActivityTypesBuilder().addNames(Step.ACTIVITY_TYPE);
      case 1 -> settings.setDurability(Durability.DURABILITY_MULTI_SITE);
      default -> {}
    }
    if (failoverChoice == 1) {
      settings.getSalvageByInputActivityTypesBuilder().addNames(Step.ACTIVITY_TYPE);
    }
    return random.nextInt(5) == 0
        ? settings.setRetention(Durations.fromSeconds(random.nextInt(1, 10)))
        : settings;
  }
}
