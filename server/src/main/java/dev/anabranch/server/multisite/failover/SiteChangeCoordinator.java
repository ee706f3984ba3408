package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.SiteChangeBarrier;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import dev.anabranch.server.multisite.replication.Watermarks;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the pending site changes and detachments, on the global leader. A later leader repeats
 * the steps.
 *
 * <p>Each partition passes a barrier at every site, after which it confirms only with quorums of
 * both site lists, and writes only with a lease (R1). Then every target site must store what any
 * site had at its barrier. That includes all that the previous sites alone have confirmed (R9), and
 * the stranded tail of a leaving site. A detachment takes the same steps without the detached site.
 */
final class SiteChangeCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteChangeCoordinator.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final DirectoryWriter writer;
  private final ReplicationControl control;
  private final int partitionCount;
  private final Map<String, Attempt> attemptsByNamespace = new HashMap<>();

  SiteChangeCoordinator(FailoverContext context, EventLoop loop, DirectoryWriter writer) {
    this.loop = loop;
    this.writer = writer;
    this.control = new ReplicationControl(context.router());
    this.partitionCount = context.topology().getPartitionCount();
  }

  /**
   * Starts to complete the site change of the staged {@code namespace}, unless that is in progress.
   */
  void advanceChange(NamespaceRecord namespace) {
    if (!canStartAttempt(namespace)) {
      return;
    }
    if (namespace.getSiteChange().getLeavingSitesList().contains(namespace.getActiveSite())) {
      LOGGER.warn(
          "Cancelling the site change of namespace {}: it has failed over to the leaving site {}",
          namespace.getName(),
          namespace.getActiveSite());
      writer.stageChange(
          change -> change.putNamespace(NamespaceSites.cancelChange(namespace).toBuilder()));
      return;
    }
    if (NamespaceSites.awaitsFirstStandby(namespace)) {
      // Messages then wait for the joining sites, which get the rest with the next attempt.
      advanceCatchUp(namespace);
    } else {
      new Attempt(namespace, namespace.getSitesList(), NamespaceSites::completeChange).start();
    }
  }

  /** Like {@link #advanceChange}, for the incomplete detachment of {@code namespace}. */
  void advanceDetachment(NamespaceRecord namespace) {
    if (canStartAttempt(namespace)) {
      List<String> attachedSites = NamespaceSites.listAttachedSites(namespace);
      UnaryOperator<NamespaceRecord> completion =
          current -> NamespaceSites.completeDetachment(current, namespace.getRevision());
      new Attempt(namespace, attachedSites, completion).start();
    }
  }

  /** Like {@link #advanceChange}, for the lagging sites of {@code namespace}. */
  void advanceCatchUp(NamespaceRecord namespace) {
    if (canStartAttempt(namespace)) {
      UnaryOperator<NamespaceRecord> completion =
          current -> current.toBuilder().clearLaggingSites().build();
      new Attempt(namespace, namespace.getSitesList(), completion).start();
    }
  }

  private boolean canStartAttempt(NamespaceRecord namespace) {
    return !namespace.hasPendingFailover()
        && !attemptsByNamespace.containsKey(namespace.getId())
        && namespace.getRevision() <= writer.getCommitted().getRevision();
  }

  static NamespaceRecord clearSettings(NamespaceRecord namespace) {
    return namespace.toBuilder().clearRevision().clearSettings().build();
  }

  /** Ends without effect after a failover, or if a site is retired or loses its disks. */
  private final class Attempt {
    private final NamespaceRecord namespace;
    private final List<String> sourceSites;
    private final UnaryOperator<NamespaceRecord> completion;
    private final SiteChangeBarrier barrier;
    private int finishedPartitionCount;

    Attempt(
        NamespaceRecord namespace,
        List<String> sourceSites,
        UnaryOperator<NamespaceRecord> completion) {
      this.sourceSites = sourceSites;
      this.completion = completion;
      this.namespace = clearSettings(namespace);
      this.barrier =
          SiteChangeBarrier.newBuilder()
              .setNamespaceId(namespace.getId())
              .setRevision(namespace.getRevision())
              .build();
    }

    void start() {
      attemptsByNamespace.put(namespace.getId(), this);
      IntStream.range(0, partitionCount).forEach(this::collectWatermarks);
    }

    private void collectWatermarks(int partitionIndex) {
      callSites(
          sourceSites,
          partitionIndex,
          barrier,
          responses -> {
            List<Watermark> watermarks =
                responses.stream()
                    .flatMap(response -> response.getWatermarksList().stream())
                    .toList();
            boolean isActivated =
                responses.stream()
                    .anyMatch(
                        response ->
                            Watermarks.hasActivation(
                                response.getWatermarksList(), namespace.getFailoverVersion()));
            if (isActivated) {
              awaitWatermarks(partitionIndex, watermarks);
            } else {
              loop.schedule(RETRY_INTERVAL, () -> collectWatermarks(partitionIndex));
            }
          });
    }

    private void awaitWatermarks(int partitionIndex, List<Watermark> watermarks) {
      List<String> targetSites = completion.apply(namespace).getSitesList();
      callSites(
          sourceSites.stream().filter(targetSites::contains).toList(),
          partitionIndex,
          barrier.toBuilder().addAllRequiredWatermarks(watermarks).build(),
          _ -> finishPartition());
    }

    private void finishPartition() {
      finishedPartitionCount++;
      if (endIfObsolete() || finishedPartitionCount < partitionCount) {
        return;
      }
      attemptsByNamespace.remove(namespace.getId());
      writer.stageChange(
          change -> {
            NamespaceRecord completed = completion.apply(change.getNamespace(namespace.getId()));
            LOGGER.info(
                "Proposing the sites {} for namespace {}{}",
                completed.getSitesList(),
                completed.getName(),
                completed.hasDetachment()
                    ? ", with " + completed.getDetachment().getSite() + " detached"
                    : "");
            change.putNamespace(completed.toBuilder());
          });
    }

    /** Repeats the calls until all succeed, or the attempt is obsolete. */
    private void callSites(
        List<String> sites,
        int partitionIndex,
        SiteChangeBarrier request,
        Consumer<List<NamespaceWatermarks>> onSuccess) {
      if (endIfObsolete()) {
        return;
      }
      List<CompletableFuture<NamespaceWatermarks>> calls =
          sites.stream()
              .map(site -> control.applyBarrier(site, partitionIndex, request, CALL_TIMEOUT))
              .toList();
      Futures.handleOnLoop(
          loop,
          Futures.collectAll(calls),
          onSuccess,
          _ ->
              loop.schedule(
                  RETRY_INTERVAL, () -> callSites(sites, partitionIndex, request, onSuccess)));
    }

    /** Returns whether the attempt has ended. */
    private boolean endIfObsolete() {
      NamespaceRecord current = writer.getStaged().findById(namespace.getId());
      if (current == null || !clearSettings(current).equals(namespace)) {
        attemptsByNamespace.remove(namespace.getId(), this);
      }
      return !equals(attemptsByNamespace.get(namespace.getId()));
    }
  }
}
