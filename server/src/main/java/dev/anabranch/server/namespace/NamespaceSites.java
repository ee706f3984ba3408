package dev.anabranch.server.namespace;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteChange;
import dev.anabranch.protocol.namespace.SiteDetachment;
import dev.anabranch.protocol.namespace.SiteRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The state transitions of a {@link SiteChange} and of a detachment in a namespace record. */
public final class NamespaceSites {
  private NamespaceSites() {}

  /** Returns the record that results if its site change is cancelled. */
  public static NamespaceRecord cancelChange(NamespaceRecord namespace) {
    return endChange(namespace, namespace.getSiteChange().getJoiningSitesList());
  }

  /** Returns the record that results if its site change completes. */
  public static NamespaceRecord completeChange(NamespaceRecord namespace) {
    return endChange(namespace, namespace.getSiteChange().getLeavingSitesList());
  }

  /** Returns whether {@code site} is a site of {@code namespace}, retired or not. */
  public static boolean isMember(NamespaceRecord namespace, String site) {
    return namespace.getSitesList().contains(site)
        || namespace.getRetiredSitesList().contains(site);
  }

  /** Returns whether {@code sites} are exactly the sites of {@code namespace}, retired or not. */
  public static boolean hasMembers(NamespaceRecord namespace, List<String> sites) {
    return Set.copyOf(sites).equals(Set.copyOf(listMembers(namespace)));
  }

  /** Returns whether no site but {@code site} can become active for {@code namespace}. */
  public static boolean isOnlySite(NamespaceRecord namespace, String site) {
    return namespace.getActiveSite().equals(site) && !cancelChange(namespace).getReplicated();
  }

  /** Returns whether {@code site} must be sent no log entries of {@code namespace}. */
  public static boolean isDetached(NamespaceRecord namespace, String site) {
    return namespace.getDetachment().getSite().equals(site);
  }

  public static List<String> listAttachedSites(NamespaceRecord namespace) {
    return namespace.getSitesList().stream().filter(site -> !isDetached(namespace, site)).toList();
  }

  /** Returns {@code namespace} with the start of the detachment of {@code site}. */
  public static NamespaceRecord.Builder startDetachment(NamespaceRecord namespace, String site) {
    NamespaceRecord.Builder updated =
        namespace.toBuilder().setDetachment(SiteDetachment.newBuilder().setSite(site));
    return namespace.getSitesCount() == 2 ? addLaggingSites(updated, List.of(site)) : updated;
  }

  private static NamespaceRecord.Builder addLaggingSites(
      NamespaceRecord.Builder namespace, List<String> sites) {
    return namespace.addAllLaggingSites(subtractSites(sites, namespace.getLaggingSitesList()));
  }

  public static NamespaceRecord completeDetachment(
      NamespaceRecord namespace, long barrierRevision) {
    return namespace.toBuilder()
        .setDetachment(
            namespace.getDetachment().toBuilder()
                .setComplete(true)
                .setBarrierRevision(barrierRevision))
        .build();
  }

  /** Makes {@code site} active at {@code version}, which ends its detachment. */
  public static NamespaceRecord.Builder activateSite(
      NamespaceRecord.Builder namespace, String site, long version) {
    if (namespace.getDetachment().getSite().equals(site)) {
      namespace.clearDetachment();
    }
    return namespace.setActiveSite(site).setFailoverVersion(version);
  }

  /** Returns whether the namespace's first standbys are joining, and still lagging. */
  public static boolean awaitsFirstStandby(NamespaceRecord namespace) {
    return namespace.getLaggingSitesCount() > 0 && !cancelChange(namespace).getReplicated();
  }

  /** Returns whether a standby can take over, or is in the last step of its join. */
  public static boolean hasStandby(NamespaceRecord namespace) {
    return namespace.getReplicated() && !awaitsFirstStandby(namespace);
  }

  public static boolean isJoining(NamespaceRecord namespace, String site) {
    return namespace.getSiteChange().getJoiningSitesList().contains(site);
  }

