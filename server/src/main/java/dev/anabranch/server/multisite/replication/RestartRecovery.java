package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.RenewVersionsCommand;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.NamespaceSites;
import dev.anabranch.server.namespace.SurvivorDeclarations;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Lifts the {@link RestartGuard} of a partition.
 *
 * <ol>
 *   <li>A linearizable read of the directory shows every version that the partition can have used.
 *   <li>The global group gives each namespace that is active at this site a later version. If the
 *       partition has lost its logs, the group also marks the site's lag windows as lost.
 *   <li>The partition is recovering for each namespace, until {@link Activator} or {@link
 *       StandbyRecovery} has caught it up.
 * </ol>
 *
 * <p>A declaration that an operator makes after the restart replaces these steps for its
 * namespaces: its version is unused, and it gives up what only other sites have.
 */
final class RestartRecovery {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  private final ReplicationSession session;
  private final RestartGuard guard;
  private final DirectoryClient directoryClient;
  private final VersionFences fences;
  private final Runnable unblockListener;

  /** The version of the site's declaration at the first read of this session. */
  private long firstDeclaredVersion = Long.MAX_VALUE;

  private long recordedDeclaredVersion;

  RestartRecovery(ReplicationSession session, VersionFences fences, Runnable unblockListener) {
    this.session = session;
    this.guard = session.restartGuard();
    this.directoryClient = session.context().directoryClient();
    this.fences = fences;
    this.unblockListener = unblockListener;
  }

  void startAttempt() {
    if (guard.isRenewed()) {
      guard.recordFirstStart();
    } else {
      guard.recordLostLogs();
      continueOrRetry(directoryClient.readDeclaration(CALL_TIMEOUT), this::handleDeclaration);
    }
  }

  private void handleDeclaration(SurvivorDeclaration declaration) {
    firstDeclaredVersion = Math.min(firstDeclaredVersion, declaration.getFailoverVersion());
    DirectorySnapshot cachedDirectory = directoryClient.getCachedDirectory();
    switch (SurvivorDeclarations.getState(cachedDirectory, declaration, firstDeclaredVersion)) {
      case NOT_PENDING ->
          continueOrRetry(
              directoryClient.sendCommand(DirectoryCommand.newBuilder(), CALL_TIMEOUT),
              directory -> handleDirectory(directory, declaration));
      case IN_EFFECT -> {
        recordDeclaration(declaration.getFailoverVersion());
        scheduleAttempt();
      }
      case SUSPENDED -> scheduleAttempt();
    }
  }

  private void recordDeclaration(long declaredVersion) {
    if (declaredVersion != recordedDeclaredVersion) {
      recordedDeclaredVersion = declaredVersion;
      guard.recordDeclaration(declaredVersion);
      unblockListener.run();
    }
  }

  private void handleDirectory(DirectorySnapshot directory, SurvivorDeclaration declaration) {
    if (SurvivorDeclarations.isPending(directory, declaration)) {
      // The renewal must follow the commit, to replace the declared version too.
      scheduleAttempt();
      return;
    }
    String site = session.getLocalSite();
    List<NamespaceRecord> namespaces = listAffectedNamespaces(directory);
    namespaces.forEach(fences::recordBound);
    List<Authority> authorities =
        namespaces.stream()
            .filter(namespace -> namespace.getActiveSite().equals(site))
            .map(namespace -> session.context().authority().getAuthority(namespace.getId()))
            .toList();
    boolean reportsLoss = guard.hasLostLogs() && !namespaces.isEmpty();
    if (authorities.isEmpty() && !reportsLoss) {
      finishRenewal(namespaces, directory);
      return;
    }
    if (authorities.contains(Authority.UNCONFIRMED)) {
      // Without a lease the site can be about to lose its namespaces, and would not use a version.
      scheduleAttempt();
      return;
    }
    DirectoryCommand.Builder command =
        DirectoryCommand.newBuilder()
            .setRenewVersions(
                RenewVersionsCommand.newBuilder()
                    .setSite(site)
                    .setLogsLost(reportsLoss)
                    .setReadRevision(directory.getRevision()));
    continueOrRetry(
        directoryClient.sendCommand(command, CALL_TIMEOUT),
        renewedDirectory -> finishRenewal(namespaces, renewedDirectory));
  }

  private List<NamespaceRecord> listAffectedNamespaces(DirectorySnapshot directory) {
    return directory.listLiveNamespaces().stream()
        .filter(namespace -> NamespaceSites.isMember(namespace, session.getLocalSite()))
        .filter(namespace -> !guard.isDeclaredSinceRestart(namespace))
        .toList();
  }

  private void finishRenewal(List<NamespaceRecord> namespaces, DirectorySnapshot directory) {
    namespaces.forEach(namespace -> fences.recordRestart(namespace.getId()));
    guard.recordRenewal(directory.getRevision());
    unblockListener.run();
  }

  private <T> void continueOrRetry(CompletableFuture<T> call, Consumer<T> continuation) {
    session.continueWith(call, continuation, _ -> scheduleAttempt());
  }

  private void scheduleAttempt() {
    session.schedule(RETRY_INTERVAL, this::startAttempt);
  }
}
