package dev.anabranch.server.multisite.replication;

import static java.util.Objects.requireNonNull;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.BranchPage;
import dev.anabranch.protocol.replication.BranchRequest;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.RestartRecord;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import dev.anabranch.protocol.replication.SnapshotTransferResponse;
import dev.anabranch.protocol.replication.StagedSnapshot;
import dev.anabranch.protocol.replication.VersionFence;
import dev.anabranch.protocol.replication.WritePause;
import dev.anabranch.protocol.replication.WritePauseRequest;
import dev.anabranch.server.namespace.Subscription;
import dev.anabranch.server.partition.ReplicationServices;
import dev.anabranch.server.partition.retention.AcknowledgementState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The replication of one partition during one leader session. Confined to the session's loop. */
public final class PartitionReplication implements PeerBranches {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final WritePauses writePauses;
  private final VersionFences versionFences;
  private final ConfirmationTracker confirmations;
  private final StandbyRecovery recovery;
  private final VersionRaiser versionRaiser;
  private final EpochExclusion exclusion;
  private final PeerSites peers;
  private final PartitionWriteLease lease;
  private final PartitionLagWindows lagWindows;
  private final ReplicationServices services;
  private final StatusReporter reporter;
  private final LogReceivers receivers;
  private final SegmentFetcher fetcher;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Map<String, StagedSnapshot> storedSnapshots;
  private @Nullable TransitionSink sink;
  private @Nullable StagedSnapshots stagedSnapshots;
  private @Nullable SnapshotTransferReceiver snapshotTransferReceiver;

  private PartitionReplication(ReplicationSession session, StoredState stored) {
    this.session = session;
    this.logs = new OriginLogs(session, stored.logs());
    this.storedSnapshots = stored.snapshots();
    this.writePauses = new WritePauses(session, stored.writePauses());
    this.versionFences = new VersionFences(session, logs, stored.versionFences());
    this.confirmations = new ConfirmationTracker(session, logs, versionFences);
    this.versionRaiser = new VersionRaiser(session, logs);
    this.exclusion = new EpochExclusion(session, this::handleNamespaceChange);
    this.peers = new PeerSites(session, logs);
    this.receivers = new LogReceivers(session, logs, versionFences);
    this.fetcher = new SegmentFetcher(session, logs, versionFences, receivers);
    this.recovery = new StandbyRecovery(session, logs, versionFences, fetcher);
    Activator activator = new Activator(session, logs, peers, versionFences, fetcher);
    this.lease = new PartitionWriteLease(session, logs, writePauses, versionFences, activator);
    this.lagWindows = new PartitionLagWindows(session, logs, peers);
    this.services =
        new ReplicationServices(
            lease, new PartitionConfirmations(session, logs, peers, confirmations), lagWindows);
    this.reporter =
        new StatusReporter(session, logs, peers, versionFences, confirmations, activator, services);
  }

  /** Loads the partition's watermarks and fences. Nothing is written before {@link #start}. */
  public static CompletableFuture<PartitionReplication> open(
      LeaderSession leader, ReplicationContext context, PartitionEpochs epochs) {
    return leader
        .read(
            reader ->
                new StoredState(
                    OriginLogs.readStoredLogs(reader),
                    WritePauses.readStoredPauses(reader),
                    VersionFences.readStoredFences(reader),
                    StagedSnapshots.readStoredSnapshots(reader),
                    RestartGuard.readStoredRecord(reader)))
        .thenApply(
            stored -> {
              RestartGuard guard =
                  new RestartGuard(
                      leader, context, epochs, stored.restart(), !stored.logs().isEmpty());
              return new PartitionReplication(
                  new ReplicationSession(leader, context, guard), stored);
            });
  }

