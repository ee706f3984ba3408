package dev.anabranch.server.namespace;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.DirectoryRevision;
import dev.anabranch.protocol.namespace.RelayedCommand;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends commands to the global metadata leader, from any node. Thread-safe. */
public final class DirectoryClient {
  /** Served by the global metadata leader. Every command is idempotent. */
  public static final PeerMethod<DirectoryCommand, DirectoryDelta> EXECUTE =
      new PeerMethod<>(
          "directory.execute",
          TrafficClass.CONTROL,
          DirectoryCommand.parser(),
          DirectoryDelta.parser());

  /** Served by a site's metadata leader, which returns the revision that it has stored. */
  public static final PeerMethod<DirectoryDelta, DirectoryRevision> STORE_AT_SITE =
      new PeerMethod<>(
          "directory.store",
          TrafficClass.CONTROL,
          DirectoryDelta.parser(),
          DirectoryRevision.parser());

  /** Served by a site's metadata leader, which returns what its copy has beyond the revision. */
  public static final PeerMethod<DirectoryRevision, DirectoryDelta> READ_AT_SITE =
      new PeerMethod<>(
          "directory.read-copy",
          TrafficClass.CONTROL,
          DirectoryRevision.parser(),
          DirectoryDelta.parser());

  /**
   * Served by every node, which returns the backup's directory while its site is being restored.
   */
  public static final PeerMethod<Empty, DirectoryDelta> READ_BACKUP =
      new PeerMethod<>(
          "directory.read-backup", TrafficClass.CONTROL, Empty.parser(), DirectoryDelta.parser());

  /** Served by a site's metadata leader. */
  public static final PeerMethod<Empty, SurvivorDeclaration> READ_DECLARATION =
      new PeerMethod<>(
          "directory.read-declaration",
          TrafficClass.CONTROL,
          Empty.parser(),
          SurvivorDeclaration.parser());

  /** Served by a site's metadata leader, which passes the command to the global leader. */
  public static final PeerMethod<RelayedCommand, DirectoryDelta> RELAY =
      new PeerMethod<>(
          "directory.relay",
          TrafficClass.CONTROL,
          RelayedCommand.parser(),
          DirectoryDelta.parser());

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(1);

  private final EventLoop controlLoop;
  private final GroupRouter router;
  private final DirectoryCache cache;
  private final String localSite;
  private final ClientCommandQueue clientCommands;

  public DirectoryClient(
      EventLoop controlLoop, GroupRouter router, DirectoryCache cache, String localSite) {
    this.controlLoop = controlLoop;
    this.router = router;
    this.cache = cache;
    this.localSite = localSite;
    this.clientCommands = new ClientCommandQueue(controlLoop);
  }

  /**
   * Sends {@code command} once. The result completes on the control loop with this node's
   * directory, which by then includes the command and every change committed before the call.
   */
  public CompletableFuture<DirectorySnapshot> sendCommand(
      DirectoryCommand.Builder command, Duration timeout) {
    return sendThrough(localSite, command, timeout);
  }

  /**
   * Like {@link #executeCommand}, also if this site reaches the global leader only through another
   * one.
   */
  public CompletableFuture<DirectorySnapshot> executeOrRelayCommand(
      DirectoryCommand.Builder command, Supplier<Duration> remainingTime) {
    return retryAndStore(
        remainingTime,
        () ->
            findSiteThatReachesLeader()
                .thenCompose(site -> sendThrough(site, command, remainingTime.get())));
  }

  /**
   * The command itself takes one route only, so that no delayed copy can follow a later command.
   */
  private CompletableFuture<String> findSiteThatReachesLeader() {
    CompletableFuture<String> result = probeThrough(localSite);
    for (SiteRecord site : cache.getSnapshot().listSites()) {
      if (!site.getRetired() && !site.getName().equals(localSite)) {
        result = result.exceptionallyCompose(_ -> probeThrough(site.getName()));
      }
    }
    // A leader that is slower than a probe must still get the command.
    return result.exceptionally(_ -> localSite);
  }

