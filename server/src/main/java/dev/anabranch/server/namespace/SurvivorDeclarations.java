package dev.anabranch.server.namespace;

import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteChange;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;

/**
 * The effect of a {@link SurvivorDeclaration}: first in its site's view of the directory, and later
 * in the global group.
 */
public final class SurvivorDeclarations {
  private SurvivorDeclarations() {}

  /** Returns whether {@code directory} lacks {@code declaration} and can still commit it. */
  public static boolean isPending(DirectorySnapshot directory, SurvivorDeclaration declaration) {
    SiteRecord site = directory.getSite(declaration.getSite());
    return site.getIncarnation() == declaration.getIncarnation()
        && site.getDeclaredVersion() < declaration.getFailoverVersion();
  }

  /** Returns false if {@code declaration} only renews the versions of namespaces of one site. */
  public static boolean declaresSitesLost(SurvivorDeclaration declaration) {
    return declaration.getLocalNamespaceIdsCount() == 0;
  }

  /** Clears the field that exists only in the view of a site with a pending declaration. */
  public static NamespaceRecord.Builder clearPendingState(NamespaceRecord namespace) {
    return namespace.toBuilder().clearDeclarationPending();
  }

  /**
   * Returns whether a declaration of {@code site} at the directory's {@code revision} makes it
   * active for {@code namespace}. A removal of {@code site} that had started by then can have
   * completed without its knowledge.
   */
  public static boolean canTakeOver(NamespaceRecord namespace, String site, long revision) {
    SiteChange siteChange = namespace.getSiteChange();
    boolean mayBeRemoved =
        siteChange.getLeavingSitesList().contains(site) && siteChange.getRevision() <= revision;
    return !mayBeRemoved
        && !namespace.getDeleted()
        && namespace.getSitesList().contains(site)
        && !NamespaceSites.isJoining(namespace, site);
  }

  /** Adds {@code declaration} to {@code change} if it is pending. */
  public static void commitDeclaration(DirectoryChange change, SurvivorDeclaration declaration) {
    DirectorySnapshot directory = change.getBase();
    if (!isPending(directory, declaration)) {
      return;
    }
    change.putSite(
        directory.getSite(declaration.getSite()).toBuilder()
            .setDeclaredVersion(declaration.getFailoverVersion())
            .build());
    for (NamespaceRecord namespace : directory.listLiveNamespaces()) {
      boolean hasGainedSites =
          declaration.getLocalNamespaceIdsList().contains(namespace.getId())
              && !NamespaceSites.isOnlySite(namespace, declaration.getSite());
      NamespaceRecord updated =
          hasGainedSites
              ? overrideDeclaration(namespace, declaration)
              : applyDeclaration(namespace, declaration);
      if (!updated.equals(namespace)) {
        change.putNamespace(clearPendingState(updated));
      }
    }
  }

  static NamespaceRecord applyDeclaration(
      NamespaceRecord namespace, SurvivorDeclaration declaration) {
    String site = declaration.getSite();
    long version = declaration.getFailoverVersion();
    if (namespace.getDeleted() || namespace.getFailoverVersion() >= version) {
      return namespace;
    }
    if (!declaresSitesLost(declaration)
        && !(declaration.getLocalNamespaceIdsList().contains(namespace.getId())
            && NamespaceSites.isOnlySite(namespace, site))) {
      return namespace;
    }
    if (namespace.getRetiredSitesList().contains(site)) {
      return overrideDeclaration(namespace, declaration);
    }
    return canTakeOver(namespace, site, declaration.getRevision())
        ? recordFailover(namespace, declaration, site, version)
            .setDeclaredVersion(version)
            .setDeclarationPending(true)
            .build()
        : namespace;
  }

  /** The other sites were running. The active one stops if it receives a version above its own. */
  private static NamespaceRecord overrideDeclaration(
      NamespaceRecord namespace, SurvivorDeclaration declaration) {
    if (namespace.getFailoverVersion() >= declaration.getFailoverVersion()) {
      return namespace;
    }
    int activeIndex = FailoverVersions.getSiteIndex(namespace.getFailoverVersion());
    long version = FailoverVersions.getNextVersion(declaration.getFailoverVersion(), activeIndex);
    return recordFailover(namespace, declaration, namespace.getActiveSite(), version).build();
  }

  private static NamespaceRecord.Builder recordFailover(
      NamespaceRecord namespace,
      SurvivorDeclaration declaration,
      String targetSite,
      long targetVersion) {
    NamespaceRecord.Builder updated = namespace.toBuilder().clearPendingFailover();
    if (namespace.hasPendingFailover()) {
      updated.addFailovers(
          namespace.getPendingFailover().toBuilder()
              .setState(FailoverState.FAILOVER_STATE_ABORTED)
              .setAbortReason(declaration.getReason())
              .setEndTime(declaration.getDeclareTime()));
    }
    updated
        .addFailoversBuilder()
        .setAttemptId(declaration.getRevision())
        .setKind(
            declaresSitesLost(declaration)
                ? FailoverKind.FAILOVER_KIND_FORCED
                : FailoverKind.FAILOVER_KIND_AUTOMATIC)
        .setState(FailoverState.FAILOVER_STATE_COMPLETED)
        .setSourceSite(namespace.getActiveSite())
        .setSourceVersion(namespace.getFailoverVersion())
        .setTargetSite(targetSite)
        .setTargetVersion(targetVersion)
        .setStartTime(declaration.getDeclareTime())
        .setEndTime(declaration.getDeclareTime())
        .setReason(declaration.getReason());
    return NamespaceSites.activateSite(updated, targetSite, targetVersion);
  }
}
