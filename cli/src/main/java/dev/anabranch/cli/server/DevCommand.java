package dev.anabranch.cli.server;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.server.node.ServerMain;
import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.server.node.ServerProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a site of one node, without a configuration file. */
@Command(
    name = "dev",
    description = "Run one durable node on loopback, with the namespace 'default'.",
    footer = {
      "",
      "Examples:",
      "  anabranch dev",
      "  anabranch dev --port 7333 --dir /tmp/anabranch"
    })
public final class DevCommand implements Callable<Integer> {
  private static final String HOST = "127.0.0.1";
  private static final NodeId NODE = new NodeId("dev", "dev-1");
  private static final int PARTITION_COUNT = 4;
  private static final int HTTP_PORT_OFFSET = 2;

  @Option(
      names = "--port",
      defaultValue = "7233",
      description = "The port for clients, or 0 for any. Default: ${DEFAULT-VALUE}.")
  private int port;

  @Option(
      names = "--http-port",
      paramLabel = "<port>",
      description = "The HTTP port, or 0 for any. Default: the client port + 2.")
  private @Nullable Integer httpPort;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = "anabranch-dev",
      description = "The data directory. Default: ./${DEFAULT-VALUE}.")
  private Path dataDirectory;

  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = createConfig();
    ServerMain.runServer(
        config,
        new ServerOptions(false, false),
        server ->
            Futures.runOnSuccess(
                server.initSite().thenCompose(_ -> server.getReadiness()),
                () -> printAddresses(server, config)));
    return 0;
  }

  private void printAddresses(ServerProcess server, NodeConfig config) {
    PrintWriter output = command.commandLine().getOut();
    output.printf("Anabranch is ready. Ctrl-C stops it.%n");
    output.printf("  Clients:    %s:%d%n", HOST, server.getClientPort());
    output.printf("  Namespace:  default%n");
    output.printf("  Console:    http://%s:%d%n", HOST, server.getHttpPort());
    output.printf("  Data:       %s%n", config.dataDirectory()).flush();
  }

  private NodeConfig createConfig() {
    Address peerAddress = new Address(HOST, 0);
    int defaultHttpPort = port == 0 ? 0 : port + HTTP_PORT_OFFSET;
    NodeConfig.Site site =
        new NodeConfig.Site(
            NODE.site(), List.of(new NodeConfig.SiteNode(NODE.name(), peerAddress, null)));
    return new NodeConfigBuilder("dev", NODE, dataDirectory, List.of(site))
        .setValue("partitions", PARTITION_COUNT)
        .setValue("replicas", 1)
        .setValue("listen.client", new Address(HOST, port))
        .setValue("listen.peer", peerAddress)
        .setValue(
            "listen.http", new Address(HOST, Objects.requireNonNullElse(httpPort, defaultHttpPort)))
        .setValue("namespaces", List.of(new NodeConfig.InitialNamespace("default", NODE.site())))
        .setValue("resources.store-memory", "128MiB")
        .setValue("log.level", "warn")
        .build();
  }
}
