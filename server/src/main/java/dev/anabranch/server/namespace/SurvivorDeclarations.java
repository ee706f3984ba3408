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
    long declaredVersion =
        isSuspended(declaration)
            ? declaration.getRestoredVersion()
            : declaration.getFailoverVersion();
    return site.getIncarnation() == declaration.getIncarnation()
        && site.getDeclaredVersion() < declaredVersion;
  }

  public static boolean isSuspended(SurvivorDeclaration declaration) {
    return declaration.getRestoredVersion() != 0;
  }

  /**
   * Returns {@code restored} at its site's next version, which is activated only after a commit.
   */
  public static SurvivorDeclaration suspendDeclaration(SurvivorDeclaration restored) {
    if (isSuspended(restored)) {
      return restored;
    }
    long version = restored.getFailoverVersion();
    return restored.toBuilder()
        .setRestoredVersion(version)
        .setFailoverVersion(
            FailoverVersions.getNextVersion(version, FailoverVersions.getSiteIndex(version)))
        .build();
  }

  /** Clears the fields that exist only in the view of a site with a pending declaration. */
  public static NamespaceRecord.Builder clearPendingState(NamespaceRecord namespace) {
    return namespace.toBuilder().clearDeclarationPending().clearDeclarationSuspended();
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
        && namespace.getReplicated()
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
      NamespaceRecord updated = applyDeclaration(namespace, declaration);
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
    if (namespace.getRetiredSitesList().contains(site)) {
      // The other sites were running. The active one stops if it receives a version above its own.
      int activeIndex = FailoverVersions.getSiteIndex(namespace.getFailoverVersion());
      return recordFailover(
              namespace,
              declaration,
              namespace.getActiveSite(),
              FailoverVersions.getNextVersion(version, activeIndex))
          .build();
    }
    return canTakeOver(namespace, site, declaration.getRevision())
        ? recordFailover(namespace, declaration, site, version)
            .setDeclaredVersion(version)
            .setDeclarationPending(true)
            .setDeclarationSuspended(isSuspended(declaration))
            .build()
        : namespace;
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
        .setKind(FailoverKind.FAILOVER_KIND_FORCED)
        .setState(FailoverState.FAILOVER_STATE_COMPLETED)
        .setSourceSite(namespace.getActiveSite())
        .setSourceVersion(namespace.getFailoverVersion())
        .setTargetSite(targetSite)
        .setTargetVersion(targetVersion)
        .setStartTime(declaration.getDeclareTime())
        .setEndTime(declaration.getDeclareTime())
        .setReason(declaration.getReason());
    return updated.setActiveSite(targetSite).setFailoverVersion(targetVersion);
  }
}
