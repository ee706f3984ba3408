package dev.anabranch.server.multisite.failover;

import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_AUTOMATIC;
import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_GRACEFUL;
import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_DRAINING;
import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_REVOKING;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.RaiseVersionCommand;
import dev.anabranch.protocol.namespace.RegisterSiteCommand;
import dev.anabranch.protocol.namespace.RenewVersionsCommand;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.namespace.NamespaceEditor;
import dev.anabranch.server.namespace.NamespaceEpochs;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Registers and retires sites, and renews their versions, on the global leader. */
final class SiteEditor {
  private final NodeClock clock;
  private final List<String> deploymentSites;
  private final FailoverEditor failoverEditor;
  private final VoterMonitor monitor;

  SiteEditor(
      NodeClock clock,
      List<String> deploymentSites,
      FailoverEditor failoverEditor,
      VoterMonitor monitor) {
    this.clock = clock;
    this.deploymentSites = deploymentSites;
    this.failoverEditor = failoverEditor;
    this.monitor = monitor;
  }

  /**
   * Records a site's incarnation. A new one rejoins a retired site, and in the same revision
   * revokes every version that the previous incarnation may have written under.
   */
  void registerSite(DirectoryChange change, RegisterSiteCommand command) {
    String site = command.getSite();
    SiteRecord previous = change.getBase().getSite(site);
    if (previous.getIncarnation() == command.getIncarnation()
        || previous.getRefusedIncarnationsList().contains(command.getIncarnation())) {
      return;
    }
    checkPredecessorStopped(previous, command);
    if (deploymentSites.size() > 1) {
      MetadataVoterRecords.checkVotersPresent(previous, command);
    }
    SiteRecord successor = createSuccessor(previous, command, change.getRevision());
    change.putSite(successor.toBuilder().setMetadataVoters(command.getMetadataVoters()).build());
    for (NamespaceRecord namespace : change.getBase().listLiveNamespaces()) {
      String namespaceId = namespace.getId();
      if (namespace.getEpoch().getPendingSourceSite().equals(site)) {
        // The restore of all sites has given the site an unused version.
        NamespaceRecord.Builder restored = namespace.toBuilder();
        restored
            .getEpochBuilder()
            .clearPendingSourceSite()
            .putSourceIncarnations(site, command.getIncarnation());
        change.putNamespace(restored);
        markWindowsLost(change, namespaceId, site);
        recordReplacement(change, namespaceId, site, command.getIncarnation());
      } else if (namespace.getRetiredSitesList().contains(site)
          || namespace.getExcludedSitesList().contains(site)) {
        admitSite(change, namespace, site, command.getIncarnation());
      } else if (namespace.getSitesList().contains(site) && previous.getIncarnation() != 0) {
        discardPreviousIncarnation(change, namespace, site);
        markWindowsLost(change, namespaceId, site);
        recordReplacement(change, namespaceId, site, command.getIncarnation());
        if (command.getFoundedByOperator()
            && NamespaceSites.isOnlySite(namespace, site)
            && change.getBase().getFormatVersion() >= FormatVersions.VERSION_4) {
          NamespaceEpochs.beginEpoch(change, namespaceId, clock.getWallClockMillis());
        }
      }
    }
  }

  /** Returns a retired or excluded site to {@code namespace}, and makes it catch up. */
  void admitSite(DirectoryChange change, NamespaceRecord namespace, String site, long incarnation) {
    NamespaceRecord.Builder updated = setRetired(namespace, site, false).clearExcludedSites();
    namespace.getExcludedSitesList().stream()
        .filter(other -> !other.equals(site))
        .forEach(updated::addExcludedSites);
    change.putNamespace(updated);
    recordReplacement(change, namespace.getId(), site, incarnation);
  }

  /** Gives up what only {@code site} has of the namespace, which must not be active there. */
  void retireFromNamespace(DirectoryChange change, String namespaceId, String site) {
    change.putNamespace(setRetired(change.getNamespace(namespaceId), site, true));
    markWindowsLost(change, namespaceId, site);
  }

  /** See {@link RenewVersionsCommand}. */
  void renewVersions(DirectoryChange change, RenewVersionsCommand command) {
    replaceVersions(change, command);
    if (command.getLogsLost()) {
      change.getBase().listLiveNamespaces().stream()
          .map(namespace -> change.getNamespace(namespace.getId()))
          .filter(namespace -> hasUnmarkedWindow(namespace, command.getSite()))
          .forEach(namespace -> markWindowsLost(change, namespace.getId(), command.getSite()));
    }
  }

