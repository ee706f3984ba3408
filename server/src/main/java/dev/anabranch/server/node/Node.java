package dev.anabranch.server.node;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.InitialState;
import dev.anabranch.cluster.consensus.LocalReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.cluster.membership.MembershipOptions;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerTransport;
import dev.anabranch.protocol.membership.RestoreInfo;
import dev.anabranch.protocol.membership.SiteMembers;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.server.api.admin.AdminModule;
import dev.anabranch.server.api.archive.ArchiveModule;
import dev.anabranch.server.api.backup.BackupApi;
import dev.anabranch.server.api.backup.RestoreSource;
import dev.anabranch.server.api.backup.SnapshotService;
import dev.anabranch.server.api.batch.BatchCalls;
import dev.anabranch.server.api.console.ConsoleGateway;
import dev.anabranch.server.api.control.ControlCalls;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.ClientListener;
import dev.anabranch.server.api.frontend.WorkflowApi;
import dev.anabranch.server.api.job.JobIntents;
import dev.anabranch.server.api.job.JobRunner;
import dev.anabranch.server.api.job.JobStep;
import dev.anabranch.server.api.job.JobType;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.api.schedule.ScheduleCalls;
import dev.anabranch.server.api.schedule.ScheduledRunCheck;
import dev.anabranch.server.api.standalone.StandaloneActivityCalls;
import dev.anabranch.server.api.update.UpdateCalls;
import dev.anabranch.server.api.versioning.VersioningModule;
import dev.anabranch.server.api.visibility.ChainLister;
import dev.anabranch.server.api.visibility.PinnedRunFinder;
import dev.anabranch.server.api.visibility.VisibilityCalls;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.archive.SpoolDirectory;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.leader.orphan.AncestorCheck;
import dev.anabranch.server.leader.orphan.AncestorClient;
import dev.anabranch.server.leader.orphan.TerminationSource;
import dev.anabranch.server.leader.outbox.OutboxModule;
import dev.anabranch.server.multisite.failover.BackupDirectoryFile;
import dev.anabranch.server.multisite.failover.FailoverModule;
import dev.anabranch.server.multisite.replication.ReplicationContext;
import dev.anabranch.server.multisite.replication.ReplicationMetrics;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.context.PartitionOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One node without its sockets, threads and files, which its {@link NodeEnvironment} supplies.
 *
 * <p>Every service registers its handlers while the node is constructed. Only then do replicas
 * start and peer messages flow, so no request meets a partly assembled node.
 */
public final class Node implements AutoCloseable {
  private final EventLoop controlLoop;
  private final PeerTransport transport;
  private final ReplicaHost replicaHost;
  private final PartitionHost partitionHost;
  private final Membership membership;
  private final FailoverModule failover;
  private final Archives archives;
  private final ApiDispatcher api;
  private final ConsoleGateway consoleGateway;
  private final WorkflowApi workflowApi;

  private Node(NodeConfig config, NodeEnvironment environment) throws IOException {
    NodeRuntime runtime = environment.runtime();
    controlLoop = runtime.getControlLoop();
    transport = new PeerTransport(config.getNodeId(), runtime, environment.network());
    int replicaCount = Membership.readReplicaCount(environment.disk(), config.replicas());
    replicaHost =
        LocalReplicaHost.open(
            runtime,
            environment.disk(),
            environment.store(),
            transport,
            environment.consensusOptions().withUnreplicated(replicaCount == 1));
    membership =
        new Membership(
            createMembershipOptions(config, environment.consensusOptions().initialState()),
            runtime,
            environment.disk(),
            transport,
            replicaHost);
    api = new ApiDispatcher(runtime.getMeterRegistry());
    GroupRouter router = membership.getRouter();
    Topology topology = membership.getTopology();
    failover =
        new FailoverModule(
            runtime,
            transport,
            router,
            topology,
            config.namespaces(),
            BackupDirectoryFile.openFile(environment.disk(), getBackupDirectory(environment)),
            environment.disk(),
            replicaHost.acceptsDataLoss(),
            config.retention().gracePeriod(),
            environment.maxFormatVersion());
    environment.network().requireFormatVersion(failover.getDirectory()::getFormatVersion);
    archives = createArchives(config, environment);
    partitionHost = createPartitionHost(config, environment);
    workflowApi =
        new WorkflowApi(
            runtime,
            topology,
            transport,
            router,
            failover.getDirectory(),
            failover.getAuthority(),
            partitionHost,
            environment.store()::getWritePressure,
            api);
    new VisibilityCalls(runtime, topology, router, failover.getDirectory(), partitionHost)
        .registerCalls(api);
    UpdateCalls.registerCalls(workflowApi, api, runtime.getClock());
    new ControlCalls(workflowApi, api).registerCalls();
    new VersioningModule(
            runtime.getClock(),
            transport,
            topology,
            failover,
            new PinnedRunFinder(topology, router))
        .registerCalls(workflowApi, api);
    var ancestors = new AncestorClient(topology, router, failover.getDirectory());
    AncestorCheck.attachTo(partitionHost, ancestors, ScheduledRunCheck::readMode);
    TerminationSource.attachTo(partitionHost);
    OutboxModule.attachTo(partitionHost, runtime, topology, router, ancestors);
    wireJobs(runtime, partitionHost);
    wireAdmin(runtime, config);
    wireBackup(runtime, config);
    consoleGateway = new ConsoleGateway(runtime.getClock(), transport, topology, api);
  }

