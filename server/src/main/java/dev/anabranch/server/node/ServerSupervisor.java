package dev.anabranch.server.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.cluster.storage.ThreadPriorities;
import dev.anabranch.cluster.wal.CorruptLogException;
import dev.anabranch.server.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link ServerProcess} of this JVM, and starts it again after it has met corrupt data.
 *
 * <p>A halted node runs no further task. Everything that it holds is closed, as by a crash, and the
 * next one recovers from the disk alone: it sets the corrupt data aside, and neither votes nor
 * answers until peers have repaired it. Any other halt ends the JVM, because after a failed sync
 * only the operator can tell whether the disk works.
 */
final class ServerSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(ServerSupervisor.class);
  private static final int HALT_EXIT_CODE = 70;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HALTED_START_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A disk that needs more repairs than this within {@link CorruptionHistory#WINDOW} is failing.
   */
  private static final int MAX_REPAIR_COUNT = 3;

  private final NodeConfig config;
  private ServerOptions options;
  private final CorruptionHistory corruptionHistory;
  private volatile @Nullable ServerProcess runningServer;

  ServerSupervisor(NodeConfig config, ServerOptions options) {
    this.config = config;
    this.options = options;
    corruptionHistory = new CorruptionHistory(config.dataDirectory());
  }

  /** Does not return. Throws if the node cannot start. */
  void runServers(Consumer<ServerProcess> startListener) throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopServer, "shutdown"));
    // A later start repairs the corruption that ended the previous one, which is already counted.
    for (boolean isFirstStart = true; ; isFirstStart = false) {
      try {
        runUntilCorruption(startListener, isFirstStart);
      } catch (StorageCorruptionException corruption) {
        LOG.error("The store is corrupt", corruption);
      }
      countRepair();
      LOG.warn("Restarting node {} to repair its data from peers", config.getNodeId());
    }
  }

  /** Ends the JVM without shutdown hooks, which would hand over work from untrusted state. */
  static void haltProcess(String reason, Throwable cause) {
    LOG.error("Halting: {}", reason, cause);
    Runtime.getRuntime().halt(HALT_EXIT_CODE);
  }

  private void runUntilCorruption(Consumer<ServerProcess> startListener, boolean isFirstStart)
      throws IOException {
    CompletableFuture<Void> corruption = new CompletableFuture<>();
    BiConsumer<String, Throwable> haltHandler =
        (reason, cause) -> {
          if (isCorruption(cause)) {
            corruption.complete(null);
          } else {
            haltProcess(reason, cause);
          }
        };
    Closer resources = Closer.create();
    ServerProcess server =
        awaitStart(
            () -> ServerProcess.start(config, options, haltHandler, resources),
            corruption,
            HALTED_START_TIMEOUT);
    if (server == null) {
      closeHaltedServer(resources);
      return;
    }
    if (isFirstStart && server.hasFoundCorruption()) {
      countRepair();
    }
    ThreadPriorities.lowerBatchThreads();
    runningServer = server;
    startListener.accept(server);
    CompletableFuture.anyOf(server.getReadiness(), corruption).join();
    if (!corruption.isDone()) {
      if (options.backupDirectory() != null) {
        DataDirectory.markRestoreComplete(config);
      }
      // The backup can be deleted now, and a repair takes its data from peers.
      options = options.withoutRecoveryOptions();
    }
    corruption.join();
    runningServer = null;
    closeHaltedServer(server::closeWithoutHandover);
  }

  /**
   * Returns the result of {@code start}, or null if it has not succeeded {@code timeout} after
   * {@code halt}. The binding of a port waits for an event loop, which a halt has stopped.
   */
  static <T> @Nullable T awaitStart(
      Callable<T> start, CompletableFuture<Void> halt, Duration timeout) throws IOException {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("start")
        .start(
            () -> {
              try {
                result.complete(start.call());
              } catch (Throwable failure) {
                result.completeExceptionally(failure);
              }
            });
    CompletableFuture.anyOf(result.handle((_, _) -> true), halt).join();
    try {
      return Uninterruptibles.getUninterruptibly(result, timeout);
    } catch (TimeoutException _) {
      return null;
    } catch (ExecutionException failure) {
      if (halt.isDone()) {
        return null;
      }
      Throwable cause = requireNonNull(failure.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    }
  }

  private static void closeHaltedServer(Closeable server) {
    FutureTask<Void> closing =
        new FutureTask<>(
            () -> {
              server.close();
              return null;
            });
    Thread.ofPlatform().name("close").daemon().start(closing);
    try {
      Uninterruptibles.getUninterruptibly(closing, CLOSE_TIMEOUT);
    } catch (ExecutionException | TimeoutException failure) {
      haltProcess("cannot close the halted node", failure);
    }
  }

  private void countRepair() {
    int repairCount = corruptionHistory.recordCorruption(System.currentTimeMillis());
    if (repairCount > MAX_REPAIR_COUNT) {
      String message =
          "data was corrupt %d times in %d hours"
              .formatted(repairCount, CorruptionHistory.WINDOW.toHours());
      haltProcess("the disk is failing", new StorageCorruptionException(message));
    }
  }

  private static boolean isCorruption(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof StorageCorruptionException
                    || cause instanceof CorruptLogException);
  }

  private void stopServer() {
    ServerProcess server = runningServer;
    if (server == null) {
      return;
    }
    try {
      server.close();
      Runtime.getRuntime().halt(0);
    } catch (IOException e) {
      LOG.error("The node did not stop cleanly", e);
    }
  }
}
