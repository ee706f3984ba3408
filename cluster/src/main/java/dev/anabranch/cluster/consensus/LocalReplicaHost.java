package dev.anabranch.cluster.consensus;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.witness.DiskWitness;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.PageStore;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.cluster.wal.WriteAheadLog;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.consensus.ChunkRequest;
import dev.anabranch.protocol.consensus.PageChunk;
import dev.anabranch.protocol.consensus.PageRequest;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.RaftMessageBatch;
import dev.anabranch.protocol.consensus.StateChunk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The {@link ReplicaHost} of a node. It passes each call and message to the group's loop. */
public final class LocalReplicaHost implements ReplicaHost {
  private static final PeerMessageType<RaftMessageBatch> METADATA_MESSAGES =
      new PeerMessageType<>("raft.metadata", TrafficClass.CONTROL, RaftMessageBatch.parser());
  private static final PeerMessageType<RaftMessageBatch> PARTITION_MESSAGES =
      new PeerMessageType<>("raft.partition", TrafficClass.DATA, RaftMessageBatch.parser());

  private final HostContext host;
  private final boolean hasFoundCorruptLog;
  private List<RecoveredReplica> recoveredReplicas;

  /** The control loop, then the data loops. Empty until {@link #start}. */
  private volatile List<ReplicaLoop> replicaLoops = List.of();

  private LocalReplicaHost(
      HostContext host, List<RecoveredReplica> replicas, boolean hasFoundCorruptLog) {
    this.host = host;
    this.hasFoundCorruptLog = hasFoundCorruptLog;
    recoveredReplicas = replicas;
  }

  /**
   * Recovers the node's replicas. It blocks while it reads the write-ahead log. The host owns the
   * directories {@code wal} and {@code pages} of {@code disk} and every key of {@code store}.
   */
  public static ReplicaHost open(
      NodeRuntime runtime,
      Disk disk,
      KeyValueStore store,
      Transport transport,
      ConsensusOptions options)
      throws IOException {
    DiskRecovery recovery =
        DiskRecovery.readDisk(disk, store, transport.getLocalNode(), options.unreplicated());
    var writeAheadLog =
        WriteAheadLog.open(
            runtime, disk, options.segmentBytes(), recovery.scan(), options.unreplicated());
    PageStore pageStore = PageStore.open(runtime, disk);
    List<RecoveredReplica> replicas = new ArrayList<>();
    for (RecoveredReplica replica : recovery.replicas()) {
      replicas.add(PageRecovery.recoverPages(replica, writeAheadLog, pageStore));
    }
    pageStore.finishReplay(writeAheadLog::getDurablePosition);
    boolean isDiskSuspect = options.restored() || recovery.hasLostRecords();
    var host =
        new HostContext(
            runtime,
            writeAheadLog,
            store,
            pageStore,
            transport,
            new StoreFlusher(runtime, store),
            new TransferPacer(runtime.getClock(), options.transferBytesPerSecond()),
            new CommitLatencyMonitor(runtime.getClock()),
            CommitTimers.registerTimers(runtime.getMeterRegistry()),
            new DiskWitness(
                runtime,
                transport,
                writeAheadLog,
                recovery.witnessState(),
                isDiskSuspect,
                options.trustsDisks()),
            new FoundingFilter(transport.getLocalNode().site()),
            options);
    return new LocalReplicaHost(host, replicas, recovery.hasLostRecords());
  }

  @Override
  public void start(ReplicaListener listener) {
    checkState(replicaLoops.isEmpty(), "the replica host has already started");
    List<ReplicaLoop> loops = new ArrayList<>();
    loops.add(new ReplicaLoop(host, host.runtime().getControlLoop(), METADATA_MESSAGES, listener));
    for (EventLoop loop : host.runtime().getDataLoops()) {
      loops.add(new ReplicaLoop(host, loop, PARTITION_MESSAGES, listener));
    }
    recoveredReplicas.forEach(each -> selectLoop(loops, each.group()).addRecoveredReplica(each));
    recoveredReplicas = List.of();
    replicaLoops = List.copyOf(loops);
    loops.forEach(loop -> loop.getLoop().execute(loop::start));
    host.transport().subscribe(METADATA_MESSAGES, this::dispatchMessages);
    host.transport().subscribe(PARTITION_MESSAGES, this::dispatchMessages);
    host.transport().addDisconnectListener(this::dispatchDisconnect);
    host.transport().register(StateTransfer.FETCH_CHUNK, (_, request) -> readChunk(request));
    host.transport().register(PageFetch.FETCH_PAGES, (_, request) -> readPages(request));
    host.witness().start(new WitnessedReplicas(replicaLoops));
    new Checkpointer(host, replicaLoops).start();
  }