  /** Serves the calls of other sites and of {@link ReplicationControl}. */
  public static <L extends GroupLeader> void registerMethods(
      LeaderEndpoint<L> endpoint, Function<L, PartitionReplication> accessor) {
    endpoint.register(
        ReplicationMethods.SHIP,
        (leader, request) ->
            accessor.apply(leader).getReceivers(request.getNamespaceId()).receiveSegment(request));
    endpoint.register(
        ReplicationMethods.AWAIT_SEGMENT,
        (leader, request) -> accessor.apply(leader).receivers.awaitSegment(request));
    endpoint.register(
        ReplicationMethods.FETCH_SEGMENT,
        (leader, request) -> accessor.apply(leader).fetcher.readSegment(request));
    endpoint.register(
        ReplicationMethods.FENCE_VERSIONS,
        (leader, request) -> accessor.apply(leader).versionFences.handleFenceRequest(request));
    endpoint.register(
        ReplicationMethods.EXCHANGE_WATERMARKS,
        (leader, request) -> accessor.apply(leader).exchangeWatermarks(request));
    endpoint.register(
        ReplicationMethods.KEEP_SNAPSHOT_ALIVE,
        (leader, request) ->
            requireNonNull(accessor.apply(leader).snapshotTransferReceiver)
                .receiveKeepalive(request));
    endpoint.register(
        ReplicationMethods.TRANSFER_SNAPSHOT,
        (leader, request) -> accessor.apply(leader).receiveSnapshotPage(request));
    endpoint.register(
        ReplicationMethods.FETCH_BRANCH,
        (leader, request) -> requireNonNull(accessor.apply(leader).sink).readBranchPage(request));
    endpoint.register(
        ReplicationMethods.FETCH_OUTCOME_INDEX,
        (leader, request) -> accessor.apply(leader).getTailSource().readIndexPage(request));
    endpoint.register(
        ReplicationMethods.FETCH_WORKFLOW_TAIL,
        (leader, request) -> accessor.apply(leader).getTailSource().readWorkflowTail(request));
    endpoint.register(
        ReplicationControl.APPLY_BARRIER,
        (leader, request) -> accessor.apply(leader).versionFences.handleBarrier(request));
    endpoint.register(
        ReplicationControl.DROP_ROWS,
        (leader, request) -> accessor.apply(leader).exclusion.dropRows(request));
    endpoint.register(
        ReplicationControl.WRITE_PAUSE,
        (leader, request) -> accessor.apply(leader).pauseAndDrain(request));
    endpoint.register(
        ReplicationControl.GET_STATUS,
        (leader, request) ->
            accessor
                .apply(leader)
                .getStatus(request.getNamespaceId(), request.getOmitActivations()));
  }

  public ReplicationServices getServices() {
    return services;
  }

  /** Starts shipping, receiving into {@code transitionSink}, and activating namespaces. */
  public void start(TransitionSink transitionSink) {
    sink = transitionSink;
    long sessionId = session.context().runtime().getRandom().nextLong() | 1;
    SnapshotApplier applier = new SnapshotApplier(session, logs, transitionSink);
    stagedSnapshots = new StagedSnapshots(session, logs, applier, storedSnapshots);
    snapshotTransferReceiver =
        new SnapshotTransferReceiver(session, logs, applier, stagedSnapshots, sessionId);
    receivers.start(transitionSink);
    lagWindows.start(transitionSink);
    peers.start(confirmations, transitionSink, sessionId);
    new LogTrimmer(session, logs, peers, new ChangeIndex(session, logs, transitionSink)).start();

    ReplicationContext context = session.context();
    subscriptions.add(context.authority().addListener(this::submitNamespaceChange));
    subscriptions.add(
        context.directory().addListener(namespace -> submitNamespaceChange(namespace.getId())));
    submitAllNamespaces();
    new RestartRecovery(session, versionFences, this::submitAllNamespaces).startAttempt();
  }

  /** Returns the lag window that {@code failoverVersion} reported, if this site has it. */
  public @Nullable Activation findActivation(String namespaceId, long failoverVersion) {
    OriginLog log = logs.findLog(namespaceId, failoverVersion);
    return log != null && log.getDescriptor().hasActivation()
        ? log.getDescriptor().getActivation()
        : null;
  }