  private static boolean hasUnmarkedWindow(NamespaceRecord namespace, String site) {
    return Stream.concat(
            namespace.getFailoversList().stream(), Stream.of(namespace.getPendingFailover()))
        .anyMatch(
            attempt ->
                attempt.getSourceSite().equals(site)
                    && attempt.getKind() != FAILOVER_KIND_GRACEFUL
                    && !attempt.getSourceLost());
  }

  /**
   * Replaces every version that the site can have written under by the command's read revision. The
   * site stays active, so no lease has to expire. A version that is being revoked needs no renewal.
   */
  private void replaceVersions(DirectoryChange change, RenewVersionsCommand command) {
    String site = command.getSite();
    SiteRecord record = change.getBase().getSite(site);
    if (record.getRenewalRevision() > command.getReadRevision()) {
      return;
    }
    change.putSite(record.toBuilder().setRenewalRevision(change.getRevision()).build());
    for (NamespaceRecord namespace : change.getBase().listLiveNamespaces()) {
      if (namespace.getActiveSite().equals(site)
          && namespace.getPendingFailover().getState() != FAILOVER_STATE_REVOKING) {
        boolean isOnlySite =
            deploymentSites.size() == 1 && NamespaceSites.isOnlySite(namespace, site);
        failoverEditor.startAttempt(
            change,
            namespace.getId(),
            createRenewal(namespace, "partitions of site " + site + " restarted")
                .setOnlySiteRestart(isOnlySite));
        failoverEditor.completeAttempt(change, namespace.getId(), site);
      }
    }
  }

  /** See {@link RaiseVersionCommand}. */
  void raiseVersion(DirectoryChange change, RaiseVersionCommand command) {
    NamespaceRecord namespace = change.getBase().findById(command.getNamespaceId());
    if (namespace == null
        || namespace.getDeleted()
        || namespace.getFailoverVersion() >= command.getStoredVersion()) {
      return;
    }
    if (NamespaceSites.isOnlySite(namespace, namespace.getActiveSite())) {
      int siteIndex = FailoverVersions.getSiteIndex(namespace.getFailoverVersion());
      long version = FailoverVersions.getNextVersion(command.getStoredVersion(), siteIndex);
      change.putNamespace(namespace.toBuilder().setFailoverVersion(version));
    } else {
      long floor = FailoverVersions.skipUnknownVersions(command.getStoredVersion());
      change.putNamespace(
          namespace.toBuilder()
              .setFailoverVersionFloor(Math.max(floor, namespace.getFailoverVersionFloor())));
      if (!namespace.hasPendingFailover()) {
        startRenewal(
            change,
            namespace,
            "a restored site has the later version " + command.getStoredVersion());
      }
    }
  }

