package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.membership.VoterRegistry;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.lease.VoterChange;
import dev.anabranch.protocol.membership.MoveRecord;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.server.config.NodeConfig.InitialNamespace;
import dev.anabranch.server.namespace.DirectoryCache;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.NamespaceAuthority;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.TimeGauge;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Builds a node's directory, lease and failover services. Create it before the node starts. */
public final class FailoverModule implements VoterRegistry {
  private static final Duration VOTER_CHANGE_TIMEOUT = Duration.ofSeconds(4);

  private final FailoverContext context;
  private final LeaseAuthority authority;
  private final BackupDirectoryFile backupFile;
  private final DirectoryCopies copies;

  public FailoverModule(
      NodeRuntime runtime,
      Transport transport,
      GroupRouter router,
      Topology topology,
      List<InitialNamespace> initialNamespaces,
      BackupDirectoryFile backupFile,
      Disk disk,
      boolean acceptsDataLoss,
      Duration retentionGracePeriod,
      int maxFormatVersion) {
    this.backupFile = backupFile;
    EventLoop controlLoop = runtime.getControlLoop();
    String localSite = topology.getLocalNode().site();
    DirectoryCache cache = new DirectoryCache(controlLoop, runtime.getClock());
    DirectoryClient directoryClient = new DirectoryClient(controlLoop, router, cache, localSite);
    context =
        new FailoverContext(
            runtime,
            transport,
            router,
            topology,
            cache,
            directoryClient,
            retentionGracePeriod,
            maxFormatVersion);
    authority = new LeaseAuthority(runtime, cache, localSite);
    copies = new DirectoryCopies(context, disk, acceptsDataLoss);
    GlobalMetadataLeader.hostService(context, copies, initialNamespaces);
    SiteMetadataLeader.hostService(context);
    FormatUpgrader.registerHandler(transport, maxFormatVersion);

    transport.register(
        DirectoryClient.READ_BACKUP,
        (_, _) ->
            CompletableFuture.completedFuture(
                authority.isSiteRegistered()
                    ? DirectoryDelta.getDefaultInstance()
                    : backupFile.getDirectory()));
    LeaseVoter voter = new LeaseVoter(runtime, topology, cache, directoryClient);
    transport.register(
        LeaseProtocol.GRANT,
        (caller, request) ->
            CompletableFuture.supplyAsync(
                () -> voter.grantLease(caller.site(), request), controlLoop));
    transport.register(
        LeaseProtocol.REPORT,
        (_, delta) -> CompletableFuture.supplyAsync(() -> voter.createReport(delta), controlLoop));
    Gauge.builder("anabranch.failover.last.timestamp.seconds", this::getLastFailoverSeconds)
        .register(runtime.getMeterRegistry());
    // The only site of a deployment needs no lease.
    if (topology.getSites().size() > 1) {
      TimeGauge.builder(
              "anabranch.lease.remaining", authority::getRemainingLeaseNanos, TimeUnit.NANOSECONDS)
          .strongReference(true)
          .register(runtime.getMeterRegistry());
    }
  }

  /** Starts polling the site's metadata leader for the directory and the lease. */
  public void start() {
    context
        .runtime()
        .getControlLoop()
        .execute(new LeaseClient(context, authority, backupFile)::startPoll);
    copies.start();
  }

  /** Returns whether this node can supply the namespaces of a global group that it creates. */
  public boolean hasNewestDirectoryCopy() {
    return copies.hasNewestCopy();
  }

  public DirectoryCache getDirectory() {
    return context.cache();
  }

  /** Returns whether this node has its site's lease. A deployment of one site needs none. */
  public boolean hasLease() {
    return !context.isMultiSite() || authority.getRemainingLeaseNanos() > 0;
  }

  /** See {@link LeaseHolder#permitVoterChange}. */
  @Override
  public CompletableFuture<?> permitVoterChange(List<String> names) {
    return context
        .router()
        .callLeader(
            context.getLocalSite(),
            GroupId.SITE_METADATA,
            LeaseProtocol.PERMIT_VOTER_CHANGE,
            VoterChange.newBuilder().addAllNames(names).build(),
            VOTER_CHANGE_TIMEOUT);
  }

  /** See {@link LeaseHolder#permitMove}. */
  @Override
  public CompletableFuture<?> permitMove(MoveRecord move) {
    return context
        .router()
        .callLeader(
            context.getLocalSite(),
            GroupId.SITE_METADATA,
            LeaseProtocol.PERMIT_MOVE,
            move,
            VOTER_CHANGE_TIMEOUT);
  }

  public NamespaceAuthority getAuthority() {
    return authority;
  }

  public DirectoryClient getDirectoryClient() {
    return context.directoryClient();
  }

  public FailoverClient createFailoverClient() {
    return new FailoverClient(context);
  }

  /** Returns when the latest failover attempt of any namespace ended, or 0. */
  private long getLastFailoverSeconds() {
    return context.cache().listNamespaces().stream()
        .flatMap(namespace -> namespace.getFailoversList().stream())
        .filter(failover -> !failover.getOnlySiteRestart())
        .mapToLong(failover -> failover.getEndTime().getSeconds())
        .max()
        .orElse(0);
  }
}
