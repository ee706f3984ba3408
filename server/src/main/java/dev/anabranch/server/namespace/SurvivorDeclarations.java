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
  /** What a site's last declaration permits to one of its partitions. */
  public enum State {
    /** There is no declaration, or the global group has committed or discarded it. */
    NOT_PENDING,
    /** The partition activates the declared version without a lease or a second site. */
    IN_EFFECT,
    /**
     * The declaration can predate the partition's restart, and permits nothing. Its log can lack
     * entries, and the global group can have committed and replaced its version.
     */
    SUSPENDED
  }

  private SurvivorDeclarations() {}

  /** Returns whether {@code directory} lacks {@code declaration} and can still commit it. */
  public static boolean isPending(DirectorySnapshot directory, SurvivorDeclaration declaration) {
    SiteRecord site = directory.getSite(declaration.getSite());
    return site.getIncarnation() == declaration.getIncarnation()
        && site.getDeclaredVersion() < declaration.getFailoverVersion();
  }

  /**
   * Returns the state of {@code declaration} for a partition that has restarted.
   *
   * @param versionAtRestart the version of the site's last declaration at some time after that
   */
  public static State getState(
      DirectorySnapshot directory, SurvivorDeclaration declaration, long versionAtRestart) {
    if (!isPending(directory, declaration)) {
      return State.NOT_PENDING;
    }
    return declaration.getFailoverVersion() > versionAtRestart ? State.IN_EFFECT : State.SUSPENDED;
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
      NamespaceRecord updated = applyDeclaration(namespace, declaration);
      if (!updated.equals(namespace)) {
        NamespaceRecord.Builder committed = clearPendingState(updated);
        // A site with empty disks registers before the declaration commits.
        if (directory.getSite(namespace.getActiveSite()).getReplacementRevision()
            > declaration.getRevision()) {
          committed.getFailoversBuilderList().getLast().setSourceLost(true);
        }
        change.putNamespace(committed);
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
    return NamespaceSites.activateSite(updated, targetSite, targetVersion);
  }
}
