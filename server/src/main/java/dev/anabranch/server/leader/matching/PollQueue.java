package dev.anabranch.server.leader.matching;

import com.google.protobuf.DoubleValue;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.matching.AssignTasksResponse;
import dev.anabranch.protocol.matching.FetchTasksRequest;
import dev.anabranch.protocol.matching.QueueId;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskBatch;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.matching.TaskOffer;
import dev.anabranch.server.leader.matching.UndeliveredTasks.UndeliveredTask;
import dev.anabranch.server.namespace.NamespaceShares;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One task queue at a node that holds polls for it. Thread-safe. Polls are completed and peers are
 * called only outside the lock, because both run other components' code.
 *
 * <p>One timer per queue expires polls and claims, so a poll that gets a task schedules nothing.
 *
 * <p>A started task goes only to a poll that was open before the leader was asked for it. For a
 * later poll the leader is asked again, because the attempt can have timed out and a retry can have
 * been saved since. So it is if its reply is late and the task's timeout can have passed.
 */
final class PollQueue {
  /** Polls expire up to this early, so that one scan of a long queue ends many of them. */
  private static final long EXPIRY_GRANULARITY_NANOS = Duration.ofMillis(500).toNanos();

  /** A sticky queue without a poll for this long is bypassed. */
  private static final long RECENT_POLLER_NANOS = Duration.ofSeconds(10).toNanos();

  /** A poll that waited this long for its task, beside other idle polls, was not needed. */
  private static final long SURPLUS_POLL_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  static final Duration RETENTION = Duration.ofMinutes(5);
  private static final Duration FETCH_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration UNDELIVERED_TASK_TIMEOUT = Duration.ofSeconds(1);

  private final MatchingContext context;
  private final LeaderClient leaderClient;
  private final QueueKey key;
  private final QueueId queueId;
  private final Consumer<PollQueue> removalListener;

  private final PollSet polls = new PollSet();
  private final RecentPollers recentPollers;
  private final FetchedHints fetchedHints = new FetchedHints();
  private final UndeliveredTasks undeliveredTasks = new UndeliveredTasks();

  /** The rendezvous nodes that do not list this node as idle. */
  private final SequencedSet<NodeId> sources = new LinkedHashSet<>();

  private OptionalDouble maxTasksPerSecond = OptionalDouble.empty();
  private boolean isFetching;
  private boolean hasBacklog;
  private int fetchedBacklogCount;
  private int reportedBacklogCount;

  /** Set if this is a sticky queue that has had a backlog. */
  private @Nullable QueueKey normalQueue;

  private boolean wasLastPollCancelled;
  private boolean isRemoved;
  private long lastActivityNanos;
  private OptionalLong timerNanos = OptionalLong.empty();

  PollQueue(
      MatchingContext context,
      LeaderClient leaderClient,
      QueueKey key,
      NamespaceShares.Account account,
      Consumer<PollQueue> removalListener) {
    this.context = context;
    this.leaderClient = leaderClient;
    this.key = key;
    this.queueId = key.toProto();
    this.removalListener = removalListener;
    this.recentPollers = new RecentPollers(key, account);
    sources.add(context.selector().getPrimaryNode(key));
  }

  QueueId getQueueId() {
    return queueId;
  }

  LeaderClient getLeaderClient() {
    return leaderClient;
  }

  /** Returns null if this queue has been removed from the registry. */
  @Nullable Poll addPoll(PollRequest request) {
    Poll poll = new Poll(this, request, context.getNowNanos());
    synchronized (this) {
      if (isRemoved) {
        return null;
      }
      recordPoll(request);
      polls.addPoll(poll);
      scheduleTimer(poll.getExpiryNanos());
    }
    serveIdlePolls();
    return poll;
  }

  /** Claims a poll for a new task, unless older tasks wait or the queue has a rate limit. */
  synchronized @Nullable PollClaim reservePoll() {
    boolean isAvailable =
        polls.getIdleCount() > 0
            && !hasBacklog
            && fetchedHints.getCount() == 0
            && maxTasksPerSecond.isEmpty();
    return isAvailable ? claimPoll(polls.getFirstIdlePoll()) : null;
  }

  AssignTasksResponse assignTasks(NodeId source, TaskBatch batch) {
    List<PollClaim> claims;
    int idleCount;
    synchronized (this) {
      claims = claimPolls(batch.getHintsCount());
      idleCount = polls.getIdleCount();
      if (idleCount == 0) {
        sources.add(source);
        hasBacklog |= batch.getHasBacklog() || claims.size() < batch.getHintsCount();
      }
    }
    for (int index = 0; index < claims.size(); index++) {
      startTask(claims.get(index), source, batch.getHints(index));
    }
    return AssignTasksResponse.newBuilder()
        .setAcceptedCount(claims.size())
        .setIdlePollCount(idleCount)
        .build();
  }

