package dev.anabranch.cli.tool;

import com.google.common.base.Splitter;
import dev.anabranch.cli.DurationConverter;
import dev.anabranch.cli.OutputOptions;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.LocalCluster.Lifetime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "up",
    description = {
      "Start a local cluster and return when it is ready.",
      "The namespace 'default' is replicated, and active at east. If DIR holds a stopped cluster,"
          + " that cluster starts again with its data and its original options."
    },
    showDefaultValues = true)
final class ClusterUpCommand implements Callable<Integer> {
  private static final int PARTITIONS_PER_NODE = 4;

  record DelayRange(Duration min, Duration max) {}

  @Spec private CommandSpec command;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Data and logs.")
  private Path directory;

  @Option(names = "--sites", paramLabel = "N", description = "1, or 3: east, central and west.")
  private int siteCount = 3;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes per site.")
  private int nodesPerSite = 3;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The port of east; the other ports follow it. 0 picks free ports.")
  private int basePort = 7233;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partition count. 0 means 4 for each node of a site.")
  private int partitionCount;

  @Option(
      names = "--wan-delay",
      paramLabel = "MIN[..MAX]",
      defaultValue = "0",
      converter = DelayRangeConverter.class,
      description = "Round trip: MIN for east-central, MAX for east-west, the mean for the third.")
  private DelayRange delay;

  @Option(
      names = "--wan-jitter",
      paramLabel = "DURATION",
      defaultValue = "0",
      description = "Maximum random addition to the round trip.")
  private Duration jitter;

  @Option(
      names = "--wan-loss",
      paramLabel = "PERCENT",
      defaultValue = "0%",
      converter = PercentConverter.class,
      description = "Packet loss between sites, as TCP experiences it.")
  private double lossRate;

  @Option(
      names = "--wan-mbit",
      paramLabel = "N",
      description = "Bandwidth of each direction of each link in Mbit/s. 0 means unlimited.")
  private long megabitsPerSecond;

  @Option(
      names = "--relay-node-links",
      description = "Relay traffic inside a site too, so that single nodes can be cut off.")
  private boolean relayNodeLinks;

  @Option(
      names = "--emulate-disks",
      description = "Let disks be slowed down. Needs Linux and a C compiler.")
  private boolean emulateDisks;

  @Mixin private NodeOptions nodeOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster;
    if (LocalCluster.isClusterDirectory(directory)) {
      command
          .commandLine()
          .getErr()
          .println("Starting the existing cluster with its original options.");
      cluster = LocalCluster.open(directory);
      cluster.startAll(Lifetime.DETACHED);
    } else {
      cluster = LocalCluster.create(directory, createOptions(), Lifetime.DETACHED);
    }
    ClusterCommand.printStatus(cluster, output);
    return ExitCode.OK;
  }

  private ClusterOptions createOptions() {
    ClusterOptions.Builder options = ClusterOptions.newBuilder();
    nodeOptions.applyTo(options);
    return options
        .setSize(siteCount, nodesPerSite)
        .setBasePort(basePort)
        .setPartitionCount(
            partitionCount == 0 ? PARTITIONS_PER_NODE * nodesPerSite : partitionCount)
        .setRoundTrips(delay.min(), delay.max())
        .setLinkQuality(jitter, lossRate, megabitsPerSecond * 1_000_000)
        .setRelayNodeLinks(relayNodeLinks)
        .setEmulateDisks(emulateDisks)
        .build();
  }

  static final class DelayRangeConverter implements ITypeConverter<DelayRange> {
    @Override
    public DelayRange convert(String text) {
      List<String> bounds = Splitter.on("..").limit(2).splitToList(text);
      DurationConverter converter = new DurationConverter();
      return new DelayRange(
          converter.convert(bounds.getFirst()), converter.convert(bounds.getLast()));
    }
  }

  static final class PercentConverter implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      if (!text.matches("0|\\d+(\\.\\d+)?%")) {
        throw new TypeConversionException("'" + text + "' is not a percentage, such as 0.5%");
      }
      return Double.parseDouble(text.replace("%", "")) / 100;
    }
  }
}