  private PartitionHost createPartitionHost(NodeConfig config, NodeEnvironment environment)
      throws IOException {

    return new PartitionHost(
        createReplicationContext(environment.runtime(), config),
        createPartitionOptions(config, environment),
        environment.disk(),
        archives);
  }

  private static Archives createArchives(NodeConfig config, NodeEnvironment environment)
      throws IOException {
    return new Archives(
        environment.objectStores(),
        SpoolDirectory.openDirectory(environment.disk()),
        environment.runtime().getClock(),
        environment.runtime().getMeterRegistry(),
        config.archive().interval(),
        environment.partitionOptions().largeWorkBytes());
  }

  private ReplicationContext createReplicationContext(NodeRuntime runtime, NodeConfig config) {
    var context =
        new ReplicationContext(
            runtime,
            membership.getTopology(),
            transport,
            membership.getRouter(),
            failover.getDirectory(),
            failover.getDirectoryClient(),
            failover.getAuthority(),
            new ReplicationMetrics(runtime.getMeterRegistry()),
            config.replication().logLimit().bytes(),
            new ConcurrentHashMap<>());
    context.subscribeToLinkClaims();
    return context;
  }

  private void wireAdmin(NodeRuntime runtime, NodeConfig config) {
    membership.setLeaseCheck(failover::hasLease);
    membership.setDirectoryCopyCheck(failover::hasNewestDirectoryCopy);
    membership.setVoterRegistry(failover);
    membership.setRetirementCheck(
        site -> failover.getDirectory().getSnapshot().getSite(site).getRetired());
    new AdminModule(
            runtime, membership, failover, workflowApi.getMatcher(), archives, config.deployment())
        .registerCalls(api);
    ArchiveModule.registerCalls(api, runtime, membership, failover, partitionHost, archives);
    new NodeApi(membership).registerHandlers(api);
  }

  private static DirectoryDelta getBackupDirectory(NodeEnvironment environment) {
    return environment.consensusOptions().initialState() instanceof RestoreSource backup
        ? backup.getDirectory()
        : DirectoryDelta.getDefaultInstance();
  }

  private void wireBackup(NodeRuntime runtime, NodeConfig config) {
    GroupRouter router = membership.getRouter();
    Topology topology = membership.getTopology();
    SnapshotService snapshotService = new SnapshotService(runtime, transport, replicaHost);
    snapshotService.registerHandlers(router);
    new BackupApi(
            runtime,
            transport,
            router,
            topology,
            config.deployment(),
            snapshotService,
            failover.getDirectory())
        .registerCalls(api);
  }

  private void wireJobs(NodeRuntime runtime, PartitionHost partitionHost) {
    NodeClock clock = runtime.getClock();
    NamespaceDirectory directory = failover.getDirectory();
    var lister =
        new ChainLister(runtime, membership.getTopology(), membership.getRouter(), directory);
    ServerCalls calls = new ServerCalls(api, clock, directory);
    JobIntents intents = new JobIntents(workflowApi, calls);
    ScheduleCalls schedules =
        new ScheduleCalls(directory, workflowApi, calls, lister, clock, intents);
    schedules.registerCalls(api);
    BatchCalls batches = new BatchCalls(workflowApi, calls, lister);
    batches.registerCalls(api);
    new StandaloneActivityCalls(workflowApi, calls).registerCalls(api);
    Function<JobType, JobStep> steps =
        type ->
            switch (type) {
              case SCHEDULE -> schedules.createStep();
              case BATCH -> batches.createStep(intents, runtime);
            };
    partitionHost.attachService(partition -> new JobRunner(partition, clock, steps));
  }

