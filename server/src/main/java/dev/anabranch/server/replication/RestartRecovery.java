package dev.anabranch.server.replication;

import dev.anabranch.protocol.FormatVersions;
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
 *   <li>The global group gives each namespace that is active at this site a later version.
 *   <li>The partition is recovering for each namespace, until {@link Activator} or {@link
 *       StandbyRecovery} has caught it up.
 * </ol>
 *
 * <p>A declaration from after the restart replaces these steps for its namespaces: its version is
 * unused, and it gives up what only other sites have. If the steps time out, the site itself makes
 * one for the namespaces that need no lease, unless the disks are known to be copies.
 */
final class RestartRecovery {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(5);

  private final ReplicationSession session;
  private final RestartGuard guard;
  private final DirectoryClient directoryClient;
  private final VersionFences fences;
  private final Runnable unblockListener;
  private final long startNanos;

  /** Declarations up to this version can predate the restart. */
  private long staleDeclaredVersion;

  RestartRecovery(ReplicationSession session, VersionFences fences, Runnable unblockListener) {
    this.session = session;
    this.guard = session.restartGuard();
    this.directoryClient = session.context().directoryClient();
    this.fences = fences;
    this.unblockListener = unblockListener;
    this.startNanos = session.getMonotonicNanos();
    this.staleDeclaredVersion =
        guard.getDeclaredVersion() == 0 ? Long.MAX_VALUE : guard.getDeclaredVersion() - 1;
  }

  void start() {
    guard.recordRestoredDisk();
    startAttempt();
  }

  private void startAttempt() {
    if (!guard.isRenewed()) {
      continueOrRetry(directoryClient.readDeclaration(CALL_TIMEOUT), this::handleDeclaration);
    }
  }

  private void handleDeclaration(SurvivorDeclaration declaration) {
    staleDeclaredVersion = Math.min(staleDeclaredVersion, declaration.getFailoverVersion());
    boolean hasTimedOut = session.getMonotonicNanos() - startNanos >= ISOLATION_TIMEOUT.toNanos();
    if (!hasTimedOut
        || !guard.canResumeInIsolation()
        || isInEffect(declaration)
        || !session.context().authority().isSiteRegistered()) {
      applyDeclaration(declaration);
    } else if (session.context().directory().getFormatVersion() == FormatVersions.VERSION_1) {
      // That format has no declarations, and no namespace gains a site under it.
      guard.resumeLocalNamespaces();
      unblockListener.run();
      applyDeclaration(declaration);
    } else {
      continueOrRetry(
          directoryClient.renewDeclaration(declaration, CALL_TIMEOUT), this::applyDeclaration);
    }
  }

  private void applyDeclaration(SurvivorDeclaration declaration) {
    if (!isPending(declaration)) {
      continueOrRetry(
          directoryClient.sendCommand(DirectoryCommand.newBuilder(), CALL_TIMEOUT),
          directory -> handleDirectory(directory, declaration));
      return;
    }
    if (isInEffect(declaration) && declaration.getFailoverVersion() != guard.getDeclaredVersion()) {
      guard.recordDeclaration(declaration.getFailoverVersion());
      unblockListener.run();
    }
    scheduleAttempt();
  }

  private boolean isPending(SurvivorDeclaration declaration) {
    return SurvivorDeclarations.isPending(directoryClient.getCachedDirectory(), declaration);
  }

  private boolean isInEffect(SurvivorDeclaration declaration) {
    return isPending(declaration) && declaration.getFailoverVersion() > staleDeclaredVersion;
  }

  private void handleDirectory(DirectorySnapshot directory, SurvivorDeclaration declaration) {
    if (SurvivorDeclarations.isPending(directory, declaration)) {
      // The renewal must follow the commit, to replace the declared version too.
      scheduleAttempt();
      return;
    }
    String site = session.getLocalSite();
    List<NamespaceRecord> namespaces = listAffectedNamespaces(directory);
    List<Authority> authorities =
        namespaces.stream()
            .filter(namespace -> namespace.getActiveSite().equals(site))
            .map(namespace -> session.context().authority().getAuthority(namespace.getId()))
            .toList();
    if (authorities.isEmpty()) {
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
                    .setReadRevision(directory.getRevision()));
    continueOrRetry(
        directoryClient.sendCommand(command, CALL_TIMEOUT),
        renewedDirectory -> finishRenewal(namespaces, renewedDirectory));
  }

  /** Sites of format version 1 can neither renew a version nor answer the fence of a catch-up. */
  private List<NamespaceRecord> listAffectedNamespaces(DirectorySnapshot directory) {
    if (directory.getFormatVersion() == FormatVersions.VERSION_1) {
      return List.of();
    }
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
