package dev.anabranch.server.node;

import dev.anabranch.server.config.ConfigException;
import dev.anabranch.server.config.ConfigFile;
import dev.anabranch.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a server until the process is terminated. Launchers use {@link #main}, which starts faster
 * than the {@code anabranch server} command and takes the same options.
 */
public final class ServerMain {
  private static final List<String> SWITCHES =
      List.of("--restored", "--insecure", "--all-sites-lost", "--accept-data-loss");

  private ServerMain() {}

  public static void main(String[] arguments) {
    List<String> argumentList = new ArrayList<>(List.of(arguments));
    Path configFile = removePathOption(argumentList, "--config");
    Path backupDirectory = removePathOption(argumentList, "--restore-from");
    if (configFile == null || !SWITCHES.containsAll(argumentList)) {
      System.err.println("usage: ServerMain --config FILE [--restore-from DIR] " + SWITCHES);
      System.exit(2);
      return;
    }
    try {
      runServer(
          ConfigFile.readConfig(configFile, System.getenv()),
          new ServerOptions(
              argumentList.contains("--restored"),
              argumentList.contains("--insecure"),
              backupDirectory,
              argumentList.contains("--all-sites-lost"),
              configFile,
              argumentList.contains("--accept-data-loss")),
          _ -> {});
    } catch (IOException | ConfigException e) {
      System.err.println("error: " + e.getMessage());
      System.exit(1);
    }
  }

  /** Does not return. SIGTERM and SIGINT stop the server after a handover, with exit code 0. */
  public static void runServer(
      NodeConfig config, ServerOptions options, Consumer<ServerProcess> startListener)
      throws IOException {
    ProcessLogging.configureLogging(config);
    HeapRequirement.checkHeap(Runtime.getRuntime().maxMemory());
    new ServerSupervisor(config, options).runServers(startListener);
  }

  private static @Nullable Path removePathOption(List<String> arguments, String name) {
    int index = arguments.indexOf(name);
    if (index < 0 || index + 1 == arguments.size()) {
      return null;
    }
    arguments.remove(index);
    return Path.of(arguments.remove(index));
  }
}
