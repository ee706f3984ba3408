package dev.anabranch.server.namespace;

import com.google.rpc.Code;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.CreateNamespaceCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.namespace.UpdateNamespaceCommand;
import io.temporal.api.errordetails.v1.NamespaceAlreadyExistsFailure;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Validates and applies the commands that create, update and delete namespaces. */
public final class NamespaceEditor {
  private static final int MAX_NAMESPACE_COUNT = 10_000;
  private static final Pattern NAME_FORMAT = Pattern.compile("[^\\s\\p{Cntrl}]{1,255}");

  private final List<String> deploymentSites;

  public NamespaceEditor(List<String> deploymentSites) {
    this.deploymentSites = deploymentSites;
  }

  /** Returns a new namespace ID. Temporal's tools expect the format of a UUID. */
  public static String createNamespaceId(RandomGenerator random) {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  /** Adds the namespace to {@code change}, unless an earlier try of the command has created it. */
  public void createNamespace(DirectoryChange change, CreateNamespaceCommand command) {
    DirectorySnapshot directory = change.getBase();
    if (directory.findById(command.getNamespaceId()) != null) {
      return;
    }
    requireAvailableName(directory, command.getName());
    checkKnownSite(deploymentSites, command.getActiveSite());
    SiteDrains.requireUndrained(directory, command.getActiveSite());
    checkPreferredSites(command.getSettings());
    List<String> sites = resolveSites(command.getSitesList());
    if (!sites.contains(command.getActiveSite())
        || directory.getSite(command.getActiveSite()).getRetired()) {
      throw Errors.createInvalidArgument(
          "The active site '%s' must be one of %s, and not retired.",
          command.getActiveSite(), sites);
    }
    NamespaceRecord.Builder namespace =
        NamespaceRecord.newBuilder()
            .setId(command.getNamespaceId())
            .setName(command.getName())
            .setReplicated(sites.size() > 1)
            .setActiveSite(command.getActiveSite())
            .setFailoverVersion(
                FailoverVersions.getInitialVersion(
                    deploymentSites.indexOf(command.getActiveSite())))
            .setSettings(
                SettingsEditor.applyUpdate(SettingsEditor.DEFAULTS, command.getSettings()));
    for (String site : sites) {
      if (directory.getSite(site).getRetired()) {
        namespace.addRetiredSites(site);
      } else {
        namespace.addSites(site);
      }
    }
    requireSecondSiteIfNeeded(namespace.build());
    change.putNamespace(namespace);
  }

  public void updateNamespace(
      DirectoryChange change,
      UpdateNamespaceCommand command,
      long nowMillis,
      Duration retentionGracePeriod) {
    NamespaceRecord namespace = change.getNamespace(command.getNamespaceId());
    if (command.getSitesCount() > 0) {
      namespace =
          NamespaceSites.requestSites(change, namespace, resolveSites(command.getSitesList()));
    }
    checkPreferredSites(command.getSettings());
    NamespaceSettings current = namespace.getSettings();
    NamespaceSettings settings = SettingsEditor.applyUpdate(current, command.getSettings());
    RetentionPeriods.requireGracePeriodSupport(
        current, command.getSettings(), change.getBase().getFormatVersion());
    NamespaceRecord.Builder updated =
        namespace.toBuilder()
            .setSettings(
                RetentionPeriods.updateGracePeriod(
                    current, settings, nowMillis, retentionGracePeriod));
    requireSecondSiteIfNeeded(NamespaceSites.cancelChange(updated.build()));
    requireSecondSiteIfNeeded(NamespaceSites.completeChange(updated.build()));
    change.putNamespace(updated);
  }

  /** Marks the namespace as deleted, unless it already is. */
  public void deleteNamespace(DirectoryChange change, String namespaceId) {
    NamespaceRecord existing = change.getBase().findById(namespaceId);
    if (existing != null && existing.getDeleted()) {
      return;
    }
    change.putNamespace(
        change.getNamespace(namespaceId).toBuilder()
            .setDeleted(true)
            .clearPendingFailover()
            .clearFailovers()
            .clearSettings());
  }

  private void checkPreferredSites(SettingsUpdate update) {
    update
        .getPreferredSites()
        .getNamesList()
        .forEach(site -> checkKnownSite(deploymentSites, site));
  }

  private static void requireSecondSiteIfNeeded(NamespaceRecord namespace) {
    if (!namespace.getReplicated() && MultiSiteSteps.isEnabled(namespace.getSettings())) {
      throw Errors.createInvalidArgument(
          "Multi-site durability needs a second site, and namespace %s has only %s.",
          namespace.getName(), namespace.getActiveSite());
    }
  }

  private static void requireAvailableName(DirectorySnapshot directory, String name) {
    if (!NAME_FORMAT.matcher(name).matches()) {
      throw Errors.createInvalidArgument(
          "A namespace name must have 1 to 255 characters and no whitespace: '%s'.", name);
    }
    if (directory.findByName(name) != null) {
      throw new ApiException(
          Code.ALREADY_EXISTS,
          "Namespace " + name + " already exists.",
          NamespaceAlreadyExistsFailure.getDefaultInstance());
    }
    if (directory.listLiveNamespaces().size() >= MAX_NAMESPACE_COUNT) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "The deployment has reached its limit of " + MAX_NAMESPACE_COUNT + " namespaces.");
    }
  }

  /** Throws {@code INVALID_ARGUMENT} unless {@code site} is one of {@code deploymentSites}. */
  public static void checkKnownSite(List<String> deploymentSites, String site) {
    if (!deploymentSites.contains(site)) {
      throw Errors.createInvalidArgument(
          "Unknown site '%s'. The sites are %s.", site, deploymentSites);
    }
  }

  /** Returns {@code requestedSites} in the deployment's order, or all sites if it is empty. */
  private List<String> resolveSites(List<String> requestedSites) {
    for (String site : requestedSites) {
      checkKnownSite(deploymentSites, site);
    }
    return requestedSites.isEmpty()
        ? deploymentSites
        : deploymentSites.stream().filter(requestedSites::contains).toList();
  }
}