  @Override
  public CompletableFuture<Void> createGroup(GroupId group, List<NodeId> voters) {
    checkArgument(
        voters.contains(host.transport().getLocalNode()),
        "voters %s of %s do not include this node",
        voters,
        group);
    return callLoop(
        group,
        loop -> {
          loop.createGroup(group, voters);
          return CompletableFuture.completedFuture(null);
        });
  }

  @Override
  public CompletableFuture<Void> recreateGroup(GroupId group) {
    return callLoop(
        group,
        loop -> {
          loop.recreateGroup(group);
          return CompletableFuture.completedFuture(null);
        });
  }

  @Override
  public void markUnreplicated() {
    host.writeAheadLog().markUnreplicated();
  }

  @Override
  public boolean acceptsDataLoss() {
    return host.options().acceptsDataLoss();
  }

  @Override
  public boolean hasFoundCorruptLog() {
    return hasFoundCorruptLog;
  }

  @Override
  public CompletableFuture<Void> addLearner(GroupId group, NodeId node) {
    return callReplica(group, replica -> replica.getSessions().addLearner(node));
  }

  @Override
  public CompletableFuture<Void> promoteLearner(GroupId group, NodeId node) {
    return callReplica(group, replica -> replica.getSessions().promoteLearner(node));
  }