  /** Records that {@code source} has tasks. Returns whether a worker is likely to take them. */
  boolean receiveAnnouncement(NodeId source) {
    boolean hasRecentPoller;
    synchronized (this) {
      sources.add(source);
      hasBacklog = true;
      long inactiveNanos = context.getNowNanos() - lastActivityNanos;
      hasRecentPoller =
          !polls.isEmpty() || (!wasLastPollCancelled && inactiveNanos < RECENT_POLLER_NANOS);
    }
    fetchTasks();
    return hasRecentPoller;
  }

  /**
   * A poll is occupied for a whole commit, so a queue needs as many as it starts tasks in that
   * time. More are suggested as soon as none is idle, which is before tasks take the backlog's
   * extra commit.
   */
  synchronized int suggestPollerChange(Poll endedPoll) {
    if (polls.getIdleCount() == 0) {
      return maxTasksPerSecond.isEmpty() ? 1 : 0;
    }
    return endedPoll.hasStartedBy(context.getNowNanos() - SURPLUS_POLL_WAIT_NANOS) ? -1 : 0;
  }

  /**
   * A worker that knows of a sticky backlog polls only that queue, which can starve its normal one.
   */
  synchronized int reportBacklogCount() {
    int backlogCount = fetchedHints.getCount() + (hasBacklog ? fetchedBacklogCount : 0);
    boolean isNormalQueueOverdue =
        normalQueue != null && context.overdueQueues().isOverdue(normalQueue);
    reportedBacklogCount = isNormalQueueOverdue ? 0 : backlogCount;
    return reportedBacklogCount;
  }

  synchronized boolean hasPolls() {
    return !polls.isEmpty();
  }

  RecentPollers getRecentPollers() {
    return recentPollers;
  }

  void cancelPoll(Poll poll) {
    synchronized (this) {
      if (!polls.endPoll(poll)) {
        return;
      }
      wasLastPollCancelled = true;
    }
    poll.getResult().complete(StartedTasks.NONE);
  }

  /** Ends the idle polls that match {@code filter}, as if their workers had cancelled them. */
  void endPolls(Predicate<PollRequest> filter) {
    List<Poll> endedPolls;
    synchronized (this) {
      endedPolls = polls.endIdlePolls(poll -> filter.test(poll.getRequest()));
      wasLastPollCancelled = true;
    }
    endedPolls.forEach(poll -> poll.getResult().complete(StartedTasks.NONE));
  }

  void releaseClaim(PollClaim claim) {
    synchronized (this) {
      polls.releaseClaim(claim);
    }
    serveIdlePolls();
  }

  void deliverTask(PollClaim claim, StartedTask task) {
    // The leader's check of the lease is stale after a delay, such as a pause of this node.
    boolean isLate =
        context.getNowNanos() - claim.getClaimNanos() > PollSet.CLAIM_TIMEOUT.toNanos();
    boolean canDispatch = !isLate || context.holdsLease(key.namespaceId(), task);
    Duration maxAge = Duration.ofNanos(context.getNowNanos() - claim.getFirstClaimNanos());
    boolean needsCheck = isLate && StartedTasks.canHaveTimedOut(task, maxAge);
    Poll poll =
        canDispatch && !needsCheck
            ? endPollOfSameWorker(claim, other -> other.hasStartedBy(claim.getClaimNanos()))
            : null;
    if (poll != null) {
      poll.getResult().complete(leaderClient.closeClaim(key.namespaceId(), task));
      return;
    }
    PollClaim laterClaim;
    synchronized (this) {
      if (needsCheck) {
        polls.releaseClaim(claim);
      }
      Poll laterPoll = canDispatch ? polls.findIdlePollOfSameWorker(claim.getPoll()) : null;
      if (laterPoll == null) {
        holdUndeliveredTask(new UndeliveredTask(claim.getPoll(), task, claim.getFirstClaimNanos()));
        return;
      }
      laterClaim = claimPoll(laterPoll, task.getClaimId(), claim.getFirstClaimNanos());
    }
    leaderClient.redeliverTask(laterClaim, task);
  }

  /** Like {@link #deliverTask}, but returns false instead of holding the task. */
  boolean offerTask(PollClaim claim, StartedTask task) {
    Poll poll = endPollOfSameWorker(claim, _ -> true);
    return poll != null && poll.getResult().complete(task);
  }

  synchronized @Nullable PollClaim claimPollOfSameWorker(Poll previousPoll) {
    Poll poll = polls.findIdlePollOfSameWorker(previousPoll);
    return poll == null ? null : claimPoll(poll);
  }

