package dev.anabranch.server.multisite.failover;

import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_FORCED;
import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_GRACEFUL;
import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_DRAINING;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.StartFailoverCommand;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.NamespaceSites;
import dev.anabranch.server.namespace.SiteDrains;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Validates operators' failover commands on the global leader, and records them as attempts. */
final class FailoverRequests {
  private final EventLoop controlLoop;
  private final DirectoryWriter writer;
  private final VoterMonitor monitor;
  private final FailoverEditor editor;
  private final ReplicationProbe probe;

  FailoverRequests(
      EventLoop controlLoop,
      DirectoryWriter writer,
      VoterMonitor monitor,
      FailoverEditor editor,
      ReplicationProbe probe) {
    this.controlLoop = controlLoop;
    this.writer = writer;
    this.monitor = monitor;
    this.editor = editor;
    this.probe = probe;
  }

  /** Stages an attempt, unless the target is already active or is the pending attempt's target. */
  CompletableFuture<?> startFailover(StartFailoverCommand command) {
    DirectoryChange current = new DirectoryChange(writer.getStaged());
    NamespaceRecord namespace = current.getNamespace(command.getNamespaceId());
    if (!needsAttempt(namespace, command)) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> precondition =
        command.getForce()
            ? probe
                .measureTarget(namespace.getId(), command.getTargetSite())
                .thenCompose(
                    target ->
                        requireCompleteData(namespace, target)
                            .thenApply(_ -> target.isRecovering()))
            : awaitLowLag(namespace, command).thenApply(_ -> false);
    return precondition.thenAcceptAsync(
        isTargetRecovering ->
            writer.stageChange(change -> recordAttempt(change, command, isTargetRecovering)),
        controlLoop);
  }

  /**
   * Fails if {@code target} could not activate until a snapshot has arrived, or can lack a stranded
   * tail that it has shown. Without a better site that has a lease it passes, since a lost site can
   * be retired only after a failover.
   */
  private CompletableFuture<?> requireCompleteData(
      NamespaceRecord namespace, ReplicationProbe.SiteProgress target) {
    String targetSite = target.site();
    List<String> otherLiveSites =
        namespace.getSitesList().stream()
            .filter(site -> !NamespaceSites.isJoining(namespace, site))
            .filter(site -> !site.equals(targetSite) && !monitor.hasLapsed(site, Duration.ZERO))
            .toList();
    if (target.pendingSnapshotCount() > 0) {
      return probe
          .rankEligibleSites(namespace.getId(), otherLiveSites)
          .thenAccept(
              betterSites ->
                  refuseTarget(
                      "Site %s is receiving a snapshot of namespace %s, so it cannot become active yet"
                          .formatted(targetSite, namespace.getName()),
                      betterSites));
    }
    return probe
        .listCompleteSites(namespace.getId(), target.hasMissingTails() ? otherLiveSites : List.of())
        .thenAccept(
            betterSites ->
                refuseTarget(
                    "The failover is refused: " + ReplicationProbe.describeMissingTails(targetSite),
                    betterSites));
  }

  private static void refuseTarget(String reason, List<String> betterSites) {
    if (!betterSites.isEmpty()) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "%s. Sites with complete data: %s.".formatted(reason, String.join(", ", betterSites)));
    }
  }

  private CompletableFuture<?> awaitLowLag(
      NamespaceRecord namespace, StartFailoverCommand command) {
    Duration timeout = Duration.ofMillis(Durations.toMillis(command.getTimeout()));
    return probe
        .awaitLowLag(namespace, command.getTargetSite(), timeout)
        .exceptionally(
            failure -> {
              throw new ApiException(
                  Code.ABORTED,
                  "The graceful failover did not start, and site %s stays active: %s."
                      .formatted(
                          namespace.getActiveSite(),
                          Futures.requireApiException(failure).getMessage()));
            });
  }

  /** Refuses a command whose sender judged the risk before another failover. */
  static void requireExpectedVersion(NamespaceRecord namespace, StartFailoverCommand command) {
    if (command.hasExpectedFailoverVersion()
        && command.getExpectedFailoverVersion() != namespace.getFailoverVersion()) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Namespace %s is active at site %s with failover version %d, but the request expects version %d."
              .formatted(
                  namespace.getName(),
                  namespace.getActiveSite(),
                  namespace.getFailoverVersion(),
                  command.getExpectedFailoverVersion()));
    }
  }

  private void recordAttempt(
      DirectoryChange change, StartFailoverCommand command, boolean isTargetRecovering) {
    if (!needsAttempt(change.getNamespace(command.getNamespaceId()), command)) {
      return;
    }
    FailoverRecord.Builder attempt =
        FailoverRecord.newBuilder()
            .setTargetSite(command.getTargetSite())
            .setReason(command.getReason());
    if (command.getForce()) {
      attempt.setKind(FAILOVER_KIND_FORCED).setTargetRecovering(isTargetRecovering);
    } else {
      attempt.setKind(FAILOVER_KIND_GRACEFUL).setDrainTimeout(command.getTimeout());
    }
    editor.startAttempt(change, command.getNamespaceId(), attempt);
  }

  /** Returns whether {@code command} changes anything. Throws if it is not allowed now. */
  private boolean needsAttempt(NamespaceRecord namespace, StartFailoverCommand command) {
    requireExpectedVersion(namespace, command);
    String targetSite = command.getTargetSite();
    if (!namespace.getSitesList().contains(targetSite)) {
      throw Errors.createInvalidArgument(
          "Site '%s' does not store namespace %s. Its sites are %s.",
          targetSite, namespace.getName(), namespace.getSitesList());
    }
    if (NamespaceSites.isJoining(namespace, targetSite)) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Site %s is still joining namespace %s, so it cannot become active."
              .formatted(targetSite, namespace.getName()));
    }
    FailoverRecord pending = namespace.getPendingFailover();
    boolean isActive = namespace.getActiveSite().equals(targetSite);
    boolean supersedesDrain =
        command.getForce() && !isActive && pending.getState() == FAILOVER_STATE_DRAINING;
    if (namespace.hasPendingFailover() && !supersedesDrain) {
      if (pending.getTargetSite().equals(targetSite)) {
        return false;
      }
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "A failover of namespace %s to site %s is in progress."
              .formatted(namespace.getName(), pending.getTargetSite()));
    }
    if (!isActive) {
      SiteDrains.requireUndrained(writer.getStaged(), targetSite);
    }
    if (!isActive && monitor.hasLapsed(targetSite, Duration.ZERO)) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Site " + targetSite + " has no lease, so it cannot become active.");
    }
    return !isActive;
  }
}
