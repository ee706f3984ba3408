package dev.anabranch.server.multisite.failover;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.ValueFile;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the directory on every node of a deployment's only site, so that the namespaces outlast
 * the disks of all metadata voters. A node that accepts that loss fetches the newest copy, and
 * {@link DirectoryRecovery} adopts it. Runs on the control loop.
 */
final class DirectoryCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryCopies.class);
  private static final PeerMethod<Empty, DirectoryDelta> READ_COPY =
      new PeerMethod<>(
          "directory.read-node-copy",
          TrafficClass.CONTROL,
          Empty.parser(),
          DirectoryDelta.parser());

  private static final String PATH = "namespaces";
  private static final int FORMAT_VERSION = 1;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** In a site of up to this size, every node is a metadata voter. */
  private static final int MIN_VOTER_COUNT = 3;

  private final FailoverContext context;
  private final EventLoop loop;
  private final ValueFile file;
  private final boolean acceptsDataLoss;
  private volatile DirectoryDelta storedCopy = DirectoryDelta.getDefaultInstance();
  private volatile boolean hasNewestCopy;

  /** Blocks to read the stored copy, and registers its handler. */
  DirectoryCopies(FailoverContext context, Disk disk, boolean acceptsDataLoss) {
    this.context = context;
    this.loop = context.runtime().getControlLoop();
    this.file = new ValueFile(disk, PATH, FORMAT_VERSION);
    this.acceptsDataLoss = acceptsDataLoss;
    if (context.isMultiSite()) {
      return;
    }
    try {
      byte[] value = file.readValue();
      if (value != null) {
        storedCopy = DirectoryDelta.parseFrom(value);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read the file {}; it will be written again", PATH, e);
    }
    context.transport().register(READ_COPY, (_, _) -> completedFuture(getLocalCopy()));
  }

  void start() {
    if (!context.isMultiSite()) {
      loop.execute(this::updateCopy);
    }
  }

  /** Returns the empty directory if there is none. */
  DirectoryDelta getStoredCopy() {
    return storedCopy;
  }

  /** Returns whether every node has answered, and this node has stored the newest copy. */
  boolean hasNewestCopy() {
    return hasNewestCopy;
  }

  private DirectoryDelta getLocalCopy() {
    return context.cache().getRevision() > storedCopy.getRevision()
        ? context.cache().getSnapshot().createDelta(0)
        : storedCopy;
  }

  private void updateCopy() {
    List<NodeId> nodes = context.topology().getNodes(context.getLocalSite());
    CompletableFuture<?> update = completedFuture(null);
    if (acceptsDataLoss && !context.cache().isLoaded()) {
      update = fetchNewestCopy(nodes);
    } else if (nodes.size() > MIN_VOTER_COUNT) {
      update = storeCopy(getLocalCopy());
    }
    Futures.handleOutcome(
        update, loop, (_, _) -> loop.scheduleTick(CHECK_INTERVAL, this::updateCopy));
  }

  private CompletableFuture<Void> fetchNewestCopy(List<NodeId> nodes) {
    return Futures.collectAll(nodes.stream().map(this::fetchCopy).toList())
        .thenCompose(
            answers -> {
              DirectoryDelta newest =
                  answers.stream()
                      .flatMap(Optional::stream)
                      .max(Comparator.comparingLong(DirectoryDelta::getRevision))
                      .orElse(storedCopy);
              boolean isComplete =
                  answers.stream().allMatch(Optional::isPresent) && newest.getRevision() > 0;
              return storeCopy(newest)
                  .thenRun(
                      () ->
                          hasNewestCopy =
                              isComplete && storedCopy.getRevision() >= newest.getRevision());
            });
  }

  private CompletableFuture<Optional<DirectoryDelta>> fetchCopy(NodeId node) {
    return context
        .transport()
        .call(node, READ_COPY, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .handle((copy, failure) -> failure == null ? Optional.of(copy) : Optional.empty());
  }

  private CompletableFuture<Void> storeCopy(DirectoryDelta copy) {
    if (copy.getRevision() <= storedCopy.getRevision()) {
      return completedFuture(null);
    }
    return CompletableFuture.runAsync(
        () -> {
          try {
            file.writeValue(copy.toByteArray());
            storedCopy = copy;
          } catch (IOException e) {
            LOGGER.warn("Cannot write the file {}: {}", PATH, e.getMessage());
          }
        },
        context.runtime().getBackgroundExecutor());
  }
}
