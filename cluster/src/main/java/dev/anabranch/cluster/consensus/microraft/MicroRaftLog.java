package dev.anabranch.cluster.consensus.microraft;

import static dev.anabranch.cluster.consensus.microraft.MicroRaftCodec.INDEX_OFFSET;
import static dev.anabranch.cluster.consensus.microraft.MicroRaftCodec.MODELS;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.microraft.MicroRaftCodec.Endpoint;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.consensus.raft.RaftContext;
import dev.anabranch.cluster.consensus.raft.RaftStorage;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AppendRequest;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.RaftMessage;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs MicroRaft on the replica's loop, log and transport. The members are fixed.
 *
 * <p>MicroRaft takes its writes as durable at once. This class makes that safe: a vote or response
 * waits until the records before it are durable, and the commit index, whether reported or sent,
 * stops at the durable index.
 */
public final class MicroRaftLog implements ReplicatedLog {
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(2)
          .setLeaderElectionTimeoutMillis(500)
          .setCommitCountToTakeSnapshot(10_000)
          .setMaxPendingLogEntryCount(1_000)
          .setRaftNodeReportPublishPeriodSecs(3600)
          .build();

  private record HeldMessage(NodeId target, RaftMessage.Builder message, long requiredIndex) {}

  private final RaftContext context;
  private final RaftStorage storage;
  private final EventLoop loop;
  private final Runnable cycleRequester;
  private final AppliedState applied;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final Deque<HeldMessage> heldMessages = new ArrayDeque<>();
  private final List<LogEntry> restoredEntries = new ArrayList<>();
  private final long snapshotIndex;
  private @Nullable RaftNode node;
  private long commitIndex;
  private long startedRound;
  private long confirmedRound;
  private boolean isTransferring;

  public MicroRaftLog(
      RaftContext context, EventLoop loop, Runnable cycleRequester, AppliedState applied) {
    this.context = context;
    this.loop = loop;
    this.cycleRequester = cycleRequester;
    this.applied = applied;
    storage = context.storage();
    snapshotIndex = Math.max(INDEX_OFFSET, storage.getBaseIndex());
    commitIndex = Math.max(snapshotIndex, applied.getIndex());
  }

  @Override
  public void handleTick(long tickNumber) {}

  @Override
  public void handleMessage(NodeId source, RaftMessage message) {
    if (node != null) {
      node.handle(MicroRaftCodec.decodeMessage(source, message));
      runTasks();
    }
  }

  @Override
  public void handleDisconnect(NodeId peer) {}

  @Override
  public void advanceCommit() {
    if (node == null && loadEntries()) {
      node = buildNode();
      node.start();
      runTasks();
    }
  }

  @Override
  public void sendMessages() {
    while (!heldMessages.isEmpty() && storage.isVoteDurable()) {
      HeldMessage held = heldMessages.peek();
      if (Math.min(held.requiredIndex(), storage.getLastIndex()) > storage.getDurableIndex()) {
        return;
      }
      heldMessages.remove();
      context.sender().accept(held.target(), held.message());
    }
  }

  @Override
  public long getCommitIndex() {
    return node == null ? applied.getIndex() : Math.min(commitIndex, storage.getDurableIndex());
  }

  @Override
  public @Nullable NodeId getLeader() {
    RaftEndpoint leader = node == null ? null : node.getTerm().getLeaderEndpoint();
    return leader == null ? null : (NodeId) leader.getId();
  }

  @Override
  public boolean canPropose() {
    return context.localNode().equals(getLeader()) && !isTransferring;
  }

  @Override
  public long proposeWrites(ByteString writes) {
    long index = storage.getLastIndex() + 1;
    getNode().replicate(writes);
    runTasks();
    return storage.getLastIndex() == index ? index : 0;
  }

  @Override
  public long proposeMembers(GroupMembers members) {
    return 0;
  }

