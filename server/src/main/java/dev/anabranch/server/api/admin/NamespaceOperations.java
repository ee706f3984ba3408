package dev.anabranch.server.api.admin;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.namespace.CreateNamespaceCommand;
import dev.anabranch.protocol.namespace.DeleteNamespaceCommand;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.RetireSiteCommand;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.protocol.namespace.UpdateNamespaceCommand;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.archive.ArchiveMoves;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.namespace.DirectoryCache;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.NamespaceEditor;
import dev.anabranch.server.namespace.RetentionPeriods;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The directory operations that Temporal's calls and the admin service share. Thread-safe. */
final class NamespaceOperations {
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(1);

  private final DirectoryCache directory;
  private final DirectoryClient client;
  private final Archives archives;
  private final ArchiveMoves archiveMoves;
  private final RandomGenerator random;
  private final String localSite;

  NamespaceOperations(
      DirectoryCache directory,
      DirectoryClient client,
      Archives archives,
      ArchiveMoves archiveMoves,
      RandomGenerator random,
      String localSite) {
    this.archives = archives;
    this.archiveMoves = archiveMoves;
    this.directory = directory;
    this.client = client;
    this.random = random;
    this.localSite = localSite;
  }

  /**
   * Returns the namespace named {@code name}. If this node does not know it, it first asks the
   * global leader, because another node may have created it a moment ago.
   */
  CompletableFuture<NamespaceRecord> resolveNamespace(String name) {
    if (name.isEmpty() || directory.findByName(name) != null) {
      return CompletableFuture.completedFuture(directory.getByName(name));
    }
    return client.refreshDirectory(REFRESH_TIMEOUT).handle((_, _) -> directory.getByName(name));
  }

  /** Like {@link #resolveNamespace}, and fails unless this site stores the namespace. */
  CompletableFuture<NamespaceRecord> resolveStoredNamespace(String name) {
    return resolveNamespace(name).thenApply(_ -> directory.getStoredNamespace(name, localSite));
  }

  /** Returns the record after a linearizable read, for a change that depends on it. */
  CompletableFuture<NamespaceRecord> readLatestNamespace(String name, CallContext context) {
    return client
        .executeOrRelayCommand(DirectoryCommand.newBuilder(), context::getReplyTime)
        .thenApply(_ -> directory.getByName(name));
  }

