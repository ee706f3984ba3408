package dev.anabranch.testkit.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;

/**
 * The files of a local cluster: {@code cluster.json}, and a directory for each process.
 *
 * <pre>
 * east-1/node.yaml  east-1/data/  east-1/output.log  east-1/pid
 * network/output.log  network/pid
 * </pre>
 */
final class ClusterDirectory {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path root;

  ClusterDirectory(Path root) throws IOException {
    this.root = Files.exists(root) ? root.toRealPath() : root;
  }

  Path getRoot() {
    return root;
  }

  ManagedProcess getNetworkProcess() {
    return new ManagedProcess(root.resolve("network"));
  }

  ManagedProcess getNodeProcess(LocalNode node) {
    return new ManagedProcess(root.resolve(node.name()));
  }

  Path getConfigFile(LocalNode node) {
    return root.resolve(node.name()).resolve("node.yaml");
  }

  Path getDataDirectory(LocalNode node) {
    return root.resolve(node.name()).resolve("data");
  }

  Path getDiskEmulatorLibrary() {
    return root.resolve("disk_emulator.so");
  }

  DiskEmulator getDiskEmulator(LocalNode node) {
    return new DiskEmulator(getDiskEmulatorLibrary(), getDataDirectory(node));
  }

  boolean hasState() {
    return Files.exists(getStateFile());
  }

  ClusterState readState() throws IOException {
    if (!hasState()) {
      throw new IOException(root + " holds no cluster; create one with 'anabranch cluster up'");
    }
    return JSON.readValue(getStateFile().toFile(), ClusterState.class);
  }

  void writeState(ClusterState state) throws IOException {
    Path temporaryFile = root.resolve("cluster.json.tmp");
    JSON.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), state);
    Files.move(temporaryFile, getStateFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Reads, modifies and writes the state, excluding other threads and processes. */
  synchronized ClusterState updateState(Consumer<ClusterState> modification) throws IOException {
    try (FileChannel lockFile =
            FileChannel.open(
                root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = lockFile.lock()) {
      ClusterState state = readState();
      modification.accept(state);
      writeState(state);
      return state;
    }
  }

  private Path getStateFile() {
    return root.resolve("cluster.json");
  }
}
