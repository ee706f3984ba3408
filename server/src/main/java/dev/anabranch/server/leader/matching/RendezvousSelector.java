package dev.anabranch.server.leader.matching;

import com.google.common.hash.Hashing;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.matching.TaskOffer;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.TaskQueueLimits;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses a queue's rendezvous nodes and offers tasks to them. Nodes that disagree on the choice
 * delay a task but do not lose it. Thread-safe.
 */
final class RendezvousSelector {
  /** A queue gets one more rendezvous node for each multiple of this rate in the site. */
  static final int OFFERS_PER_SECOND_PER_NODE = 20_000;

  /** Queues that share a counter are split earlier than they need to be, which is harmless. */
  private static final int RATE_COUNTER_COUNT = 256;

  private final Topology topology;
  private final Transport transport;
  private final NodeClock clock;
  private final NamespaceDirectory directory;
  private final RateCounter[] rateCounters = new RateCounter[RATE_COUNTER_COUNT];

  RendezvousSelector(
      Topology topology, Transport transport, NodeClock clock, NamespaceDirectory directory) {
    this.directory = directory;
    this.topology = topology;
    this.transport = transport;
    this.clock = clock;
    Arrays.setAll(rateCounters, index -> new RateCounter());
  }

  /** Returns the queue's first rendezvous node, which is the only one unless the queue is hot. */
  NodeId getPrimaryNode(QueueKey queue) {
    return selectNode(queue, 0);
  }

  /** Offers {@code hints}. {@code spreadIndex} picks one of a hot queue's rendezvous nodes. */
  void offerTasks(QueueKey queue, List<TaskHint> hints, int spreadIndex) {
    long second = TimeUnit.NANOSECONDS.toSeconds(clock.getMonotonicNanos());
    RateCounter counter = rateCounters[Math.floorMod(queue.hashCode(), RATE_COUNTER_COUNT)];
    int nodeCount = topology.getServingNodes().size();
    long siteRate = counter.addAndGetRate(second, hints.size()) * nodeCount;
    int rendezvousCount = Math.clamp(1 + siteRate / OFFERS_PER_SECOND_PER_NODE, 1, nodeCount);
    if (rendezvousCount > 1 && needsOneNode(queue, hints)) {
      rendezvousCount = 1;
    }
    TaskOffer offer =
        TaskOffer.newBuilder()
            .setQueue(queue.toProto())
            .addAllHints(hints)
            .setRendezvousCount(rendezvousCount)
            .build();
    NodeId target = selectNode(queue, spreadIndex % rendezvousCount);
    transport.send(target, MatchingMethods.OFFER_TASKS, offer);
  }

  /** The further rendezvous nodes of a hot queue keep {@code hints} until they expire. */
  void withdrawTasks(QueueKey queue, List<TaskHint> hints) {
    TaskOffer offer =
        TaskOffer.newBuilder().setQueue(queue.toProto()).addAllWithdrawnHints(hints).build();
    transport.send(getPrimaryNode(queue), MatchingMethods.OFFER_TASKS, offer);
  }

  /** Limits and the shares of fairness keys hold for the whole site. */
  private boolean needsOneNode(QueueKey queue, List<TaskHint> hints) {
    return hints.stream().anyMatch(hint -> !hint.getFairnessKey().isEmpty())
        || TaskQueueLimits.hasLimit(
            directory.getQueueSettings(queue.namespaceId(), queue.name(), queue.isActivityQueue()));
  }

  /**
   * Returns the serving node at {@code offset} from the one with the highest hash for the queue.
   */
  private NodeId selectNode(QueueKey queue, int offset) {
    List<NodeId> nodes = topology.getServingNodes();
    long queueBits = (long) queue.removeVersion().hashCode() << Integer.SIZE;
    int primaryIndex = 0;
    int highestScore = Integer.MIN_VALUE;
    for (int index = 0; index < nodes.size(); index++) {
      long nodeBits = Integer.toUnsignedLong(nodes.get(index).name().hashCode());
      int score = Hashing.murmur3_32_fixed().hashLong(queueBits | nodeBits).asInt();
      if (score > highestScore) {
        highestScore = score;
        primaryIndex = index;
      }
    }
    return nodes.get((primaryIndex + offset) % nodes.size());
  }

  private static final class RateCounter {
    private long currentSecond;
    private long currentCount;
    private long previousCount;

    /** Counts events in {@code second}, and returns the count of the second before it. */
    synchronized long addAndGetRate(long second, int count) {
      if (second != currentSecond) {
        previousCount = second == currentSecond + 1 ? currentCount : 0;
        currentSecond = second;
        currentCount = 0;
      }
      currentCount += count;
      return previousCount;
    }
  }
}
