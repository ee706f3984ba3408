package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceSites;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The two quorums of a namespace's sites that R9 uses. Each confirmation quorum shares a site with
 * each activation quorum.
 *
 * <p>Retired sites count toward the total, because a transition that one of them helped to confirm
 * is at fewer of the others. All remaining sites together are always a quorum.
 *
 * <p>During a site change, a confirmation needs a quorum of the previous sites and one of the
 * target sites. An activation therefore needs only the previous sites, and the change can be
 * cancelled.
 *
 * <p>After a complete detachment, each other site has all that the detached site helped to confirm.
 * All attached sites together are then a quorum too.
 *
 * <p>A lagging site needs all sites, because history that no second site has confirmed can have had
 * an effect on another workflow.
 */
final class SiteQuorums {
  private SiteQuorums() {}

  /** Returns the last sequence that a majority of the sites has accepted. */
  static long getConfirmedSequence(
      NamespaceRecord namespace, ToLongFunction<String> acceptedSequenceOfSite) {
    if (namespace.hasSiteChange()) {
      return Math.min(
          getConfirmedSequence(NamespaceSites.cancelChange(namespace), acceptedSequenceOfSite),
          getConfirmedSequence(NamespaceSites.completeChange(namespace), acceptedSequenceOfSite));
    }
    long[] ascendingSequences =
        Stream.concat(namespace.getSitesList().stream(), namespace.getRetiredSitesList().stream())
            .mapToLong(acceptedSequenceOfSite)
            .sorted()
            .toArray();
    long majoritySequence =
        ascendingSequences[ascendingSequences.length - getMajorityCount(namespace)];
    long commonSequence =
        namespace.getSitesList().stream().mapToLong(acceptedSequenceOfSite).min().orElse(0);
    return Math.max(majoritySequence, commonSequence);
  }

  static boolean isConfirmationQuorum(NamespaceRecord namespace, Predicate<String> isAccepting) {
    return getConfirmedSequence(namespace, site -> isAccepting.test(site) ? 1 : 0) > 0;
  }

  /**
   * Returns whether {@code fencedSites} together have every confirmed transition that still exists.
   *
   * @param isIntact whether a site has every entry that it has ever accepted
   * @param isDetachedSiteCovered whether a fenced site has all that the detached site has accepted
   */
  static boolean isActivationQuorum(
      NamespaceRecord namespace,
      Set<String> fencedSites,
      Predicate<String> isIntact,
      boolean isDetachedSiteCovered) {
    if (namespace.hasSiteChange()) {
      return isActivationQuorum(
          NamespaceSites.cancelChange(namespace), fencedSites, isIntact, isDetachedSiteCovered);
    }
    if (namespace.getLaggingSitesList().contains(namespace.getActiveSite())) {
      return fencedSites.containsAll(namespace.getSitesList());
    }
    long intactCount =
        fencedSites.stream()
            .filter(site -> NamespaceSites.isMember(namespace, site))
            .filter(isIntact)
            .count();
    List<String> requiredSites =
        isDetachedSiteCovered
            ? NamespaceSites.listAttachedSites(namespace)
            : namespace.getSitesList();
    return intactCount + getMajorityCount(namespace) > getSiteCount(namespace)
        || fencedSites.containsAll(requiredSites);
  }

  private static int getMajorityCount(NamespaceRecord namespace) {
    return getSiteCount(namespace) / 2 + 1;
  }

  private static int getSiteCount(NamespaceRecord namespace) {
    return namespace.getSitesCount() + namespace.getRetiredSitesCount();
  }
}