  /**
   * Removes {@code site} from every replicated namespace, until it registers with new disks. A
   * namespace that is active there and has no running site to move to keeps it, until a repetition.
   */
  void retireSite(DirectoryChange change, String site) {
    NamespaceEditor.checkKnownSite(deploymentSites, site);
    SiteRecord record = change.getBase().getSite(site);
    if (!record.getRetired() && !monitor.hasLapsed(site, Duration.ZERO)) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Site "
              + site
              + " is not known to be down. Stop all its nodes, wait until its lease has expired, and repeat the command.");
    }
    if (!record.getRetired()) {
      change.putSite(record.toBuilder().setRetired(true).build());
    }
    for (NamespaceRecord namespace : change.getBase().listLiveNamespaces()) {
      if (!namespace.getReplicated() || !namespace.getSitesList().contains(site)) {
        continue;
      }
      if (namespace.getActiveSite().equals(site)
          || namespace.getPendingFailover().getTargetSite().equals(site)) {
        if (namespace.getSitesList().stream()
            .allMatch(other -> other.equals(site) || monitor.hasLapsed(other, Duration.ZERO))) {
          continue;
        }
        throw new ApiException(
            Code.FAILED_PRECONDITION,
            "Namespace %s is active at site %s or is moving there. Fail it over first."
                .formatted(namespace.getName(), site));
      }
      retireFromNamespace(change, namespace.getId(), site);
    }
  }

  /**
   * Former nodes on old or empty disks that are cut off from the rest of their site look like its
   * restore. The lease shows that the site lives on. An incarnation that has had the lease can
   * return, because such nodes can have registered while it was isolated.
   */
  private void checkPredecessorStopped(SiteRecord previous, RegisterSiteCommand command) {
    if (deploymentSites.size() > 1
        && previous.getIncarnation() != 0
        && !command.getHadLease()
        && !monitor.lacksLease(command.getSite())) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Other nodes of site %s can still hold its lease. If they are running, restore the connection to them."
              .formatted(command.getSite()));
    }
  }

  /** Old copies can return to the same nodes. Other nodes could run beside their replacement. */
  private static SiteRecord createSuccessor(
      SiteRecord previous, RegisterSiteCommand command, long revision) {
    SiteRecord.Builder successor =
        SiteRecord.newBuilder()
            .setName(command.getSite())
            .setIncarnation(command.getIncarnation())
            .setDrained(previous.getDrained())
            .addAllNodeNames(command.getNodeNamesList())
            .addAllRefusedIncarnations(previous.getRefusedIncarnationsList());
    if (previous.getIncarnation() == 0) {
      return successor.build();
    }
    // Unlike node_names, the recorded voters follow node replacements. They need format version 3.
    List<String> voterNames = previous.getMetadataVoters().getNamesList();
    List<String> previousNames = voterNames.isEmpty() ? previous.getNodeNamesList() : voterNames;
    boolean hasOtherNodes =
        !previousNames.isEmpty()
            && command.getNodeNamesCount() > 0
            && Collections.disjoint(previousNames, command.getNodeNamesList());
    if (previous.getRetired() || hasOtherNodes) {
      successor.addRefusedIncarnations(previous.getIncarnation());
    }
    return successor.setReplacementRevision(revision).build();
  }

  private void discardPreviousIncarnation(
      DirectoryChange change, NamespaceRecord namespace, String site) {
    FailoverRecord pending = namespace.getPendingFailover();
    boolean isDraining = pending.getState() == FAILOVER_STATE_DRAINING;
    String reason = "site " + site + " started with empty or restored disks";
    if (namespace.getActiveSite().equals(site) && (isDraining || !namespace.hasPendingFailover())) {
      // The coordinator prefers a healthy standby, and otherwise gives this site a new version.
      startRenewal(change, namespace, reason);
      if (!namespace.getReplicated()) {
        failoverEditor.completeAttempt(change, namespace.getId(), site);
      }
    } else if (isDraining && pending.getTargetSite().equals(site)) {
      failoverEditor.abortAttempt(change, namespace.getId(), reason);
    }
  }

  private void startRenewal(DirectoryChange change, NamespaceRecord namespace, String reason) {
    failoverEditor.startAttempt(change, namespace.getId(), createRenewal(namespace, reason));
  }

  private static FailoverRecord.Builder createRenewal(NamespaceRecord namespace, String reason) {
    return FailoverRecord.newBuilder()
        .setKind(FAILOVER_KIND_AUTOMATIC)
        .setTargetSite(namespace.getActiveSite())
        .setReason(reason);
  }

  /** Makes the site catch up before it serves reads or counts toward a quorum of sites (R9). */
  private static void recordReplacement(
      DirectoryChange change, String namespaceId, String site, long incarnation) {
    NamespaceRecord namespace = change.getNamespace(namespaceId);
    if (namespace.getReplicated()) {
      change.putNamespace(namespace.toBuilder().putReplacementIncarnations(site, incarnation));
    }
  }

  /** Marks every failover that may have left a tail at {@code site}. */
  private static void markWindowsLost(DirectoryChange change, String namespaceId, String site) {
    NamespaceRecord.Builder namespace = change.getNamespace(namespaceId).toBuilder();
    List<FailoverRecord.Builder> attempts = new ArrayList<>(namespace.getFailoversBuilderList());
    if (namespace.hasPendingFailover()) {
      attempts.add(namespace.getPendingFailoverBuilder());
    }
    for (FailoverRecord.Builder attempt : attempts) {
      if (attempt.getSourceSite().equals(site) && attempt.getKind() != FAILOVER_KIND_GRACEFUL) {
        attempt.setSourceLost(true);
      }
    }
    change.putNamespace(namespace);
  }

  private NamespaceRecord.Builder setRetired(
      NamespaceRecord namespace, String changedSite, boolean retired) {
    NamespaceRecord.Builder updated = namespace.toBuilder().clearSites().clearRetiredSites();
    // This node's configuration can predate a site of the namespace.
    Set<String> sites = new LinkedHashSet<>(deploymentSites);
    sites.addAll(namespace.getSitesList());
    sites.addAll(namespace.getRetiredSitesList());
    for (String site : sites) {
      boolean isChanged = site.equals(changedSite);
      if (isChanged ? retired : namespace.getRetiredSitesList().contains(site)) {
        updated.addRetiredSites(site);
      } else if (isChanged || namespace.getSitesList().contains(site)) {
        updated.addSites(site);
      }
    }
    return updated;
  }
}
