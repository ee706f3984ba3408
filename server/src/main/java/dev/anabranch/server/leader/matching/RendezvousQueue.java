package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.matching.AssignTasksResponse;
import dev.anabranch.protocol.matching.FetchTasksRequest;
import dev.anabranch.protocol.matching.QueueDescription;
import dev.anabranch.protocol.matching.TaskAnnouncement;
import dev.anabranch.protocol.matching.TaskBatch;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.matching.TaskOffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One task queue at a rendezvous node: the hints of all partitions in dispatch order, and the nodes
 * that have idle polls. Confined to one loop.
 *
 * <p>A node with pollers is either listed here as idle, and is then sent tasks, or lists this node
 * as a source, and fetches when its next poll arrives. If a lost message or a restart leaves it in
 * neither state, the next announcement makes this node a source again.
 */
final class RendezvousQueue {
  private static final int MAX_HINT_COUNT = 16_384;
  private static final int MAX_BATCH_SIZE = 64;
  private static final Backoff ANNOUNCE_BACKOFF =
      new Backoff(Duration.ofMillis(500), Duration.ofSeconds(16));

  /** A leader renews a hint well within this time for as long as its task waits. */
  private static final Duration HINT_LIFETIME = Duration.ofSeconds(20);

  private final MatchingContext context;
  private final QueueKey key;
  private final EventLoop loop;
  private final NavigableMap<TaskHint, Long> offerNanosByHint = new TreeMap<>(TaskHints.ORDER);
  private final SequencedMap<NodeId, IdleNode> idleNodes = new LinkedHashMap<>();
  private int rendezvousCount = 1;
  private @Nullable TokenBucket rateLimit;
  private boolean isRefillScheduled;
  private boolean isAnnouncing;

  /** True from an announcement that found no worker until a fetch or the end of announcements. */
  private boolean isAbandoned;

  RendezvousQueue(MatchingContext context, QueueKey key) {
    this.context = context;
    this.key = key;
    this.loop = context.getLoop(key);
  }

  void receiveOffer(TaskOffer offer) {
    if (offer.getRendezvousCount() > 0) {
      rendezvousCount = offer.getRendezvousCount();
    }
    if (rateLimit != null) {
      rateLimit.returnTokens(offer.getUnusedHintCount());
    }
    addHints(offer.getHintsList());
    if (isAbandoned && idleNodes.isEmpty()) {
      redirectStickyTasks();
    }
    assignTasks();
  }

  /** Returns tasks for {@code node}, and lists it as idle if they do not fill its polls. */
  TaskBatch fetchTasks(NodeId node, FetchTasksRequest request) {
    isAbandoned = false;
    updateRateLimit(request);
    TaskBatch batch = takeBatch(request.getIdlePollCount());
    int unfilledCount = request.getIdlePollCount() - batch.getHintsCount();
    if (unfilledCount > 0) {
      idleNodes.put(node, new IdleNode(unfilledCount));
      assignTasks();
    } else {
      idleNodes.remove(node);
    }
    return batch;
  }

  void describeBacklog(QueueDescription.Builder description) {
    offerNanosByHint.keySet().stream()
        .mapToLong(TaskHint::getReadyTimeMillis)
        .min()
        .ifPresent(description::setOldestReadyTimeMillis);
  }

  private void addHints(List<TaskHint> hints) {
    long nowNanos = context.getNowNanos();
    for (TaskHint hint : hints) {
      offerNanosByHint.put(hint, nowNanos);
      if (offerNanosByHint.size() > MAX_HINT_COUNT) {
        offerNanosByHint.pollLastEntry();
      }
    }
  }

  private void updateRateLimit(FetchTasksRequest request) {
    double rate = request.getMaxTasksPerSecond().getValue() / rendezvousCount;
    if (!request.hasMaxTasksPerSecond()) {
      rateLimit = null;
    } else if (rateLimit == null) {
      rateLimit = new TokenBucket(rate, context.getNowNanos());
    } else {
      rateLimit.setRate(rate);
    }
  }

  private TaskBatch takeBatch(int maxCount) {
    int count = Math.min(Math.min(maxCount, MAX_BATCH_SIZE), offerNanosByHint.size());
    if (rateLimit != null) {
      count = rateLimit.takeTokens(count, context.getNowNanos());
    }
    TaskBatch.Builder batch = TaskBatch.newBuilder().setQueue(key.toProto());
    for (int index = 0; index < count; index++) {
      batch.addHints(offerNanosByHint.pollFirstEntry().getKey());
    }
    return batch
        .setHasBacklog(!offerNanosByHint.isEmpty())
        .setBacklogCount(offerNanosByHint.size())
        .build();
  }

  private void assignTasks() {
    while (!offerNanosByHint.isEmpty() && !idleNodes.isEmpty()) {
      Map.Entry<NodeId, IdleNode> entry = selectIdleNode();
      NodeId node = entry.getKey();
      IdleNode idleNode = entry.getValue();
      TaskBatch batch = takeBatch(idleNode.pollCount);
      if (batch.getHintsCount() == 0) {
        scheduleRefill();
        break;
      }
      idleNode.pollCount -= batch.getHintsCount();
      idleNodes.remove(node);
      if (idleNode.pollCount > 0) {
        idleNodes.put(node, idleNode);
      }
      Futures.handleSuccess(
          context
              .transport()
              .call(node, MatchingMethods.ASSIGN_TASKS, batch, MatchingMethods.CALL_TIMEOUT)
              .exceptionally(failure -> AssignTasksResponse.getDefaultInstance()),
          response -> loop.execute(() -> finishAssignment(node, idleNode, batch, response)));
    }
    if (!offerNanosByHint.isEmpty() && !isAnnouncing) {
      announceTasks(ANNOUNCE_BACKOFF.minDelay());
    }
  }

