package dev.anabranch.testkit.cluster;

import com.google.common.collect.Maps;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.testkit.link.LinkEmulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The process that runs a local cluster's {@link LinkEmulator}.
 *
 * <p>The control port takes no input. Each connection to it makes the process apply {@code
 * cluster.json} again, and is answered with one byte when that is done.
 */
public final class NetworkProcess {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  /** The pause between two rounds of probes grows with the cluster, which bounds their cost. */
  private static final Duration PROBE_INTERVAL_PER_NODE = Duration.ofMillis(50);

  private final ClusterDirectory directory;
  private final LinkEmulator emulator = new LinkEmulator(THREAD_COUNT);
  private volatile List<Integer> activeClientPorts = List.of();
  private volatile List<Integer> readyClientPorts = List.of();
  private final Map<Slowdown, CpuThrottle> throttles = new HashMap<>();

  private NetworkProcess(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Takes the cluster directory and a PID whose exit stops the cluster, or 0 for none. */
  public static void main(String[] arguments) {
    try {
      ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
      long ownerPid = Long.parseLong(arguments[1]);
      if (ownerPid != 0) {
        stopClusterOnExit(ownerPid, LocalCluster.open(directory.getRoot()));
      }
      NetworkProcess process = new NetworkProcess(directory);
      Thread.startVirtualThread(process::runHealthChecks);
      process.serveControlPort();
    } catch (IOException | RuntimeException exception) {
      System.err.println(exception);
      System.exit(1);
    }
  }

  static void start(ClusterDirectory directory, long ownerPid) throws IOException {
    directory
        .getNetworkProcess()
        .start(
            List.of("-Xmx128m", "-XX:MaxDirectMemorySize=8g", "-XX:+UseSerialGC"),
            NetworkProcess.class.getName(),
            List.of(directory.getRoot().toString(), Long.toString(ownerPid)));
  }

  /** Returns when the process has applied the current {@code cluster.json}. */
  static void reloadState(ClusterDirectory directory) throws IOException {
    int controlPort = directory.readState().getControlPort();
    Polling.waitUntil(
        "the link emulator",
        TIMEOUT,
        () -> {
          directory.getNetworkProcess().checkRunning();
          try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), controlPort)) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            return socket.getInputStream().read() >= 0;
          } catch (ConnectException _) {
            return false;
          }
        });
  }

  private void runHealthChecks() {
    HttpHealthCheck check = new HttpHealthCheck();
    try {
      while (true) {
        List<LocalNode> nodes = directory.readState().nodes();
        List<Integer> readyPorts = check.listClientPorts(nodes, "/ready", Set.of(200));
        List<LocalNode> candidates =
            nodes.stream()
                .filter(
                    node ->
                        readyPorts.contains(node.clientPort())
                            || activeClientPorts.contains(node.clientPort()))
                .toList();
        // A node that answers 404 keeps its connections. New ones prefer the ready ports.
        List<Integer> activePorts =
            check.listClientPorts(
                candidates, "/active/" + LocalCluster.NAMESPACE, Set.of(200, 404));
        if (!activePorts.equals(activeClientPorts) || !readyPorts.equals(readyClientPorts)) {
          activeClientPorts = activePorts;
          readyClientPorts = readyPorts;
          applyState();
        }
        Polling.sleepFor(PROBE_INTERVAL_PER_NODE.multipliedBy(nodes.size()));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private synchronized void applyState() throws IOException {
    ClusterState state = directory.readState();
    emulator.applyConfig(state.toNetworkConfig(activeClientPorts, readyClientPorts));
    updateThrottles(state);
  }

  private void updateThrottles(ClusterState state) throws IOException {
    Map<Slowdown, CpuThrottle> ended =
        Maps.filterKeys(throttles, slowdown -> !state.slowdowns().contains(slowdown));
    ended.values().forEach(CpuThrottle::close);
    ended.clear();
    for (Slowdown slowdown : state.slowdowns()) {
      Optional<ProcessHandle> process =
          directory.getNodeProcess(state.resolveTarget(slowdown.node()).getFirst()).findHandle();
      if (slowdown.resource() == Slowdown.Resource.CPU
          && process.isPresent()
          && !throttles.containsKey(slowdown)) {
        throttles.put(slowdown, new CpuThrottle(process.get(), slowdown.delayMillis()));
      }
    }
  }

  private void serveControlPort() throws IOException {
    int controlPort = directory.readState().getControlPort();
    try (emulator;
        ServerSocket control = new ServerSocket(controlPort, 0, InetAddress.getLoopbackAddress())) {
      while (true) {
        try (Socket request = control.accept()) {
          applyState();
          request.getOutputStream().write(0);
        }
      }
    }
  }

  /** Covers the case that no shutdown hook can: SIGKILL of the owner. */
  private static void stopClusterOnExit(long ownerPid, LocalCluster cluster) {
    Futures.runOnSuccess(
        ProcessHandle.of(ownerPid)
            .map(ProcessHandle::onExit)
            .orElse(CompletableFuture.completedFuture(ProcessHandle.current())),
        cluster::close);
  }
}
