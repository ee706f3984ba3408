package dev.anabranch.server.multisite.failover;

import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_AUTOMATIC;
import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_GRACEFUL;
import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_DRAINING;
import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_REVOKING;

import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.SiteDrains;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts automatic failovers and finishes every pending attempt, on the global leader.
 *
 * <p>It acts on an attempt only after the attempt has committed, and keeps no state that the next
 * leader needs: that leader finds the attempt in the directory and repeats the idempotent steps. An
 * outcome is staged only if the attempt is still the pending one, so each attempt has exactly one.
 */
final class FailoverCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverCoordinator.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final Duration FAILOVER_TICK_INTERVAL = Duration.ofMillis(50);
  private static final Duration REFUSAL_RETRY_INTERVAL = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final DirectoryWriter writer;
  private final VoterMonitor monitor;
  private final FailoverEditor editor;
  private final ReplicationProbe probe;
  private final SiteChangeCoordinator siteChanges;
  private final SiteDetacher detacher;
  private final PartitionOutages outages;

  /** By namespace ID: the last attempt for which this session has called the partitions. */
  private final Map<String, Long> startedAttemptIds = new HashMap<>();

  /** The namespaces whose standbys are being probed before an automatic failover. */
  private final Set<String> probedNamespaceIds = new HashSet<>();

  /**
   * The conditions that start an automatic failover of some namespace at {@link #indexedRevision}.
   */
  private final Set<Lapse> watchedLapses = new LinkedHashSet<>();

  private boolean hasPendingFailover;
  private boolean hasSiteChange;
  private long indexedRevision = -1;

  FailoverCoordinator(
      EventLoop loop,
      DirectoryWriter writer,
      VoterMonitor monitor,
      FailoverEditor editor,
      ReplicationProbe probe,
      SiteChangeCoordinator siteChanges,
      SiteDetacher detacher,
      PartitionOutages outages) {
    this.outages = outages;
    this.loop = loop;
    this.writer = writer;
    this.monitor = monitor;
    this.editor = editor;
    this.probe = probe;
    this.siteChanges = siteChanges;
    this.detacher = detacher;
  }

  /**
   * Checks the leases and the pending attempts now, and once per interval until the session closes.
   */
  void runTick() {
    monitor.pollVoters(writer.getCommitted());
    indexNamespaces();
    if (hasPendingFailover
        || hasSiteChange
        || watchedLapses.stream()
            .anyMatch(lapse -> isDue(lapse) || !listFailedPartitions(lapse).isEmpty())) {
      checkNamespaces();
      indexNamespaces();
    }
    detacher.checkSites();
    loop.scheduleTick(hasPendingFailover ? FAILOVER_TICK_INTERVAL : TICK_INTERVAL, this::runTick);
  }

  /** Runs once per revision, so that a tick does no work per idle namespace. */
  private void indexNamespaces() {
    if (writer.getStaged().getRevision() == indexedRevision) {
      return;
    }
    indexedRevision = writer.getStaged().getRevision();
    watchedLapses.clear();
    hasPendingFailover = false;
    hasSiteChange = false;
    for (NamespaceRecord namespace : writer.getStaged().listLiveNamespaces()) {
      findLapse(namespace).ifPresent(watchedLapses::add);
      hasPendingFailover |= namespace.hasPendingFailover();
      hasSiteChange |= namespace.hasSiteChange();
    }
  }

  private void checkNamespaces() {
    Map<Lapse, Boolean> lapses = new HashMap<>();
    for (NamespaceRecord namespace : writer.getStaged().listLiveNamespaces()) {
      if (isAutomaticFailoverDue(namespace, lapses)) {
        probeStandbys(namespace);
      } else {
        probeForFailedPartitions(namespace);
      }
      if (namespace.hasPendingFailover()) {
        advanceAttempt(namespace);
      }
      if (namespace.hasSiteChange()) {
        siteChanges.advanceChange(namespace);
      }
    }
  }

  private boolean isAutomaticFailoverDue(NamespaceRecord namespace, Map<Lapse, Boolean> lapses) {
    return findLapse(namespace)
            .filter(lapse -> lapses.computeIfAbsent(lapse, this::isDue))
            .isPresent()
        && !listHealthyStandbys(namespace).isEmpty();
  }

  /** Returns the condition that starts an automatic failover of {@code namespace}, if any does. */
  private static Optional<Lapse> findLapse(NamespaceRecord namespace) {
    if (!namespace.getReplicated()
        || !namespace.getSettings().getAutomaticFailover()
        || namespace.getPendingFailover().getState() == FAILOVER_STATE_REVOKING) {
      return Optional.empty();
    }
    long delayMillis = Durations.toMillis(namespace.getSettings().getAutomaticFailoverDelay());
    return Optional.of(new Lapse(namespace.getActiveSite(), delayMillis));
  }

  private boolean isDue(Lapse lapse) {
    // A site that has never registered has not started yet, and has not failed.
    return writer.getStaged().getSite(lapse.site()).getIncarnation() != 0
        && monitor.hasLapsed(lapse.site(), Duration.ofMillis(lapse.delayMillis()));
  }

  private void probeStandbys(NamespaceRecord namespace) {
    String namespaceId = namespace.getId();
    if (probedNamespaceIds.add(namespaceId)) {
      Futures.handleOnLoop(
          loop,
          probe.rankEligibleSites(namespaceId, listHealthyStandbys(namespace)),
          eligibleSites -> startAutomaticFailover(namespace, eligibleSites),
          _ -> probedNamespaceIds.remove(namespaceId));
    }
  }

  private void startAutomaticFailover(NamespaceRecord namespace, List<String> eligibleSites) {
    if (eligibleSites.isEmpty()) {
      LOGGER.warn(
          "Namespace {} cannot fail over from site {}: every healthy standby is receiving a snapshot",
          namespace.getName(),
          namespace.getActiveSite());
      loop.schedule(REFUSAL_RETRY_INTERVAL, () -> probedNamespaceIds.remove(namespace.getId()));
      return;
    }
    probedNamespaceIds.remove(namespace.getId());
    NamespaceRecord current = findIfUnchanged(namespace, eligibleSites.getFirst());
    if (current == null || !isAutomaticFailoverDue(current, new HashMap<>())) {
      return;
    }
    FailoverRecord.Builder attempt =
        FailoverRecord.newBuilder()
            .setKind(FAILOVER_KIND_AUTOMATIC)
            .setTargetSite(eligibleSites.getFirst())
            .setReason("the lease of site " + namespace.getActiveSite() + " lapsed");
    writer.stageChange(change -> editor.startAttempt(change, namespace.getId(), attempt));
  }

  private List<Integer> listFailedPartitions(Lapse lapse) {
    return outages.listLeaderlessPartitions(lapse.site(), Duration.ofMillis(lapse.delayMillis()));
  }

  private List<Integer> listFailedPartitions(NamespaceRecord namespace) {
    return findLapse(namespace).map(this::listFailedPartitions).orElse(List.of());
  }

  private void probeForFailedPartitions(NamespaceRecord namespace) {
    List<Integer> partitions = listFailedPartitions(namespace);
    String namespaceId = namespace.getId();
    if (!partitions.isEmpty() && probedNamespaceIds.add(namespaceId)) {
      Futures.handleOnLoop(
          loop,
          probe.rankCompleteSites(namespace, partitions, listHealthyStandbys(namespace)),
          sites -> leaveFailedPartitions(namespace, sites),
          _ -> probedNamespaceIds.remove(namespaceId));
    }
  }

  private void leaveFailedPartitions(NamespaceRecord namespace, List<String> completeSites) {
    loop.schedule(REFUSAL_RETRY_INTERVAL, () -> probedNamespaceIds.remove(namespace.getId()));
    NamespaceRecord current =
        completeSites.isEmpty() ? null : findIfUnchanged(namespace, completeSites.getFirst());
    List<Integer> partitions = current == null ? List.of() : listFailedPartitions(current);
    if (partitions.isEmpty()) {
      return;
    }
    FailoverRecord.Builder attempt =
        FailoverRecord.newBuilder()
            .setKind(FAILOVER_KIND_AUTOMATIC)
            .setTargetSite(completeSites.getFirst())
            .setReason(
                "%d partitions of site %s had no leader"
                    .formatted(partitions.size(), namespace.getActiveSite()));
    writer.stageChange(change -> editor.startAttempt(change, namespace.getId(), attempt));
  }

  /**
   * Returns the current record if the probe that selected {@code targetSite} is still valid. The
   * settings can change more often than a probe ends.
   */
  private @Nullable NamespaceRecord findIfUnchanged(NamespaceRecord probed, String targetSite) {
    NamespaceRecord current = writer.getStaged().findById(probed.getId());
    return current != null
            && SiteChangeCoordinator.clearSettings(current)
                .equals(SiteChangeCoordinator.clearSettings(probed))
            && listHealthyStandbys(current).contains(targetSite)
        ? current
        : null;
  }

  private void advanceAttempt(NamespaceRecord namespace) {
    FailoverRecord attempt = namespace.getPendingFailover();
    if (attempt.getAttemptId() > writer.getCommitted().getRevision()
        || startedAttemptIds.getOrDefault(namespace.getId(), 0L) == attempt.getAttemptId()) {
      return;
    }
    if (attempt.getState() == FAILOVER_STATE_DRAINING) {
      startedAttemptIds.put(namespace.getId(), attempt.getAttemptId());
      drainSourceSite(namespace.getId(), attempt);
    } else if (monitor.isRevoked(attempt.getSourceSite(), attempt.getAttemptId())) {
      startedAttemptIds.put(namespace.getId(), attempt.getAttemptId());
      if (attempt.getKind() != FAILOVER_KIND_AUTOMATIC && hasThirdTailSource(namespace, attempt)) {
        recheckTarget(namespace, attempt);
      } else {
        activateSuccessor(namespace, attempt);
      }
    }
  }

  /** Returns whether a site that has no part in {@code attempt} can hold a stranded tail. */
  private static boolean hasThirdTailSource(NamespaceRecord namespace, FailoverRecord attempt) {
    return namespace.getFailoversList().stream()
        .filter(earlier -> earlier.getKind() != FAILOVER_KIND_GRACEFUL && !earlier.getSourceLost())
        .map(FailoverRecord::getSourceSite)
        .anyMatch(
            site -> !site.equals(attempt.getSourceSite()) && !site.equals(attempt.getTargetSite()));
  }

  /**
   * The catch-up of a forced target can have ended without a tail during the revocation. A target
   * that does not answer is assumed to lack one if it was catching up, or if the source awaits one.
   */
  private void recheckTarget(NamespaceRecord namespace, FailoverRecord attempt) {
    CompletableFuture<List<String>> betterSites =
        probe
            .measureTarget(namespace.getId(), attempt.getTargetSite())
            .thenCompose(target -> checkMissingTails(namespace.getId(), attempt, target))
            .thenCompose(
                mayLackTail ->
                    probe.listCompleteSites(
                        namespace.getId(),
                        mayLackTail ? List.of(attempt.getSourceSite()) : List.of()));
    Futures.handleOnLoop(
        loop,
        betterSites,
        sites -> {
          if (sites.isEmpty() || monitor.hasLapsed(attempt.getSourceSite(), Duration.ZERO)) {
            activateSuccessor(namespace, attempt);
          } else {
            stageIfPending(
                namespace.getId(),
                attempt,
                change -> reactivateSource(change, namespace.getId(), attempt));
          }
        },
        _ -> activateSuccessor(namespace, attempt));
  }

  private CompletableFuture<Boolean> checkMissingTails(
      String namespaceId, FailoverRecord attempt, ReplicationProbe.SiteProgress target) {
    if (target.hasMissingTails() || !target.hasSilentPartition()) {
      return CompletableFuture.completedFuture(target.hasMissingTails());
    }
    return attempt.getTargetRecovering()
        ? CompletableFuture.completedFuture(true)
        : probe
            .measureTarget(namespaceId, attempt.getSourceSite())
            .thenApply(ReplicationProbe.SiteProgress::awaitsTail);
  }

  /** The source's version is revoked, so it gets a new one. */
  private void reactivateSource(
      DirectoryChange change, String namespaceId, FailoverRecord attempt) {
    editor.abortAttempt(
        change, namespaceId, ReplicationProbe.describeMissingTails(attempt.getTargetSite()));
    editor.startAttempt(
        change,
        namespaceId,
        FailoverRecord.newBuilder()
            .setKind(FAILOVER_KIND_AUTOMATIC)
            .setTargetSite(attempt.getSourceSite())
            .setReason("the forced failover to site " + attempt.getTargetSite() + " was aborted"));
    editor.completeAttempt(change, namespaceId, attempt.getSourceSite());
  }

  private void drainSourceSite(String namespaceId, FailoverRecord attempt) {
    Duration timeout = Duration.ofMillis(Durations.toMillis(attempt.getDrainTimeout()));
    Futures.handleOnLoop(
        loop,
        probe.drainPartitions(namespaceId, attempt, timeout),
        _ -> completeAttempt(namespaceId, attempt, attempt.getTargetSite()),
        failure -> {
          String reason =
              "the drain did not finish in %d ms; %s"
                  .formatted(timeout.toMillis(), failure.getMessage());
          stageIfPending(
              namespaceId, attempt, change -> editor.abortAttempt(change, namespaceId, reason));
        });
  }

  private void activateSuccessor(NamespaceRecord namespace, FailoverRecord attempt) {
    List<String> candidates = listHealthyStandbys(namespace);
    if (attempt.getKind() != FAILOVER_KIND_AUTOMATIC
        || candidates.stream().allMatch(attempt.getTargetSite()::equals)) {
      completeAttempt(namespace.getId(), attempt, attempt.getTargetSite());
      return;
    }
    Futures.handleOnLoop(
        loop,
        probe.rankEligibleSites(namespace.getId(), candidates),
        sites ->
            completeAttempt(
                namespace.getId(),
                attempt,
                sites.isEmpty() ? attempt.getTargetSite() : sites.getFirst()),
        _ -> completeAttempt(namespace.getId(), attempt, attempt.getTargetSite()));
  }

  private void completeAttempt(String namespaceId, FailoverRecord attempt, String selectedSite) {
    stageIfPending(
        namespaceId,
        attempt,
        change -> {
          // The recorded target cannot be retired, but a site selected since then can.
          boolean isMember = change.getNamespace(namespaceId).getSitesList().contains(selectedSite);
          editor.completeAttempt(
              change, namespaceId, isMember ? selectedSite : attempt.getTargetSite());
        });
  }

  private void stageIfPending(
      String namespaceId, FailoverRecord attempt, Consumer<DirectoryChange> outcome) {
    NamespaceRecord namespace = writer.getStaged().findById(namespaceId);
    if (namespace != null
        && namespace.getPendingFailover().getAttemptId() == attempt.getAttemptId()) {
      writer.stageChange(outcome);
    }
  }

  private List<String> listHealthyStandbys(NamespaceRecord namespace) {
    return SiteDrains.listTargets(writer.getStaged(), namespace).stream()
        .filter(monitor::isHealthy)
        .toList();
  }

  /** The condition that the lease of {@code site} ended at least {@code delayMillis} ago. */
  private record Lapse(String site, long delayMillis) {}
}