  private synchronized @Nullable Poll endPollOfSameWorker(PollClaim claim, Predicate<Poll> filter) {
    lastActivityNanos = context.getNowNanos();
    return polls.endPollOfSameWorker(claim.getPoll(), filter);
  }

  private void recordPoll(PollRequest request) {
    lastActivityNanos = context.getNowNanos();
    wasLastPollCancelled = false;
    if (!request.maxTasksPerSecond().equals(maxTasksPerSecond)) {
      maxTasksPerSecond = request.maxTasksPerSecond();
      sources.add(context.selector().getPrimaryNode(key));
    }
  }

  /** Keeps the task briefly for its worker's next poll, and then gives it back to its workflow. */
  private void holdUndeliveredTask(UndeliveredTask undeliveredTask) {
    undeliveredTasks.addTask(undeliveredTask);
    // The next poll of an evicted node's worker goes to another node.
    Topology topology = context.topology();
    Duration timeout =
        topology.isEvicted(topology.getLocalNode()) ? Duration.ZERO : UNDELIVERED_TASK_TIMEOUT;
    context.getLoop(key).schedule(timeout, () -> releaseTask(undeliveredTask));
  }

  private void releaseTask(UndeliveredTask undeliveredTask) {
    synchronized (this) {
      if (!undeliveredTasks.removeTask(undeliveredTask)) {
        return;
      }
    }
    leaderClient.releaseTask(key.namespaceId(), undeliveredTask.task());
  }

  private PollClaim claimPoll(Poll poll) {
    return claimPoll(poll, leaderClient.openClaim(key), context.getNowNanos());
  }

  private PollClaim claimPoll(Poll poll, String claimId, long firstClaimNanos) {
    long nowNanos = context.getNowNanos();
    PollClaim claim = new PollClaim(this, poll, claimId, nowNanos, firstClaimNanos);
    polls.addClaim(claim);
    scheduleTimer(nowNanos + PollSet.CLAIM_TIMEOUT.toNanos());
    return claim;
  }

  private @Nullable PollClaim claimPollForTask(UndeliveredTask held) {
    Poll poll = polls.findIdlePollOfSameWorker(held.poll());
    return poll == null || !context.holdsLease(key.namespaceId(), held.task())
        ? null
        : claimPoll(poll, held.task().getClaimId(), held.firstClaimNanos());
  }

  private List<PollClaim> claimPolls(int maxCount) {
    List<PollClaim> claims = new ArrayList<>();
    while (claims.size() < maxCount && polls.getIdleCount() > 0) {
      claims.add(claimPoll(polls.getFirstIdlePoll()));
    }
    return claims;
  }

  private void startTask(PollClaim claim, NodeId source, TaskHint hint) {
    leaderClient.startTask(claim, hint, () -> reportObsoleteHint(source, hint));
  }

  /** A hint outlives its task. Otherwise such hints could use up a queue's whole rate. */
  private void reportObsoleteHint(NodeId source, TaskHint hint) {
    if (hint.getIsMetered()) {
      TaskOffer offer = TaskOffer.newBuilder().setQueue(queueId).addObsoleteHints(hint).build();
      context.transport().send(source, MatchingMethods.OFFER_TASKS, offer);
    }
  }

  /** Gives idle polls the started tasks, then the fetched hints, and fetches more if needed. */
  private void serveIdlePolls() {
    Map<PollClaim, StartedTask> redeliveries;
    List<PollClaim> claims;
    List<FetchedHints.FetchedHint> hints;
    synchronized (this) {
      redeliveries = undeliveredTasks.claimPolls(this::claimPollForTask);
      claims = claimPolls(fetchedHints.getCount());
      hints = fetchedHints.takeHints(claims.size());
    }
    redeliveries.forEach(leaderClient::redeliverTask);
    for (int index = 0; index < claims.size(); index++) {
      startTask(claims.get(index), hints.get(index).source(), hints.get(index).hint());
    }
    fetchTasks();
  }

  private void fetchTasks() {
    NodeId source;
    FetchTasksRequest.Builder request;
    synchronized (this) {
      // Under a backlog, the worker of a claimed poll polls again about when a fetch would return.
      boolean fetchesAhead = hasBacklog && maxTasksPerSecond.isEmpty();
      int pollCount = polls.getIdleCount() + (fetchesAhead ? polls.getClaimedCount() : 0);
      if (isFetching || sources.isEmpty() || pollCount <= fetchedHints.getCount()) {
        return;
      }
      isFetching = true;
      source = sources.removeFirst();
      int count = context.backlogPacer().limitFetchCount(key, pollCount - fetchedHints.getCount());
      request = FetchTasksRequest.newBuilder().setIdlePollCount(count);
      maxTasksPerSecond.ifPresent(rate -> request.setMaxTasksPerSecond(DoubleValue.of(rate)));
    }
    FetchTasksRequest sentRequest = request.setQueue(queueId).build();
    CompletableFuture<TaskBatch> fetch =
        context
            .transport()
            .call(source, MatchingMethods.FETCH_TASKS, sentRequest, MatchingMethods.CALL_TIMEOUT)
            .thenCompose(
                batch -> context.backlogPacer().delayBatch(key, batch, context.getLoop(key)))
            .exceptionally(
                failure -> {
                  context.getLoop(key).schedule(FETCH_RETRY_DELAY, this::fetchFromPrimaryNode);
                  return TaskBatch.getDefaultInstance();
                });
    Futures.handleSuccess(
        fetch, batch -> finishFetch(source, sentRequest.getIdlePollCount(), batch));
  }