  /** Recovers the node's state from its disk, then joins the site in the background. */
  public static Node start(NodeConfig config, NodeEnvironment environment) throws IOException {
    Node node = new Node(config, environment);
    node.membership.start();
    node.transport.start();
    node.failover.start();
    return node;
  }

  public ApiDispatcher getApi() {
    return api;
  }

  ActiveNamespaces getActiveNamespaces() {
    return new ActiveNamespaces(failover.getDirectory(), failover.getAuthority());
  }

  ConsoleGateway getConsoleGateway() {
    return consoleGateway;
  }

  public Membership getMembership() {
    return membership;
  }

  public ReplicaHost getReplicaHost() {
    return replicaHost;
  }

  /** Returns whether clients should be sent to this node. */
  public boolean isReady() {
    return hasJoined() && membership.isHealthy() && !membership.mayBeExcluded();
  }

  /**
   * Returns whether this node, which is starting, should compile its request path before it serves.
   * One with half of its share of leaders has the real load already, as after a restart of its
   * whole site.
   */
  public boolean needsWarmUp() {
    NodeId localNode = membership.getTopology().getLocalNode();
    return membership.getPeerCallsPerSecond() >= StartupWarmUp.MIN_PEER_CALLS_PER_SECOND
        && !hasHalfOfItsLeaders(localNode, replicaHost.getStatuses());
  }

  static boolean hasHalfOfItsLeaders(NodeId node, Collection<ReplicaStatus> statuses) {
    List<ReplicaStatus> partitions =
        statuses.stream().filter(status -> status.group().kind() == GroupKind.PARTITION).toList();
    int ledReplicaCount =
        partitions.stream()
            .filter(status -> node.equals(status.leader()))
            .mapToInt(status -> status.voters().size())
            .sum();
    return ledReplicaCount > 0 && 2 * ledReplicaCount >= partitions.size();
  }

  /** Makes {@code listener}, which is serving, follow {@link #isReady}. */
  public void publishReadiness(ClientListener listener) {
    controlLoop.execute(
        new ReadinessMonitor(controlLoop, this::isReady, listener, workflowApi::endPolls)
            ::runChecks);
  }

  /** Returns whether this node has joined its site and caught up, and is not stopping. */
  public boolean hasJoined() {
    return membership.isReady() && failover.getDirectory().isLoaded();
  }

  /**
   * Moves this node's polls and leaders to other nodes. It goes on forwarding requests until it
   * stops.
   */
  public CompletableFuture<Void> drainNode() {
    workflowApi.drainPolls();
    return membership.transferAllLeadership();
  }

  /** Closes the node's files. Stop the runtime first. */
  @Override
  public void close() {
    try (partitionHost) {
      replicaHost.close();
    }
  }

  private static PartitionOptions createPartitionOptions(
      NodeConfig config, NodeEnvironment environment) {
    return environment
        .partitionOptions()
        .withPacing(config.reconciliation().pacing())
        .withTombstoneRetention(config.reconciliation().tombstoneRetention())
        .withRebuildFromCheckpoints(config.reconciliation().rebuildFromCheckpoints());
  }

  private static MembershipOptions createMembershipOptions(
      NodeConfig config, @Nullable InitialState backup) {
    List<SiteMembers> sites = new ArrayList<>();
    for (NodeConfig.Site site : config.sites()) {
      SiteMembers.Builder members = SiteMembers.newBuilder().setSite(site.name());
      for (NodeConfig.SiteNode node : site.nodes()) {
        members
            .addMembersBuilder()
            .setName(node.name())
            .setPeerAddress(node.peerAddress().toString())
            .setZone(Objects.requireNonNullElse(node.zone(), ""));
      }
      sites.add(members.build());
    }
    return new MembershipOptions(
        config.getNodeId(),
        sites,
        config.partitions(),
        config.replicas(),
        config.membership().deadNodeTimeout(),
        backup == null ? RestoreInfo.getDefaultInstance() : backup.describeRestore());
  }
}