  @Override
  public CompletableFuture<Void> removeMember(GroupId group, NodeId node) {
    return callReplica(group, replica -> replica.getSessions().removeMember(node));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(GroupId group, NodeId target) {
    return callReplica(group, replica -> replica.getSessions().transferLeadership(target));
  }

  @Override
  public CompletableFuture<Void> takeOverLeadership(GroupId group, long term) {
    return callReplica(group, replica -> replica.getSessions().takeOverLeadership(term));
  }

  @Override
  public CompletableFuture<Void> dropReplica(GroupId group) {
    return dropDurably(group, /* keepsVoteFloor= */ true);
  }

  @Override
  public CompletableFuture<Void> dropDivergedReplica(GroupId group) {
    return dropDurably(group, /* keepsVoteFloor= */ false);
  }

  private CompletableFuture<Void> dropDurably(GroupId group, boolean keepsVoteFloor) {
    return callLoop(
        group,
        loop -> {
          loop.dropReplica(group, keepsVoteFloor);
          CompletableFuture<Void> synced = new CompletableFuture<>();
          host.writeAheadLog().sync(() -> loop.getLoop().execute(() -> synced.complete(null)));
          return synced;
        });
  }

  @Override
  public List<ReplicaStatus> getStatuses() {
    return replicaLoops.stream()
        .flatMap(ReplicaLoop::streamStatuses)
        .sorted(Comparator.comparing(ReplicaStatus::group))
        .toList();
  }

  @Override
  public <T> CompletableFuture<T> readLocalReplica(
      GroupId group, Function<? super GroupReader, T> query) {
    return callReplica(
        group,
        replica ->
            replica
                .getPageRepair()
                .runWithRepair(() -> replica.runQuery(rows -> rows.readCompleteSnapshot(query))));
  }

  @Override
  public CompletableFuture<GroupSnapshot> openSnapshot(GroupId group) {
    return callReplica(
        group,
        replica ->
            CompletableFuture.completedFuture(
                new ReplicaSnapshot(replica, host.store(), host.pageStore())));
  }

  @Override
  public EventLoop getLoop(GroupId group) {
    List<EventLoop> dataLoops = host.runtime().getDataLoops();
    return group.kind() == GroupKind.PARTITION
        ? dataLoops.get(group.index() % dataLoops.size())
        : host.runtime().getControlLoop();
  }

  @Override
  public FoundingFilter getFoundingFilter() {
    return host.foundingFilter();
  }

  @Override
  public Duration getSyncLatency() {
    return host.witness().getSyncLatency();
  }

  @Override
  public void close() {
    try (PageStore _ = host.pageStore()) {
      host.writeAheadLog().close();
    }
  }

  private ReplicaLoop getReplicaLoop(GroupId group) {
    List<ReplicaLoop> loops = replicaLoops;
    checkState(!loops.isEmpty(), "the replica host has not started");
    return selectLoop(loops, group);
  }

  private static ReplicaLoop selectLoop(List<ReplicaLoop> loops, GroupId group) {
    return group.kind() == GroupKind.PARTITION
        ? loops.get(1 + group.index() % (loops.size() - 1))
        : loops.getFirst();
  }

  private CompletableFuture<StateChunk> readChunk(ChunkRequest request) {
    return callReplica(
        parseGroup(request.getGroup()),
        replica ->
            replica.runQuery(
                rows ->
                    rows.readChunk(request).toBuilder()
                        .setSlowCommits(host.commitLatency().recordChunk())
                        .build()));
  }

  private CompletableFuture<PageChunk> readPages(PageRequest request) {
    return callReplica(
            parseGroup(request.getGroup()),
            replica -> replica.getPageRepair().readPageChunk(request))
        .thenApply(
            chunk -> chunk.toBuilder().setSlowCommits(host.commitLatency().recordChunk()).build());
  }

  private static GroupId parseGroup(int groupNumber) {
    if (!GroupId.isValidNumber(groupNumber)) {
      throw new ApiException(Code.INVALID_ARGUMENT, "invalid group number " + groupNumber);
    }
    return GroupId.fromNumber(groupNumber);
  }

  private void dispatchMessages(NodeId source, RaftMessageBatch batch) {
    if (!host.foundingFilter().admitSender(source, batch.getFoundingId())) {
      return;
    }
    Map<ReplicaLoop, List<RaftMessage>> messagesByLoop = new LinkedHashMap<>();
    for (RaftMessage message : batch.getMessagesList()) {
      if (GroupId.isValidNumber(message.getGroup())) {
        ReplicaLoop loop = getReplicaLoop(GroupId.fromNumber(message.getGroup()));
        messagesByLoop.computeIfAbsent(loop, _ -> new ArrayList<>()).add(message);
      }
    }

    messagesByLoop.forEach(
        (loop, messages) -> loop.submitInput(() -> loop.handleMessages(source, messages)));
  }

  private void dispatchDisconnect(NodeId peer, TrafficClass trafficClass) {
    for (ReplicaLoop loop : replicaLoops) {
      boolean isControlLoop = loop == replicaLoops.getFirst();
      if (trafficClass == (isControlLoop ? TrafficClass.CONTROL : TrafficClass.DATA)) {
        loop.submitInput(() -> loop.handleDisconnect(peer));
      }
    }
  }

  private <T> CompletableFuture<T> callReplica(
      GroupId group, Function<Replica, CompletableFuture<T>> operation) {
    return callLoop(
        group,
        loop -> {
          Replica replica = loop.findReplica(group);
          if (replica == null) {
            throw new ApiException(Code.UNAVAILABLE, "this node has no replica of " + group);
          }
          replica.requestCycle();
          return operation.apply(replica);
        });
  }

  /** An exception other than an {@link ApiException} escapes to the loop, which halts the node. */
  private <T> CompletableFuture<T> callLoop(
      GroupId group, Function<ReplicaLoop, CompletableFuture<T>> operation) {
    ReplicaLoop loop = getReplicaLoop(group);
    var started = new CompletableFuture<CompletableFuture<T>>();
    CompletableFuture<T> result = started.thenCompose(Function.identity());
    loop.getLoop()
        .execute(
            () -> {
              try {
                started.complete(operation.apply(loop));
              } catch (ApiException exception) {
                started.completeExceptionally(exception);
              }
            });
    return result;
  }
}
