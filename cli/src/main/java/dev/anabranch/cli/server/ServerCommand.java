package dev.anabranch.cli.server;

import dev.anabranch.server.config.ConfigFile;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.node.HeapRequirement;
import dev.anabranch.server.node.ServerMain;
import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.server.node.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node from a configuration file. */
@Command(
    name = "server",
    description = "Run one node. SIGTERM hands its work over and stops it.",
    footer = {
      "",
      "Examples:",
      "  anabranch server --config /etc/anabranch/node.yaml",
      "  anabranch server --config node.yaml --check-config"
    })
public final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The YAML file. ANABRANCH_* variables override its keys.")
  private Path configFile;

  @Option(
      names = "--check-config",
      description =
          "Check the file, its certificates and its data directory, print the effective configuration, and exit.")
  private boolean checkOnly;

  @Option(
      names = "--restored",
      description =
          "Declare that the data directory is an old copy. The node catches up before it votes.")
  private boolean restored;

  @Option(
      names = "--accept-data-loss",
      description =
          "Let groups that have lost most of their disks resume from the data that is left. Pass it for one start only.")
  private boolean acceptDataLoss;

  @Option(
      names = "--restore-from",
      paramLabel = "DIR",
      description =
          "Found an empty site from the output of `backup create`. Give it to every node.")
  private @Nullable Path backupDirectory;

  @Option(
      names = "--all-sites-lost",
      description = "With --restore-from, restore the namespaces too, as no other site has them.")
  private boolean allSitesLost;

  @Option(
      names = "--insecure",
      description = "Listen beyond loopback without TLS and authentication.")
  private boolean insecure;

  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = ConfigFile.readConfig(configFile, System.getenv());
    ServerOptions options =
        new ServerOptions(
            restored, insecure, backupDirectory, allSitesLost, configFile, acceptDataLoss);
    if (checkOnly) {
      ServerProcess.checkConfig(config, options);
      HeapRequirement.checkHeap(Runtime.getRuntime().maxMemory());
      command
          .commandLine()
          .getOut()
          .println("# The configuration is valid.\n" + ConfigFile.formatConfig(config).strip());
    } else {
      ServerMain.runServer(config, options, _ -> {});
    }
    return 0;
  }
}