  NamespaceRecord getById(String namespaceId) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    if (namespace == null) {
      throw NamespaceDirectory.createNotFoundError(namespaceId);
    }
    return namespace;
  }

  /** Returns this node's records, sorted by name and then by ID. */
  List<NamespaceRecord> listNamespaces(boolean includeDeleted) {
    if (!directory.isLoaded()) {
      throw new ApiException(Code.UNAVAILABLE, "This node has not loaded the namespaces yet.");
    }
    return directory.listNamespaces().stream()
        .filter(namespace -> includeDeleted || !namespace.getDeleted())
        .sorted(Comparator.comparing(NamespaceRecord::getName))
        .toList();
  }

  CompletableFuture<NamespaceRecord> createNamespace(
      CreateNamespaceRequest request, CallContext context) {
    String namespaceId = NamespaceEditor.createNamespaceId(random);
    CreateNamespaceCommand.Builder command =
        CreateNamespaceCommand.newBuilder()
            .setNamespaceId(namespaceId)
            .setName(request.getNamespace())
            .setActiveSite(request.getActiveSite().isEmpty() ? localSite : request.getActiveSite())
            .addAllSites(request.getSitesList())
            .setSettings(requireSupportedSettings(request.getSettings()));
    return openArchive(
            NamespaceRecord.newBuilder().setId(namespaceId).build(), request.getSettings())
        .thenAccept(command.getSettingsBuilder()::setArchiveId)
        .thenCompose(
            _ ->
                changeNamespace(
                    namespaceId,
                    DirectoryCommand.newBuilder().setCreateNamespace(command),
                    context));
  }

  CompletableFuture<NamespaceRecord> updateSettings(
      NamespaceRecord namespace, SettingsUpdate settings, CallContext context) {
    return updateNamespace(namespace, settings, List.of(), context);
  }

  /** Returns those of {@code sites} that are not retired. */
  List<String> excludeRetiredSites(List<String> sites) {
    return sites.stream()
        .filter(site -> !directory.getSnapshot().getSite(site).getRetired())
        .toList();
  }

  /** Also starts a change to {@code sites}, unless that list is empty. */
  CompletableFuture<NamespaceRecord> updateNamespace(
      NamespaceRecord namespace, SettingsUpdate settings, List<String> sites, CallContext context) {
    RetentionPeriods.requireGracePeriodSupport(
        namespace.getSettings(), settings, directory.getFormatVersion());
    UpdateNamespaceCommand.Builder command =
        UpdateNamespaceCommand.newBuilder()
            .setNamespaceId(namespace.getId())
            .setSettings(requireSupportedSettings(settings))
            .addAllSites(sites);
    return openArchive(namespace, settings)
        .thenAccept(command.getSettingsBuilder()::setArchiveId)
        .thenCompose(
            _ ->
                changeNamespace(
                    namespace.getId(),
                    DirectoryCommand.newBuilder().setUpdateNamespace(command),
                    context))
        .thenCompose(
            updated ->
                settings.hasArchiveUrl()
                    ? archiveMoves
                        .awaitPreviousUploads(updated.getId(), context::getReplyTime)
                        .thenApply(_ -> updated)
                    : CompletableFuture.completedFuture(updated));
  }

  /** Completes with the ID of the archive that {@code settings} selects, or an empty one. */
  private CompletableFuture<String> openArchive(
      NamespaceRecord namespace, SettingsUpdate settings) {
    if (settings.getArchiveUrl().isEmpty()) {
      return CompletableFuture.completedFuture("");
    }
    if (directory.getFormatVersion() < FormatVersions.VERSION_4) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "The setting archive needs format version 4. Upgrade all sites first.");
    }
    String newId =
        directory.getFormatVersion() < FormatVersions.VERSION_5
            ? ""
            : NamespaceEditor.createNamespaceId(random);
    ObjectStoreUrl url = ObjectStoreUrl.parseUrl(settings.getArchiveUrl());
    return archives
        .openArchive(namespace, url, newId)
        .thenCompose(
            archiveId ->
                archiveMoves
                    .requireCompleteCopy(namespace, url.toString(), archiveId)
                    .thenApply(_ -> archiveId))
        .thenApply(archiveId -> newId.isEmpty() ? "" : archiveId);
  }

  /** Refuses a setting that a site of an earlier release would ignore. */
  private SettingsUpdate requireSupportedSettings(SettingsUpdate settings) {
    requireVersion4(settings.hasKeepRunsClosed(), "keep-runs-closed");
    requireVersion4(settings.hasPreferredSites(), "preferred-sites");
    requireVersion4(settings.hasMaxReplicationLag(), "max-replication-lag");
    requireVersion4(settings.hasUnknownWorkflowTimeout(), "unknown-workflow-timeout");
    return settings;
  }

  private void requireVersion4(boolean isSet, String settingName) {
    if (isSet && directory.getFormatVersion() < FormatVersions.VERSION_4) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "The setting %s needs format version 4. Upgrade all sites first.".formatted(settingName));
    }
  }

  CompletableFuture<NamespaceRecord> deleteNamespace(
      NamespaceRecord namespace, CallContext context) {
    DeleteNamespaceCommand.Builder command =
        DeleteNamespaceCommand.newBuilder().setNamespaceId(namespace.getId());
    return changeNamespace(
        namespace.getId(), DirectoryCommand.newBuilder().setDeleteNamespace(command), context);
  }

  CompletableFuture<SiteRecord> retireSite(String site, CallContext context) {
    DirectoryCommand.Builder command =
        DirectoryCommand.newBuilder().setRetireSite(RetireSiteCommand.newBuilder().setSite(site));
    return client
        .executeCommand(command, context::getReplyTime)
        .thenApply(snapshot -> snapshot.getSite(site));
  }

  CompletableFuture<NamespaceRecord> changeNamespace(
      String namespaceId, DirectoryCommand.Builder command, CallContext context) {
    return client
        .executeClientCommand(namespaceId, command, context::getReplyTime)
        .thenApply(snapshot -> Objects.requireNonNull(snapshot.findById(namespaceId)));
  }
}