  /**
   * Starts a change to {@code sites}, or cancels the pending change if they are the previous sites.
   *
   * @param sites in the deployment's order. A retired site that they omit leaves the namespace.
   */
  static NamespaceRecord requestSites(
      DirectoryChange change, NamespaceRecord namespace, List<String> sites) {
    if (hasMembers(completeChange(namespace), sites)) {
      return namespace;
    }
    if (namespace.hasSiteChange()) {
      NamespaceRecord previous = cancelChange(namespace);
      if (subtractSites(sites, previous.getRetiredSitesList()).equals(previous.getSitesList())) {
        return requestSites(change, previous, sites);
      }
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "The sites of namespace %s are changing to %s. Wait, or cancel the change by setting them to %s."
              .formatted(
                  namespace.getName(),
                  listMembers(completeChange(namespace)),
                  listMembers(previous)));
    }
    SiteChange siteChange =
        SiteChange.newBuilder()
            .setRevision(change.getRevision())
            .addAllJoiningSites(subtractSites(sites, listMembers(namespace)))
            .addAllLeavingSites(subtractSites(listMembers(namespace), sites))
            .build();
    validateChange(change.getBase(), namespace, siteChange);
    NamespaceRecord.Builder updated = namespace.toBuilder().setSiteChange(siteChange);
    if (siteChange.getJoiningSitesCount() > 0) {
      updated
          .setReplicated(true)
          .clearSites()
          .addAllSites(subtractSites(sites, namespace.getRetiredSitesList()));
    }
    if (!namespace.getReplicated()) {
      addLaggingSites(updated, siteChange.getJoiningSitesList());
    }
    for (String site : siteChange.getJoiningSitesList()) {
      updated.putReplacementIncarnations(site, change.getRevision());
    }
    return updated.build();
  }

  private static void validateChange(
      DirectorySnapshot directory, NamespaceRecord namespace, SiteChange siteChange) {
    List<String> runningLeavers =
        subtractSites(siteChange.getLeavingSitesList(), namespace.getRetiredSitesList());
    if (siteChange.getJoiningSitesCount() > 0 && !runningLeavers.isEmpty()) {
      throw Errors.createInvalidArgument(
          "One change cannot both add %s and remove %s. List all sites that must store the namespace, and add before you remove.",
          siteChange.getJoiningSitesList(), runningLeavers);
    }
    for (String site : siteChange.getLeavingSitesList()) {
      if (site.equals(namespace.getActiveSite())
          || site.equals(namespace.getPendingFailover().getTargetSite())) {
        throw new ApiException(
            Code.FAILED_PRECONDITION,
            "Namespace %s is active at site %s or is moving there. Fail it over before you remove the site."
                .formatted(namespace.getName(), site));
      }
    }
    for (String site : siteChange.getJoiningSitesList()) {
      SiteRecord record = directory.getSite(site);
      if (record.getRetired() || record.getIncarnation() == 0) {
        throw new ApiException(
            Code.FAILED_PRECONDITION, "Site " + site + " is retired or has never started.");
      }
    }
  }

  private static NamespaceRecord endChange(NamespaceRecord namespace, List<String> removedSites) {
    if (!namespace.hasSiteChange()) {
      return namespace;
    }
    NamespaceRecord.Builder updated =
        namespace.toBuilder()
            .clearSiteChange()
            .clearSites()
            .addAllSites(subtractSites(namespace.getSitesList(), removedSites))
            .clearRetiredSites()
            .addAllRetiredSites(subtractSites(namespace.getRetiredSitesList(), removedSites))
            .clearExcludedSites()
            .addAllExcludedSites(subtractSites(namespace.getExcludedSitesList(), removedSites));
    removedSites.forEach(updated::removeReplacementIncarnations);
    return updated
        .setReplicated(updated.getSitesCount() + updated.getRetiredSitesCount() > 1)
        .build();
  }

  private static List<String> listMembers(NamespaceRecord namespace) {
    return Stream.concat(
            namespace.getSitesList().stream(), namespace.getRetiredSitesList().stream())
        .toList();
  }

  private static List<String> subtractSites(List<String> sites, List<String> excludedSites) {
    return sites.stream().filter(site -> !excludedSites.contains(site)).toList();
  }
}