  @Override
  public long startConfirmationRound() {
    long round = ++startedRound;
    getNode()
        .query(ByteString.EMPTY, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
        .thenRun(() -> confirmedRound = Math.max(confirmedRound, round));
    runTasks();
    return round;
  }

  @Override
  public long getConfirmedRound() {
    return confirmedRound;
  }

  @Override
  public void transferLeadership(NodeId target) {
    isTransferring = true;
    getNode()
        .transferLeadership(new Endpoint(target))
        .whenComplete((_, _) -> isTransferring = false);
    runTasks();
  }

  @Override
  public List<NodeId> getLaggingMembers() {
    return List.of();
  }

  @Override
  public long getReplicatedIndex() {
    return storage.getMembers().voters().size() == 1 ? commitIndex : 0;
  }

  @Override
  public long getSentIndex() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isRecovering() {
    return false;
  }

  private RaftNode getNode() {
    return java.util.Objects.requireNonNull(node);
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /** MicroRaft keeps its log in the heap. Returns whether all of it has been read. */
  private boolean loadEntries() {
    while (snapshotIndex + restoredEntries.size() < storage.getLastIndex()) {
      var entries = storage.readEntries(snapshotIndex + restoredEntries.size() + 1, 1 << 20);
      if (entries.isEmpty()) {
        return false;
      }
      entries.forEach(entry -> restoredEntries.add(MicroRaftCodec.decodeEntry(entry)));
    }
    return storage.isVoteDurable();
  }

  private RaftNode buildNode() {
    NodeClock clock = context.clock();
    // MicroRaft needs positive times, and the monotonic clock can be negative.
    Instant start = Instant.EPOCH.plus(Duration.ofDays(1));
    long startNanos = clock.getMonotonicNanos();
    InstantSource time = () -> start.plusNanos(clock.getMonotonicNanos() - startNanos);
    var callbacks = new Callbacks();
    RaftNode built =
        RaftNode.newBuilder()
            .setGroupId(MicroRaftCodec.GROUP)
            .setRestoredState(buildRestoredState())
            .setConfig(CONFIG)
            .setExecutor(callbacks)
            .setTransport(callbacks)
            .setStateMachine(callbacks)
            .setStore(new MicroRaftStore(storage))
            .setRandom(Random.from(context.random()))
            .setClock(time.withZone(ZoneOffset.UTC))
            .build();
    restoredEntries.clear();
    return built;
  }

  private RestoredRaftState buildRestoredState() {
    List<RaftEndpoint> voters =
        storage.getMembers().voters().stream().<RaftEndpoint>map(Endpoint::new).toList();
    RaftGroupMembersView members =
        MODELS
            .createRaftGroupMembersViewBuilder()
            .setMembers(voters)
            .setVotingMembers(voters)
            .build();
    NodeId votedFor = storage.getVotedFor();
    SnapshotEntry snapshot =
        MODELS
            .createSnapshotEntryBuilder()
            .setIndex(snapshotIndex - INDEX_OFFSET)
            .setTerm((int) storage.getEntryTerm(snapshotIndex))
            .setGroupMembersView(members)
            .setSnapshotChunks(List.of())
            .build();
    return new RestoredRaftState(
        MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(context.localNode()))
            .setVoting(true)
            .build(),
        members,
        MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm((int) storage.getCurrentTerm())
            .setVotedFor(votedFor == null ? null : new Endpoint(votedFor))
            .build(),
        snapshot,
        List.copyOf(restoredEntries));
  }

  private final class Callbacks implements RaftNodeExecutor, Transport, StateMachine {
    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void submit(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      loop.schedule(
          Duration.ofNanos(unit.toNanos(delay)),
          () -> {
            task.run();
            runTasks();
            cycleRequester.run();
          });
    }

    @Override
    public void send(RaftEndpoint target, io.microraft.model.message.RaftMessage message) {
      RaftMessage.Builder encoded = MicroRaftCodec.encodeMessage(message);
      if (encoded == null) {
        return;
      }
      long requiredIndex = storage.getLastIndex();
      if (encoded.hasAppendRequest()) {
        AppendRequest.Builder request = encoded.getAppendRequestBuilder();
        long durableIndex = storage.getDurableIndex() - INDEX_OFFSET;
        request.setCommitIndex(Math.min(request.getCommitIndex(), durableIndex));
        requiredIndex = 0;
      }
      heldMessages.add(new HeldMessage((NodeId) target.getId(), encoded, requiredIndex));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    // The replica applies entries from its own log, in batches. Queries also arrive here.
    @Override
    public Object runOperation(long index, Object operation) {
      commitIndex = Math.max(commitIndex, index + INDEX_OFFSET);
      return operation;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
      chunkConsumer.accept(ByteString.EMPTY);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
      return ByteString.EMPTY;
    }
  }
}