  /** Workers that stay on a slow node get only the tasks that no other poll can take. */
  private Map.Entry<NodeId, IdleNode> selectIdleNode() {
    for (Map.Entry<NodeId, IdleNode> entry : idleNodes.entrySet()) {
      if (!context.topology().isEvicted(entry.getKey())) {
        return entry;
      }
    }
    return idleNodes.firstEntry();
  }

  private void finishAssignment(
      NodeId node, IdleNode idleNode, TaskBatch batch, AssignTasksResponse response) {
    if (response.getIdlePollCount() > 0) {
      idleNode.pollCount = response.getIdlePollCount();
      idleNodes.putIfAbsent(node, idleNode);
    } else {
      // A fetch that overtook this response has stored another instance, which stays.
      idleNodes.remove(node, idleNode);
    }
    List<TaskHint> rejectedHints =
        batch.getHintsList().subList(response.getAcceptedCount(), batch.getHintsCount());
    if (rateLimit != null) {
      rateLimit.returnTokens(rejectedHints.size());
    }
    addHints(rejectedHints);
    assignTasks();
  }

  private void scheduleRefill() {
    if (rateLimit != null && !isRefillScheduled) {
      isRefillScheduled = true;
      loop.schedule(
          rateLimit.getRefillDelay(),
          () -> {
            isRefillScheduled = false;
            assignTasks();
          });
    }
  }

  /** Tells every node of the site that tasks wait here, and repeats that while they do. */
  private void announceTasks(Duration interval) {
    long expiryNanos = context.getNowNanos() - HINT_LIFETIME.toNanos();
    offerNanosByHint.values().removeIf(offerNanos -> offerNanos - expiryNanos < 0);
    isAnnouncing = !offerNanosByHint.isEmpty();
    if (!isAnnouncing) {
      isAbandoned = false;
      return;
    }
    TaskAnnouncement announcement = createAnnouncement(interval);
    CompletableFuture<Boolean> hasPollers = CompletableFuture.completedFuture(false);
    Topology topology = context.topology();
    List<NodeId> liveNodes = topology.getLiveNodes();
    // A node that is draining, or wrongly suspected, is not live and can still hold polls. So can
    // a removed node, which is live but no member.
    Set<NodeId> nodes = new TreeSet<>(topology.getNodes(topology.getLocalNode().site()));
    nodes.addAll(liveNodes);
    for (NodeId node : nodes) {
      CompletableFuture<Boolean> nodeHasPollers =
          context
              .transport()
              .call(
                  node, MatchingMethods.ANNOUNCE_TASKS, announcement, MatchingMethods.CALL_TIMEOUT)
              .handle((response, failure) -> failure == null && response.getHasRecentPoller());
      if (liveNodes.contains(node)) {
        hasPollers = hasPollers.thenCombine(nodeHasPollers, Boolean::logicalOr);
      }
    }
    Futures.handleSuccess(
        hasPollers, result -> loop.execute(() -> finishAnnouncement(result, interval)));
  }

  private TaskAnnouncement createAnnouncement(Duration interval) {
    Duration timeUntilNext =
        ANNOUNCE_BACKOFF.getNextDelay(interval).plus(MatchingMethods.CALL_TIMEOUT);
    long waitMillis =
        context.runtime().getClock().getWallClockMillis()
            - offerNanosByHint.firstKey().getReadyTimeMillis();
    return TaskAnnouncement.newBuilder()
        .setQueue(key.toProto())
        .setOverdueMillis(
            waitMillis < OverdueQueues.MAX_WAIT.toMillis() ? 0 : timeUntilNext.toMillis())
        .build();
  }

  private void finishAnnouncement(boolean hasPollers, Duration interval) {
    isAbandoned = !hasPollers;
    if (isAbandoned) {
      redirectStickyTasks();
    }
    boolean isStalled = !hasPollers && !offerNanosByHint.isEmpty();
    Duration nextInterval =
        isStalled ? ANNOUNCE_BACKOFF.getNextDelay(interval) : ANNOUNCE_BACKOFF.minDelay();
    loop.schedule(nextInterval, () -> announceTasks(nextInterval));
  }

  private void redirectStickyTasks() {
    List<TaskHint> stickyHints =
        offerNanosByHint.keySet().stream()
            .filter(hint -> hint.getStickyQueue().equals(key.name()))
            .filter(hint -> !hint.getNormalQueue().equals(key.name()))
            .toList();
    for (TaskHint hint : stickyHints) {
      offerNanosByHint.remove(hint);
      QueueKey normalQueue = TaskHints.getNormalQueue(key.namespaceId(), hint);
      context.selector().offerTasks(normalQueue, List.of(hint), 0);
    }
  }

  /** An estimate of a node's idle polls. Compared by identity. */
  private static final class IdleNode {
    private int pollCount;

    IdleNode(int pollCount) {
      this.pollCount = pollCount;
    }
  }
}
