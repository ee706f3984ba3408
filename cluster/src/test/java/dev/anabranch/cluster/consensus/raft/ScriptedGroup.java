package dev.anabranch.cluster.consensus.raft;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replicas whose ticks, syncs and messages a test controls. Replica 0 starts as the leader. */
final class ScriptedGroup implements NodeClock {
  record Envelope(int source, int target, RaftMessage message) {}

  private final List<NodeId> nodes;
  private final RaftReplica[] replicas;
  private final MemoryStorage[] storages;
  private final List<Envelope> queuedMessages = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private boolean defersCampaigns;

  ScriptedGroup(int voterCount) {
    nodes = IntStream.range(0, voterCount).mapToObj(i -> new NodeId("east", "node-" + i)).toList();
    replicas = new RaftReplica[voterCount];
    storages = new MemoryStorage[voterCount];
    for (int index = 0; index < voterCount; index++) {
      restartReplica(index, new MemoryStorage(new GroupMembers(nodes, List.of())));
    }
    deliverAllMessages();
    proposeEntry(0);
    deliverAllMessages();
  }

  /** Matches the messages between any two of {@code indexes}. */
  static Predicate<Envelope> matchAmong(int... indexes) {
    List<Integer> members = Arrays.stream(indexes).boxed().toList();
    return envelope -> members.contains(envelope.source()) && members.contains(envelope.target());
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return Duration.ofNanos(nowNanos).toMillis();
  }

  RaftReplica getReplica(int index) {
    return replicas[index];
  }

  MemoryStorage getStorage(int index) {
    return storages[index];
  }

  void restartReplica(int index, MemoryStorage storage) {
    storages[index] = storage;
    replicas[index] =
        new RaftReplica(
            new RaftContext(
                nodes.get(index),
                storage,
                storage,
                (target, message) ->
                    queuedMessages.add(new Envelope(index, nodes.indexOf(target), message.build())),
                this,
                random,
                false,
                () -> true,
                () -> false,
                () -> Optional.of(List.of()),
                () -> defersCampaigns));
  }

  /** Makes each replica expect another to campaign first. */
  void deferCampaigns() {
    defersCampaigns = true;
  }

  long proposeEntry(int index) {
    return replicas[index].proposeWrites(ByteString.EMPTY);
  }

  /** Breaks the connections of {@code followers} to {@code leader}, so that they campaign. */
  void reportDisconnect(int leader, int... followers) {
    Arrays.stream(followers).forEach(index -> replicas[index].handleDisconnect(nodes.get(leader)));
  }

  /** Advances the clock by one tick, at which only {@code index} runs its timers. */
  void runTick(int index) {
    nowNanos += ReplicatedLog.TICK_INTERVAL.toNanos();
    replicas[index].handleTick(0);
  }

  void deliverAllMessages() {
    deliverMessages(_ -> true);
  }

  void dropMessages() {
    queuedMessages.clear();
  }

  /** Runs all replicas until no message matches {@code filter}. The others stay queued. */
  void deliverMessages(Predicate<Envelope> filter) {
    List<Envelope> matching;
    do {
      for (RaftReplica replica : replicas) {
        replica.advanceCommit();
        replica.sendMessages();
      }
      matching = queuedMessages.stream().filter(filter).toList();
      queuedMessages.removeIf(filter);
      matching.forEach(
          each -> replicas[each.target()].handleMessage(nodes.get(each.source()), each.message()));
    } while (!matching.isEmpty());
  }
}
