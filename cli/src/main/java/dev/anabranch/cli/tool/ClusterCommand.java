package dev.anabranch.cli.tool;

import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cli.TextTable;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Slowdown;
import dev.anabranch.testkit.link.LinkFault;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Run local sites with a process per node, and inject faults.",
    subcommands = ClusterUpCommand.class,
    footer = {
      "",
      "Examples:",
      "  anabranch cluster up --dir sites --wan-delay 40ms..150ms --wan-loss 1%%",
      "  anabranch cluster lag east --dir sites",
      "  anabranch cluster kill east --dir sites",
      "  anabranch cluster heal --dir sites",
      "  anabranch cluster restart east --dir sites",
      "  anabranch cluster down --dir sites"
    })
public final class ClusterCommand {
  /** The options of every subcommand that acts on an existing cluster. */
  static class ClusterSelection {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster.")
    private Path directory;

    @Mixin private OutputOptions output;

    /** Runs {@code action}, then prints the resulting status. */
    void applyAction(ClusterAction action) throws IOException {
      LocalCluster cluster = LocalCluster.open(directory);
      action.applyTo(cluster);
      printStatus(cluster, output);
    }
  }

  static final class TargetSelection extends ClusterSelection {
    @Parameters(paramLabel = "TARGET", description = "A site (east) or a node (east-1).")
    private String target;
  }

  interface ClusterAction {
    void applyTo(LocalCluster cluster) throws IOException;
  }

  @Command(name = "status", description = "Print addresses, processes and link faults.")
  void showStatus(@Mixin ClusterSelection selection) throws IOException {
    selection.applyAction(_ -> {});
  }

  @Command(name = "down", description = "Kill every process. The data stays in DIR.")
  void closeCluster(@Mixin ClusterSelection selection) throws IOException {
    selection.applyAction(LocalCluster::close);
  }

  @Command(name = "kill", description = "Send SIGKILL.")
  void killTarget(@Mixin TargetSelection selection) throws IOException {
    selection.applyAction(cluster -> cluster.kill(selection.target));
  }

  @Command(name = "stop", description = "Send SIGTERM and wait for the exit.")
  void stopTarget(@Mixin TargetSelection selection) throws IOException {
    selection.applyAction(cluster -> cluster.stop(selection.target));
  }

  @Command(name = "pause", description = "Send SIGSTOP.")
  void pauseTarget(@Mixin TargetSelection selection) throws IOException {
    selection.applyAction(cluster -> cluster.pause(selection.target));
  }

  @Command(name = "resume", description = "Send SIGCONT.")
  void resumeTarget(@Mixin TargetSelection selection) throws IOException {
    selection.applyAction(cluster -> cluster.resume(selection.target));
  }

  @Command(name = "restart", description = "Kill the target if it runs, then start it.")
  void restartTarget(
      @Mixin TargetSelection selection,
      @Option(names = "--no-wait", description = "Do not wait until it is ready.") boolean noWait)
      throws IOException {
    selection.applyAction(
        cluster -> {
          cluster.kill(selection.target);
          boolean isWiped = !Files.exists(cluster.getDataDirectory(selection.target));
          cluster.start(selection.target);
          if (!noWait) {
            cluster.waitUntilReady(selection.target);
          } else if (isWiped) {
            cluster.initSite(selection.target);
          }
        });
  }

  @Command(name = "wipe", description = "Kill the target and delete its data; then use restart.")
  void wipeTarget(@Mixin TargetSelection selection) throws IOException {
    selection.applyAction(cluster -> cluster.wipe(selection.target));
  }

  @Command(name = "isolate", description = "Cut the target from all other nodes.")
  void isolateTarget(@Mixin TargetSelection selection) throws IOException {
    selection.applyAction(cluster -> cluster.isolate(selection.target));
  }

  @Command(name = "cut", description = "Cut the link between two sites or nodes.")
  void cutLink(
      @Mixin ClusterSelection selection,
      @Parameters(paramLabel = "FROM", description = "A site or a node.") String from,
      @Parameters(paramLabel = "TO", description = "A site or a node.") String to,
      @Option(names = "--one-way", description = "Block only what FROM sends.") boolean oneWay)
      throws IOException {
    LinkFault forward = new LinkFault(LinkFault.Kind.CUT, from, to);
    LinkFault backward = new LinkFault(LinkFault.Kind.CUT, to, from);
    selection.applyAction(cluster -> cluster.addFaults(forward, oneWay ? forward : backward));
  }

  @Command(name = "lag", description = "Hold replication until heal. Leases keep flowing.")
  void holdReplication(
      @Mixin ClusterSelection selection,
      @Parameters(paramLabel = "FROM", defaultValue = "*", description = "Default: every site.")
          String from,
      @Option(
              names = "--to",
              paramLabel = "SITE",
              defaultValue = "*",
              description = "Default: all.")
          String to)
      throws IOException {
    selection.applyAction(
        cluster -> cluster.addFaults(new LinkFault(LinkFault.Kind.HELD_REPLICATION, from, to)));
  }

  @Command(
      name = "slow",
      description = {
        "Slow down the target's network, CPU or disk until heal.",
        "network delays what it sends, and needs 'up --relay-node-links'.",
        "cpu stops its process for the delay after each 20 ms.",
        "disk delays each sync, and needs 'up --emulate-disks'."
      })
  void slowDownTarget(
      @Mixin TargetSelection selection,
      @Option(
              names = "--resource",
              paramLabel = "NAME",
              defaultValue = "cpu",
              description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
          Slowdown.Resource resource,
      @Option(
              names = "--delay",
              paramLabel = "DURATION",
              defaultValue = "100ms",
              description = "Default: ${DEFAULT-VALUE}.")
          Duration delay)
      throws IOException {
    selection.applyAction(cluster -> cluster.slowDown(selection.target, resource, delay));
  }

  @Command(name = "heal", description = "End all cuts, held replication and slowdowns.")
  void healLinks(@Mixin ClusterSelection selection) throws IOException {
    selection.applyAction(LocalCluster::heal);
  }

  @Command(name = "add-node", description = "Start one more node at a site.")
  void addNode(
      @Mixin ClusterSelection selection,
      @Parameters(paramLabel = "SITE", description = "The site of the new node.") String site)
      throws IOException {
    selection.applyAction(cluster -> cluster.waitUntilReady(cluster.addNode(site)));
  }

  static void printStatus(LocalCluster cluster, OutputOptions output) throws IOException {
    ClusterStatus status = cluster.getStatus();
    output.print(status, writer -> printStatusTable(status, writer));
  }

  private static void printStatusTable(ClusterStatus status, PrintWriter writer) {
    TextTable table = new TextTable("NAME", "ADDRESS", "STATE", "PID", "HTTP");
    if (status.activeAddress() != null) {
      table.addRow("active site", status.activeAddress(), "", "", "");
    }
    for (ClusterStatus.Site site : status.sites()) {
      table.addRow(site.name(), site.address(), "", "", "");
      for (ClusterStatus.Node node : site.nodes()) {
        String pid = Objects.toString(node.pid(), "-");
        table.addRow("  " + node.name(), node.address(), node.state(), pid, node.httpAddress());
      }
    }
    table.print(writer);
    for (Slowdown slowdown : status.slowdowns()) {
      writer.printf(
          "SLOW %s of %s: %d ms%n", slowdown.resource(), slowdown.node(), slowdown.delayMillis());
    }
    for (LinkFault fault : status.faults()) {
      writer.printf("%s from %s to %s%n", fault.kind(), fault.from(), fault.to());
    }
  }
}