  private void fetchFromPrimaryNode() {
    synchronized (this) {
      sources.add(context.selector().getPrimaryNode(key));
    }
    fetchTasks();
  }

  private void finishFetch(NodeId source, int requestedCount, TaskBatch batch) {
    synchronized (this) {
      isFetching = false;
      if (batch.getHintsCount() == requestedCount) {
        sources.add(source);
      }
      hasBacklog = batch.getHasBacklog() && !sources.isEmpty();
      fetchedBacklogCount = batch.getBacklogCount();
      if (batch.getHintsCount() > 0) {
        if (!batch.getHints(0).getNormalQueue().equals(key.name())) {
          normalQueue = TaskHints.getNormalQueue(key.namespaceId(), batch.getHints(0));
        }
        fetchedHints.addHints(source, batch.getHintsList(), context.getNowNanos());
        context.getLoop(key).schedule(FetchedHints.TIMEOUT, this::returnUnusedHints);
      }
    }
    if (batch.getHintsCount() == 0) {
      withdrawBacklogReport();
    }
    serveIdlePolls();
  }

  /**
   * The reported tasks can all have been obsolete. Their worker would then keep every poll on this
   * queue until one expires, so an empty response tells it that the backlog is gone.
   */
  private void withdrawBacklogReport() {
    Poll poll;
    synchronized (this) {
      if (hasBacklog || polls.getIdleCount() == 0 || reportedBacklogCount <= polls.getIdleCount()) {
        return;
      }
      reportedBacklogCount = 0;
      poll = polls.getFirstIdlePoll();
      polls.endPoll(poll);
    }
    poll.getResult().complete(StartedTasks.NONE);
  }

  private void returnUnusedHints() {
    Map<NodeId, List<TaskHint>> hintsBySource;
    synchronized (this) {
      hintsBySource = fetchedHints.takeExpiredHints(context.getNowNanos());
    }
    hintsBySource.forEach(
        (source, hints) -> {
          TaskOffer offer =
              TaskOffer.newBuilder().setQueue(queueId).addAllReturnedHints(hints).build();
          context.transport().send(source, MatchingMethods.OFFER_TASKS, offer);
        });
  }

  private void scheduleTimer(long dueNanos) {
    if (timerNanos.isEmpty() || dueNanos - timerNanos.getAsLong() < 0) {
      timerNanos = OptionalLong.of(dueNanos);
      Duration delay = Duration.ofNanos(Math.max(0, dueNanos - context.getNowNanos()));
      context.getLoop(key).schedule(delay, () -> runTimer(dueNanos));
    }
  }

  private void runTimer(long dueNanos) {
    List<Poll> expiredPolls;
    synchronized (this) {
      if (!timerNanos.equals(OptionalLong.of(dueNanos))) {
        return;
      }
      timerNanos = OptionalLong.empty();
      long nowNanos = context.getNowNanos();
      polls.releaseSlowClaims(nowNanos);
      expiredPolls =
          polls.endIdlePolls(poll -> poll.getExpiryNanos() - nowNanos < EXPIRY_GRANULARITY_NANOS);
      if (!expiredPolls.isEmpty()) {
        lastActivityNanos = nowNanos;
      }
      scheduleNextTimer(nowNanos);
    }
    expiredPolls.forEach(poll -> poll.getResult().complete(StartedTasks.NONE));
    serveIdlePolls();
  }

  private void scheduleNextTimer(long nowNanos) {
    long removalNanos = lastActivityNanos + RETENTION.toNanos();
    if (polls.hasClaims()) {
      scheduleTimer(nowNanos + PollSet.CLAIM_TIMEOUT.toNanos());
    } else if (!polls.isEmpty()) {
      scheduleTimer(nowNanos + polls.getNanosUntilExpiry(nowNanos).orElseThrow());
    } else if (removalNanos - nowNanos > 0) {
      scheduleTimer(removalNanos);
    } else {
      isRemoved = true;
      recentPollers.releaseMemory();
      removalListener.accept(this);
    }
  }
}
