package dev.anabranch.server.multisite.failover;

import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_AUTOMATIC;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.namespace.EpochCommand;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.NamespaceEpochs;
import dev.anabranch.server.namespace.NamespaceSites;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies each {@link EpochCommand} on the global leader; see {@link NamespaceEpochs}. */
record EpochEditor(NodeClock clock, SiteEditor siteEditor, FailoverEditor failoverEditor) {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochEditor.class);

  void beginEpoch(DirectoryChange change, EpochCommand command) {
    if (isCurrent(change, command)) {
      NamespaceEpochs.beginEpoch(change, command.getNamespaceId(), clock.getWallClockMillis());
    }
  }

  /** The site repeats {@code command} until it is excluded, or its rows are those of the epoch. */
  void excludeSite(DirectoryChange change, EpochCommand command) {
    NamespaceRecord namespace = change.getNamespace(command.getNamespaceId());
    String site = command.getSite();
    if (!isCurrent(change, command)
        || change.getSite(site).getIncarnation() != command.getIncarnation()
        || namespace.hasPendingFailover()) {
      return;
    }
    List<String> otherSites =
        NamespaceEpochs.listSourceSites(namespace).stream()
            .filter(other -> !other.equals(site))
            .toList();
    if (otherSites.isEmpty()) {
      // No site has the rows of the current epoch any longer.
      beginEpoch(change, command);
    } else if (namespace.getActiveSite().equals(site)) {
      failoverEditor.startAttempt(
          change,
          namespace.getId(),
          FailoverRecord.newBuilder()
              .setKind(FAILOVER_KIND_AUTOMATIC)
              .setTargetSite(otherSites.getFirst())
              .setReason("site " + site + " has rows of another epoch"));
    } else {
      LOGGER.warn("{}", NamespaceEpochs.describeExclusion(namespace, site));
      change.putNamespace(namespace.toBuilder().addExcludedSites(site));
      if (!NamespaceSites.isJoining(namespace, site)) {
        siteEditor.retireFromNamespace(change, namespace.getId(), site);
      }
    }
  }

  void readmitSite(DirectoryChange change, EpochCommand command) {
    NamespaceRecord namespace = change.getNamespace(command.getNamespaceId());
    if (isCurrent(change, command)
        && namespace.getExcludedSitesList().contains(command.getSite())
        && !change.getSite(command.getSite()).getRetired()) {
      siteEditor.admitSite(change, namespace, command.getSite(), change.getRevision());
    }
  }

  private static boolean isCurrent(DirectoryChange change, EpochCommand command) {
    return change.getNamespace(command.getNamespaceId()).getRevision()
        == command.getNamespaceRevision();
  }
}
