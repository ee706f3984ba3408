package dev.anabranch.server.multisite.failover;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteDetachment;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Detaches a standby site whose lease has lapsed from its namespaces, and attaches it when it has
 * one again. Runs on the global leader; see {@link SiteDetachment}.
 *
 * <p>A complete detachment lasts until the site's partitions have recorded it. Those that are
 * recovering can then be the second site of a failover, although they have not caught up.
 */
final class SiteDetacher {
  /** Each detachment calls every partition of the remaining sites, which can be failing over. */
  private static final int MAX_INCOMPLETE_COUNT = 8;

  /** A partition without a leader must not keep the other partitions of its site detached. */
  private static final Duration RECORDING_TIMEOUT = Duration.ofMinutes(1);

  private final ReplicationProbe probe;

  /** By site, since it last got a lease: completes when it can be attached. */
  private final Map<String, CompletableFuture<?>> recordingsBySite = new HashMap<>();

  private final List<String> deploymentSites;
  private final DirectoryWriter writer;
  private final VoterMonitor monitor;
  private final SiteChangeCoordinator siteChanges;
  private Inputs lastInputs = new Inputs(0, List.of(), List.of());
  private long incompleteCount;
  private boolean isAwaitingRecording;
  private boolean isAwaitingCatchUp;

  SiteDetacher(
      List<String> deploymentSites,
      ReplicationProbe probe,
      DirectoryWriter writer,
      VoterMonitor monitor,
      SiteChangeCoordinator siteChanges) {
    this.deploymentSites = deploymentSites;
    this.writer = writer;
    this.probe = probe;
    this.monitor = monitor;
    this.siteChanges = siteChanges;
  }

  /** Does no work per namespace unless a detachment is incomplete or the inputs have changed. */
  void checkSites() {
    Inputs inputs =
        new Inputs(
            writer.getStaged().getRevision(),
            deploymentSites.stream()
                .filter(site -> monitor.hasLapsed(site, Duration.ZERO))
                .toList(),
            deploymentSites.stream().filter(monitor::hasLease).toList());
    if (inputs.equals(lastInputs)
        && incompleteCount == 0
        && !isAwaitingRecording
        && !isAwaitingCatchUp) {
      return;
    }
    lastInputs = inputs;
    isAwaitingRecording = false;
    recordingsBySite.keySet().retainAll(inputs.leasedSites());
    List<NamespaceRecord> namespaces = writer.getStaged().listLiveNamespaces();
    incompleteCount = namespaces.stream().filter(SiteDetacher::isDetachmentIncomplete).count();
    for (NamespaceRecord namespace : namespaces) {
      if (namespace.hasDetachment()) {
        advanceDetachment(namespace, inputs.leasedSites());
      } else if (incompleteCount < MAX_INCOMPLETE_COUNT && canDetach(namespace, inputs)) {
        namespace.getSitesList().stream()
            .filter(inputs.lapsedSites()::contains)
            .findFirst()
            .ifPresent(site -> startDetachment(namespace, site));
      }
    }
    List<NamespaceRecord> laggingNamespaces =
        namespaces.stream().filter(namespace -> canCatchUp(namespace, inputs)).toList();
    isAwaitingCatchUp = !laggingNamespaces.isEmpty();
    laggingNamespaces.stream().limit(MAX_INCOMPLETE_COUNT).forEach(siteChanges::advanceCatchUp);
  }

  private static boolean canCatchUp(NamespaceRecord namespace, Inputs inputs) {
    return namespace.getLaggingSitesCount() > 0
        && !namespace.hasDetachment()
        && !namespace.hasSiteChange()
        && inputs.leasedSites().containsAll(namespace.getSitesList());
  }

  private static boolean isDetachmentIncomplete(NamespaceRecord namespace) {
    return namespace.hasDetachment() && !namespace.getDetachment().getComplete();
  }

  private static boolean canDetach(NamespaceRecord namespace, Inputs inputs) {
    return !namespace.hasSiteChange()
        && !namespace.hasPendingFailover()
        && !inputs.lapsedSites().contains(namespace.getActiveSite());
  }

  private void startDetachment(NamespaceRecord namespace, String site) {
    incompleteCount++;
    writer.stageChange(
        change -> change.putNamespace(NamespaceSites.startDetachment(namespace, site)));
  }

  private void advanceDetachment(NamespaceRecord namespace, List<String> leasedSites) {
    String site = namespace.getDetachment().getSite();
    if ((leasedSites.contains(site) && isReadyToAttach(namespace))
        || !namespace.getSitesList().contains(site)
        || namespace.hasSiteChange()) {
      writer.stageChange(change -> change.putNamespace(namespace.toBuilder().clearDetachment()));
    } else if (isDetachmentIncomplete(namespace)) {
      siteChanges.advanceDetachment(namespace);
    }
  }

  /** A partition records the detachments of all namespaces together, so one is polled per site. */
  private boolean isReadyToAttach(NamespaceRecord namespace) {
    boolean isReady =
        isDetachmentIncomplete(namespace)
            || recordingsBySite
                .computeIfAbsent(
                    namespace.getDetachment().getSite(),
                    site ->
                        probe.awaitDetachmentRecorded(namespace.getId(), site, RECORDING_TIMEOUT))
                .isDone();
    isAwaitingRecording |= !isReady;
    return isReady;
  }

  private record Inputs(long revision, List<String> lapsedSites, List<String> leasedSites) {}
}