  /** Returns whether a fork before the committed transition {@code id} can still arrive. */
  public AcknowledgementState getAcknowledgementState(String namespaceId, TransitionId id) {
    return versionFences.isRecordStale(namespaceId)
        ? AcknowledgementState.PENDING
        : peers.getAcknowledgementState(namespaceId, id);
  }

  @Override
  public List<String> listPeerSites(String namespaceId) {
    return peers.listPeers(namespaceId).stream().map(PeerSite::getSite).toList();
  }

  @Override
  public CompletableFuture<BranchPage> fetchBranchPage(String site, BranchRequest request) {
    return session.callPeer(site, ReplicationMethods.FETCH_BRANCH, request, FETCH_TIMEOUT);
  }

  /** Fails every waiting request. Call it when the session has closed. */
  public void close() {
    subscriptions.forEach(Subscription::cancel);
    lease.close();
    confirmations.close();
    peers.close();
    receivers.close();
    fetcher.close();
    lagWindows.close();
    if (snapshotTransferReceiver != null) {
      snapshotTransferReceiver.close();
    }
  }

  private void submitAllNamespaces() {
    for (NamespaceRecord namespace : session.context().directory().listNamespaces()) {
      submitNamespaceChange(namespace.getId());
    }
  }

  private void submitNamespaceChange(String namespaceId) {
    session.leader().getLoop().execute(() -> handleNamespaceChange(namespaceId));
  }

  private LogReceivers getReceivers(String namespaceId) {
    session.restartGuard().getEpochs().checkAcceptsEntries(namespaceId);
    return receivers;
  }

  private TailSource getTailSource() {
    return new TailSource(session, logs, requireNonNull(sink));
  }

  private boolean hasRows(String namespaceId) {
    return logs.listLogs(namespaceId).stream().anyMatch(log -> log.getStaged().getSequence() > 0)
        || requireNonNull(stagedSnapshots).hasPages(namespaceId);
  }

  private void handleNamespaceChange(String namespaceId) {
    exclusion.handleNamespaceChange(namespaceId, hasRows(namespaceId));
    logs.notifyChange(namespaceId);
    recovery.handleNamespaceChange(namespaceId);
    versionRaiser.handleNamespaceChange(namespaceId);
    requireNonNull(stagedSnapshots).handleNamespaceChange(namespaceId);
    lease.handleNamespaceChange(namespaceId);
  }

  private CompletableFuture<SnapshotTransferResponse> receiveSnapshotPage(
      SnapshotTransferRequest request) {
    session.restartGuard().getEpochs().checkAcceptsEntries(request.getNamespaceId());
    versionFences.raiseFence(request.getNamespaceId(), request.getFenceVersion());
    return requireNonNull(snapshotTransferReceiver).receivePage(request);
  }

  private CompletableFuture<SiteWatermarks> exchangeWatermarks(SiteWatermarks request) {
    return CompletableFuture.completedFuture(
        peers.getPeer(request.getSite()).handleExchangeRequest(request));
  }

  private CompletableFuture<PartitionStatus> pauseAndDrain(WritePauseRequest request) {
    String namespaceId = request.getNamespaceId();
    if (session.restartGuard().isBlocked(namespaceId)) {
      throw new ApiException(
          Code.UNAVAILABLE, "The partition has restarted, and its log can be incomplete.");
    }
    writePauses.addPause(namespaceId, request.getWritePause());
    return session
        .leader()
        .awaitCommit()
        .thenCompose(committed -> peers.drainTo(request.getTargetSite(), namespaceId))
        .thenCompose(drained -> getStatus(namespaceId, /* omitsActivations= */ true));
  }

  private CompletableFuture<PartitionStatus> getStatus(
      String namespaceId, boolean omitsActivations) {
    PartitionStatus status = reporter.describeStatus(namespaceId, omitsActivations);
    // A leader that has lost its quorum must not report its partition as available.
    return session.leader().confirmLeadership().thenApply(_ -> status);
  }

  private record StoredState(
      List<OriginLogs.StoredLog> logs,
      Map<String, WritePause> writePauses,
      Map<String, VersionFence> versionFences,
      Map<String, StagedSnapshot> snapshots,
      RestartRecord restart) {}
}
