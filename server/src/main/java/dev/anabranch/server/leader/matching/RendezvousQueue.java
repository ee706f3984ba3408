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
import dev.anabranch.protocol.namespace.TaskQueueSettings;
import dev.anabranch.server.namespace.TaskQueueLimits;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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
  private static final int MAX_BATCH_SIZE = 64;
  private static final Backoff ANNOUNCE_BACKOFF =
      new Backoff(Duration.ofMillis(500), Duration.ofSeconds(16));
  private static final Duration RELOAD_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_MISSING_HINT_COUNT = 65_536;

  /** A reload finds a page of lanes in each partition, of which some can be on offer already. */
  private static final int HINTS_PER_RELOAD = QueueScan.PAGE_SIZE / 4;

  private final MatchingContext context;
  private final QueueKey key;
  private final EventLoop loop;
  private final Supplier<QueueLimiter> limiterSupplier;
  private final FairHints hints;
  private final HintMemory memory;
  private final SequencedMap<NodeId, IdleNode> idleNodes = new LinkedHashMap<>();
  private int rendezvousCount = 1;
  private TaskQueueSettings settings = TaskQueueSettings.getDefaultInstance();

  /** Null while the queue has no configured limit. */
  private @Nullable QueueLimiter limiter;

  /** The rate that workers declare. */
  private @Nullable TokenBucket rateLimit;

  private boolean isRefillScheduled;
  private boolean isAnnouncing;
  private boolean isStickyQueue;
  private @Nullable NodeId lastFetchingNode;

  /**
   * Expired and dropped hints. A leader with many lanes does not renew all, so their tasks can
   * wait.
   */
  private int missingHintCount;

  /** Requests one reload also while limits block the remaining hints. */
  private boolean hasExpiredHints;

  private boolean isReloadScheduled;

  /** True from an announcement that found no worker until a fetch or the end of announcements. */
  private boolean isAbandoned;

  RendezvousQueue(
      MatchingContext context,
      QueueKey key,
      HintMemory memory,
      Supplier<QueueLimiter> limiterSupplier) {
    this.memory = memory;
    this.hints = new FairHints(this::getWeight, memory);
    this.limiterSupplier = limiterSupplier;
    this.context = context;
    this.key = key;
    this.loop = context.getLoop(key);
  }

  void receiveOffer(TaskOffer offer) {
    if (offer.getRendezvousCount() > 0) {
      rendezvousCount = offer.getRendezvousCount();
    }
    updateSettings();
    if (limiter != null) {
      offer.getEndedPermitIdsList().forEach(limiter::freePermit);
    }
    offer.getObsoleteHintsList().forEach(this::refundHint);
    offer.getReturnedHintsList().forEach(this::refundHint);
    returnHints(offer.getReturnedHintsList());
    offer.getWithdrawnHintsList().forEach(hints::removeHint);
    long nowNanos = context.getNowNanos();
    offer.getHintsList().forEach(hint -> countMissingHints(hints.addHint(hint, nowNanos) ? 0 : 1));
    boolean hasStickyHints = offer.getHintsList().stream().anyMatch(this::isSticky);
    isStickyQueue |= hasStickyHints;
    if (isAbandoned && idleNodes.isEmpty() && hasStickyHints) {
      redirectStickyTasks();
    }
    assignTasks();
    memory.enforceCapacity();
  }

  void dropHintsAbove(long maxBytes) {
    countMissingHints(hints.dropHintsAbove(maxBytes));
  }

  /** Returns tasks for {@code node}, and lists it as idle if they do not fill its polls. */
  TaskBatch fetchTasks(NodeId node, FetchTasksRequest request) {
    isAbandoned = false;
    lastFetchingNode = node;
    updateSettings();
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
    hints
        .getOldestReadyTimes()
        .forEach(
            (priority, timeMillis) ->
                description
                    .addPrioritiesBuilder()
                    .setPriority(priority)
                    .setOldestReadyTimeMillis(timeMillis));
    description.setIsRateLimited(isRefillScheduled || (limiter != null && limiter.isRateLimited()));
  }

  FairHints getHints() {
    return hints;
  }

  private double getWeight(TaskHint hint) {
    return TaskQueueLimits.getWeight(settings, hint.getFairnessKey(), hint.getFairnessWeight());
  }

  @SuppressWarnings("ReferenceEquality") // The settings can have thousands of entries.
  private void updateSettings() {
    TaskQueueSettings latest = context.getSettings(key);
    if (latest != settings) {
      settings = latest;
      limiter = TaskQueueLimits.hasLimit(settings) ? limiterSupplier.get() : null;
      if (limiter != null) {
        limiter.updateSettings(settings);
      }
      hints.updateWeights();
    }
  }

  private void refundHint(TaskHint hint) {
    if (rateLimit != null) {
      rateLimit.returnTokens(1);
    }
    if (limiter != null) {
      limiter.refundHint(hint);
    }
  }

  private void returnHints(List<TaskHint> unusedHints) {
    for (TaskHint hint : unusedHints) {
      hints.returnHint(
          hint.getIsMetered() ? hint.toBuilder().clearIsMetered().clearPermitId().build() : hint,
          context.getNowNanos());
    }
  }

  private void updateRateLimit(FetchTasksRequest request) {
    OptionalDouble rate =
        request.hasMaxTasksPerSecond()
            ? OptionalDouble.of(request.getMaxTasksPerSecond().getValue() / rendezvousCount)
            : OptionalDouble.empty();
    rateLimit = TokenBucket.updateRate(rateLimit, rate, context.getNowNanos());
  }

  /** A former rendezvous node would add its own tokens to those of the current one. */
  private void forwardMeteredHints() {
    if ((limiter != null || (rateLimit != null && rendezvousCount == 1))
        && !hints.isEmpty()
        && !context.selector().getPrimaryNode(key).equals(context.topology().getLocalNode())) {
      context.selector().offerTasks(key, hints.removeHints(_ -> true), 0);
    }
  }

  private TaskBatch takeBatch(int maxCount) {
    forwardMeteredHints();
    TaskBatch.Builder batch = TaskBatch.newBuilder().setQueue(key.toProto());
    while (batch.getHintsCount() < Math.min(maxCount, MAX_BATCH_SIZE) && !hints.isEmpty()) {
      TaskHint hint = takeHint();
      if (hint == null) {
        break;
      }
      batch.addHints(hint);
    }
    return batch.setHasBacklog(!hints.isEmpty()).setBacklogCount(hints.getCount()).build();
  }

  /** A configured rate overrides that of the workers. */
  private @Nullable TaskHint takeHint() {
    TokenBucket workerRate = limiter != null && limiter.hasQueueRate() ? null : rateLimit;
    if (workerRate != null && workerRate.takeTokens(1, context.getNowNanos()) == 0) {
      scheduleRefill(workerRate);
      return null;
    }
    TaskHint hint = limiter == null ? hints.takeHint(_ -> true) : limiter.takeHint(this, hints);
    if (workerRate == null) {
      return hint;
    }
    if (hint == null) {
      workerRate.returnTokens(1);
      return null;
    }
    return hint.toBuilder().setIsMetered(true).build();
  }

  void assignTasks() {
    while (!hints.isEmpty() && !idleNodes.isEmpty()) {
      Map.Entry<NodeId, IdleNode> entry = selectIdleNode();
      NodeId node = entry.getKey();
      IdleNode idleNode = entry.getValue();
      TaskBatch batch = takeBatch(idleNode.pollCount);
      if (batch.getHintsCount() == 0) {
        break;
      }
      idleNode.pollCount -= batch.getHintsCount();
      idleNodes.remove(node);
      if (idleNode.pollCount > 0) {
        idleNodes.put(node, idleNode);
      }
      Futures.handleOutcome(
          context
              .transport()
              .call(node, MatchingMethods.ASSIGN_TASKS, batch, MatchingMethods.CALL_TIMEOUT),
          loop,
          (response, failure) -> {
            if (failure == null) {
              finishAssignment(node, idleNode, batch, response);
            } else {
              // The node can have used the hints, so they still count towards the limits.
              idleNodes.remove(node, idleNode);
              returnHints(batch.getHintsList());
              assignTasks();
            }
          });
    }
    if (!hints.isEmpty() && !isAnnouncing) {
      announceTasks(ANNOUNCE_BACKOFF.minDelay(), findStickyWorkerNode());
    }
    reloadMissingHints();
  }

  private void countMissingHints(int count) {
    missingHintCount = Math.min(missingHintCount + count, MAX_MISSING_HINT_COUNT);
  }

  /** Makes the leaders load the queue's lanes, for as long as polls find no task. */
  private void reloadMissingHints() {
    boolean isNeeded = hints.isEmpty() ? missingHintCount > 0 : hasExpiredHints;
    if (!isNeeded || idleNodes.isEmpty() || isReloadScheduled) {
      return;
    }
    hasExpiredHints = false;
    if (hints.isEmpty()) {
      missingHintCount = Math.max(0, missingHintCount - HINTS_PER_RELOAD);
    }
    context.sendToSite(MatchingMethods.REPORT_FIRST_POLL, key.toProto());
    isReloadScheduled = true;
    loop.schedule(
        RELOAD_INTERVAL,
        () -> {
          isReloadScheduled = false;
          reloadMissingHints();
        });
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
    rejectedHints.forEach(this::refundHint);
    returnHints(rejectedHints);
    assignTasks();
  }

  private void scheduleRefill(TokenBucket rate) {
    if (!isRefillScheduled) {
      isRefillScheduled = true;
      loop.schedule(
          rate.getRefillDelay(),
          () -> {
            isRefillScheduled = false;
            assignTasks();
          });
    }
  }

  private @Nullable NodeId findStickyWorkerNode() {
    boolean isLive =
        lastFetchingNode != null && context.topology().getLiveNodes().contains(lastFetchingNode);
    return isLive && isStickyQueue ? lastFetchingNode : null;
  }

  /**
   * Tells every node of the site that tasks wait here, and repeats that while they do. A sticky
   * queue has one worker, which is mostly between two polls. If its {@code workerNode} confirms
   * that, the other nodes get only the repetitions.
   */
  private void announceTasks(Duration interval, @Nullable NodeId workerNode) {
    int expiredCount = hints.removeExpiredHints(context.getNowNanos());
    hasExpiredHints |= expiredCount > 0;
    countMissingHints(expiredCount);
    isAnnouncing = !hints.isEmpty();
    memory.setHasHints(this, isAnnouncing);
    if (!isAnnouncing) {
      isAbandoned = false;
      return;
    }
    TaskAnnouncement announcement = createAnnouncement(interval);
    CompletableFuture<Boolean> hasPollers =
        workerNode == null
            ? announceToSite(announcement)
            : announceToNode(workerNode, announcement)
                .thenComposeAsync(
                    result ->
                        result
                            ? CompletableFuture.completedFuture(true)
                            : announceToSite(announcement),
                    loop);
    Futures.handleSuccess(
        hasPollers, result -> loop.execute(() -> finishAnnouncement(result, interval)));
  }

  /** Returns whether a live node has a recent poller. */
  private CompletableFuture<Boolean> announceToSite(TaskAnnouncement announcement) {
    CompletableFuture<Boolean> hasPollers = CompletableFuture.completedFuture(false);
    Topology topology = context.topology();
    List<NodeId> liveNodes = topology.getLiveNodes();
    // A node that is draining, or wrongly suspected, is not live and can still hold polls. So can
    // a removed node, which is live but no member.
    Set<NodeId> nodes = new TreeSet<>(topology.getNodes(topology.getLocalNode().site()));
    nodes.addAll(liveNodes);
    for (NodeId node : nodes) {
      CompletableFuture<Boolean> nodeHasPollers = announceToNode(node, announcement);
      if (liveNodes.contains(node)) {
        hasPollers = hasPollers.thenCombine(nodeHasPollers, Boolean::logicalOr);
      }
    }
    return hasPollers;
  }

  private CompletableFuture<Boolean> announceToNode(NodeId node, TaskAnnouncement announcement) {
    return context
        .transport()
        .call(node, MatchingMethods.ANNOUNCE_TASKS, announcement, MatchingMethods.CALL_TIMEOUT)
        .handle((response, failure) -> failure == null && response.getHasRecentPoller());
  }

  private TaskAnnouncement createAnnouncement(Duration interval) {
    Duration timeUntilNext =
        ANNOUNCE_BACKOFF.getNextDelay(interval).plus(MatchingMethods.CALL_TIMEOUT);
    long waitMillis =
        context.runtime().getClock().getWallClockMillis()
            - hints.getOldestReadyTimes().firstEntry().getValue();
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
    boolean isStalled = !hasPollers && !hints.isEmpty();
    Duration nextInterval =
        isStalled ? ANNOUNCE_BACKOFF.getNextDelay(interval) : ANNOUNCE_BACKOFF.minDelay();
    loop.schedule(
        nextInterval,
        () -> {
          updateSettings();
          assignTasks();
          announceTasks(nextInterval, null);
        });
  }

  private void redirectStickyTasks() {
    List<TaskHint> stickyHints = hints.removeHints(this::isSticky);
    for (TaskHint hint : stickyHints) {
      QueueKey normalQueue = TaskHints.getNormalQueue(key.namespaceId(), hint);
      context.selector().offerTasks(normalQueue, List.of(hint), 0);
    }
  }

  private boolean isSticky(TaskHint hint) {
    return hint.getStickyQueue().equals(key.name()) && !hint.getNormalQueue().equals(key.name());
  }

  /** An estimate of a node's idle polls. Compared by identity. */
  private static final class IdleNode {
    private int pollCount;

    IdleNode(int pollCount) {
      this.pollCount = pollCount;
    }
  }
}