  private CompletableFuture<String> probeThrough(String site) {
    return sendThrough(site, DirectoryCommand.newBuilder(), PROBE_TIMEOUT).thenApply(_ -> site);
  }

  private CompletableFuture<DirectorySnapshot> sendThrough(
      String site, DirectoryCommand.Builder command, Duration timeout) {
    DirectoryCommand request = command.setKnownRevision(cache.getSnapshot().getRevision()).build();
    CompletableFuture<DirectoryDelta> call =
        site.equals(localSite)
            ? router.callLeader(localSite, GroupId.GLOBAL_METADATA, EXECUTE, request, timeout)
            : router.callLeader(
                site,
                GroupId.SITE_METADATA,
                RELAY,
                RelayedCommand.newBuilder()
                    .setCommand(request)
                    .setTimeoutMillis(timeout.toMillis())
                    .build(),
                timeout);
    return call.thenApplyAsync(
        delta -> {
          cache.mergeDelta(delta);
          return cache.getSnapshot();
        },
        controlLoop);
  }

  /**
   * Repeats {@link #sendCommand} through leader changes, then tries to store the result at the
   * local site, so that the client's next request finds it on the site's other nodes too.
   */
  public CompletableFuture<DirectorySnapshot> executeCommand(
      DirectoryCommand.Builder command, Supplier<Duration> remainingTime) {
    return retryAndStore(remainingTime, () -> sendCommand(command, remainingTime.get()));
  }

  /**
   * Like {@link #executeCommand}, for a call of which clients can make any number. It waits for the
   * namespace's earlier commands of its kind, or fails with {@code RESOURCE_EXHAUSTED}.
   */
  public CompletableFuture<DirectorySnapshot> executeClientCommand(
      String namespaceId, DirectoryCommand.Builder command, Supplier<Duration> remainingTime) {
    return clientCommands.runCommand(
        namespaceId, command.build(), remainingTime, () -> executeCommand(command, remainingTime));
  }

  /** Updates this node's directory for a client, within the bounds of client commands. */
  public CompletableFuture<DirectorySnapshot> refreshDirectory(Duration timeout) {
    return clientCommands.runCommand(
        /* namespaceId= */ "",
        DirectoryCommand.getDefaultInstance(),
        () -> timeout,
        () -> sendCommand(DirectoryCommand.newBuilder(), timeout));
  }

  private CompletableFuture<DirectorySnapshot> retryAndStore(
      Supplier<Duration> remainingTime, Supplier<CompletableFuture<DirectorySnapshot>> attempt) {
    long knownRevision = cache.getSnapshot().getRevision();
    return Futures.retryWhileUnavailable(controlLoop, RETRY_INTERVAL, remainingTime, attempt)
        .thenCompose(directory -> storeAtLocalSite(directory, knownRevision));
  }

  /** Returns this node's copy of the committed directory, without a call. */
  public DirectorySnapshot getCachedDirectory() {
    return cache.getSnapshot();
  }

  /** Reads the local site's last declaration linearizably. Its version is 0 if there is none. */
  public CompletableFuture<SurvivorDeclaration> readDeclaration(Duration timeout) {
    return router.callLeader(
        localSite, GroupId.SITE_METADATA, READ_DECLARATION, Empty.getDefaultInstance(), timeout);
  }

  private CompletableFuture<DirectorySnapshot> storeAtLocalSite(
      DirectorySnapshot directory, long knownRevision) {
    DirectoryDelta delta = directory.createDelta(knownRevision);
    // A failure only delays the change: the global leader also sends it to every site.
    return router
        .callLeader(localSite, GroupId.SITE_METADATA, STORE_AT_SITE, delta, STORE_TIMEOUT)
        .handle((_, _) -> directory);
  }
}
