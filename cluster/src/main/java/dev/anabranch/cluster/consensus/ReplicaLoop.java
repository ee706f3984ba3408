package dev.anabranch.cluster.consensus;

import com.google.common.util.concurrent.MoreExecutors;
import dev.anabranch.cluster.consensus.raft.EntryIds;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.RaftMessageBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the replicas of one event loop in cycles, so that they share their costs.
 *
 * <p>An input only changes a replica's state and queues the replica. The cycle runs after the tasks
 * that are already waiting, or before them if the input is a peer's message or a finished sync. For
 * all queued replicas together it makes one write to the store, one message per peer and one sync
 * of the log. One timer ticks all replicas.
 */
final class ReplicaLoop {
  /** Keeps a cycle short while many followers have entries to apply, as during a catch-up. */
  private static final int FOLLOWER_BATCHES_PER_CYCLE = 2;

  private final HostContext host;
  private final EventLoop loop;
  private final ReplicaListener listener;
  private final MessageOutbox outbox;
  private final Executor bulkReadExecutor;
  private final SortedMap<Integer, Replica> replicas = new ConcurrentSkipListMap<>();

  /**
   * The newest removal notice of each group, if this process accepts data loss. Its empty replicas
   * count in elections, so a replica that is created later must not vote for a log before it.
   */
  private final Map<Integer, ReceivedNotice> noticesByGroup = new HashMap<>();

  private List<Replica> queuedReplicas = new ArrayList<>();
  private boolean isUrgentCycleQueued;
  private long tickNumber;
  private int remainingFollowerBatches;

  ReplicaLoop(
      HostContext host,
      EventLoop loop,
      PeerMessageType<RaftMessageBatch> messageType,
      ReplicaListener listener) {
    this.host = host;
    this.loop = loop;
    this.listener = listener;
    outbox = new MessageOutbox(host.transport(), host.foundingFilter(), messageType);
    bulkReadExecutor = MoreExecutors.newSequentialExecutor(host.runtime().getBackgroundExecutor());
  }

  Executor getBulkReadExecutor() {
    return bulkReadExecutor;
  }

  EventLoop getLoop() {
    return loop;
  }

  ReplicaListener getListener() {
    return listener;
  }

  /** Any thread can call this. */
  Stream<ReplicaStatus> streamStatuses() {
    return replicas.values().stream().map(Replica::getStatus).filter(Objects::nonNull);
  }

  Collection<Replica> getReplicas() {
    return replicas.values();
  }

  @Nullable Replica findReplica(GroupId group) {
    Replica replica = replicas.get(group.getNumber());
    return replica == null || replica.isDropped() ? null : replica;
  }

  /** Call it before any other thread can reach this object, so that no message finds a gap. */
  void addRecoveredReplica(RecoveredReplica recovered) {
    replicas.put(recovered.group().getNumber(), new Replica(host, this, recovered));
  }

  void start() {
    replicas.values().forEach(Replica::requestCycle);
    scheduleTick();
  }

  void createGroup(GroupId group, List<NodeId> voters) {
    getOrAddReplica(group.getNumber()).bootstrapGroup(voters);
  }

  void recreateGroup(GroupId group) {
    Replica replica = getOrAddReplica(group.getNumber());
    ReplicaStatus status = replica.getStatus();
    if (replica.isDropped() || (status != null && status.isEmpty())) {
      replica.recreateGroup();
    }
  }

  void dropReplica(GroupId group, boolean keepsVoteFloor) {
    Replica replica = getOrAddReplica(group.getNumber());
    if (!replica.isDropped()) {
      addReplica(replica.closeForDrop(keepsVoteFloor));
    }
  }

  /**
   * Runs {@code input} and then a cycle, both ahead of waiting requests. Any thread can call it.
   */
  void submitInput(Runnable input) {
    loop.executeUrgently(
        () -> {
          input.run();
          if (!isUrgentCycleQueued) {
            isUrgentCycleQueued = true;
            loop.executeUrgently(this::runUrgentCycle);
          }
        });
  }

