package dev.anabranch.server.namespace;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.DrainSiteCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteRecord;
import java.util.List;

/** The sites that an operator keeps from becoming active. */
public final class SiteDrains {
  private SiteDrains() {}

  public static void applyCommand(
      DirectoryChange change, DrainSiteCommand command, List<String> deploymentSites) {
    NamespaceEditor.checkKnownSite(deploymentSites, command.getSite());
    if (change.getBase().getFormatVersion() < FormatVersions.VERSION_4) {
      throw Errors.createFailedPrecondition(
          "A drain needs format version 4. Upgrade all sites first.");
    }
    boolean hasOtherSite =
        deploymentSites.stream()
            .filter(site -> !site.equals(command.getSite()))
            .map(change::getSite)
            .anyMatch(site -> !site.getDrained() && !site.getRetired());
    if (command.getDrained() && !hasOtherSite) {
      throw Errors.createFailedPrecondition(
          "Site %s cannot be drained, because no other site is in service.", command.getSite());
    }
    SiteRecord site = change.getSite(command.getSite());
    if (site.getDrained() != command.getDrained()) {
      change.putSite(site.toBuilder().setDrained(command.getDrained()).build());
    }
  }

  /** Throws {@code FAILED_PRECONDITION} if {@code site} is drained. */
  public static void requireUndrained(DirectorySnapshot directory, String site) {
    if (directory.getSite(site).getDrained()) {
      throw Errors.createFailedPrecondition(
          "Site %s is drained, so it cannot become active. Run `anabranch site undrain %s` first.",
          site, site);
    }
  }

  /** Returns the standbys of {@code namespace} that are neither joining nor drained. */
  public static List<String> listTargets(DirectorySnapshot directory, NamespaceRecord namespace) {
    return namespace.getSitesList().stream()
        .filter(site -> !site.equals(namespace.getActiveSite()))
        .filter(
            site ->
                !NamespaceSites.isJoining(namespace, site) && !directory.getSite(site).getDrained())
        .toList();
  }
}