  void handleMessages(NodeId source, List<RaftMessage> messages) {
    for (RaftMessage message : messages) {
      if (message.hasRemovalNotice() && host.options().acceptsDataLoss()) {
        noticesByGroup.merge(
            message.getGroup(), new ReceivedNotice(source, message), ReceivedNotice::selectNewer);
      }
      if (!message.hasRemovalNotice() || replicas.containsKey(message.getGroup())) {
        getOrAddReplica(message.getGroup()).handleMessage(source, message);
      }
    }
  }

  void handleDisconnect(NodeId peer) {
    replicas.values().forEach(replica -> replica.handleDisconnect(peer));
  }

  void queueMessage(NodeId target, RaftMessage message) {
    outbox.addMessage(target, message);
  }

  boolean takeFollowerBatch() {
    return remainingFollowerBatches-- > 0;
  }

  void queueReplica(Replica replica) {
    if (queuedReplicas.isEmpty()) {
      loop.execute(this::runCycle);
    }
    queuedReplicas.add(replica);
  }

  private Replica getOrAddReplica(int groupNumber) {
    Replica replica = replicas.get(groupNumber);
    return replica != null
        ? replica
        : addReplica(RecoveredReplica.createEmpty(GroupId.fromNumber(groupNumber)));
  }

  private Replica addReplica(RecoveredReplica recovered) {
    var replica = new Replica(host, this, recovered);
    replicas.put(recovered.group().getNumber(), replica);
    ReceivedNotice notice = noticesByGroup.get(recovered.group().getNumber());
    if (notice != null) {
      replica.handleMessage(notice.source(), notice.message());
    }
    replica.requestCycle();
    return replica;
  }

  private void scheduleTick() {
    loop.scheduleTick(
        ReplicatedLog.TICK_INTERVAL,
        () -> {
          tickNumber++;
          host.pageStore().handleTick();
          replicas.values().forEach(replica -> replica.handleTick(tickNumber));
          scheduleTick();
        });
  }

  private void runUrgentCycle() {
    isUrgentCycleQueued = false;
    runCycle();
  }

  private void runCycle() {
    if (queuedReplicas.isEmpty()) {
      return;
    }
    List<Replica> cycleReplicas = queuedReplicas;
    queuedReplicas = new ArrayList<>();
    cycleReplicas.removeIf(Replica::isClosed);
    applyCommittedEntries(cycleReplicas);
    cycleReplicas.forEach(Replica::reportApplied);
    List<Replica> unsyncedReplicas = new ArrayList<>();
    for (Replica replica : cycleReplicas) {
      if (replica.proposeAndSend()) {
        unsyncedReplicas.add(replica);
      }
    }
    outbox.sendMessages();
    if (!unsyncedReplicas.isEmpty()) {
      long startNanos = host.runtime().getClock().getMonotonicNanos();
      host.writeAheadLog().sync(() -> submitInput(() -> handleSync(unsyncedReplicas, startNanos)));
    }
  }

  private void handleSync(List<Replica> syncedReplicas, long startNanos) {
    long durationNanos = host.runtime().getClock().getMonotonicNanos() - startNanos;
    host.commitTimers().sync().record(durationNanos, TimeUnit.NANOSECONDS);
    syncedReplicas.forEach(Replica::requestCycle);
  }

  private void applyCommittedEntries(List<Replica> cycleReplicas) {
    remainingFollowerBatches = FOLLOWER_BATCHES_PER_CYCLE;
    boolean hasEntries = false;
    for (Replica replica : cycleReplicas) {
      hasEntries |= replica.collectCommittedEntries();
    }
    if (hasEntries) {
      host.store()
          .write(
              batch -> cycleReplicas.forEach(replica -> replica.getApplier().applyEntries(batch)));
    }
  }

  private record ReceivedNotice(NodeId source, RaftMessage message) {
    ReceivedNotice selectNewer(ReceivedNotice other) {
      int order = EntryIds.compare(other.message.getRemovalNotice(), message.getRemovalNotice());
      return order > 0 ? other : this;
    }
  }
}
