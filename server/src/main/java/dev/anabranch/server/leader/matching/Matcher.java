package dev.anabranch.server.leader.matching;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.protobuf.BoolValue;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.matching.AnnounceTasksResponse;
import dev.anabranch.protocol.matching.AssignTasksResponse;
import dev.anabranch.protocol.matching.ListQueuesRequest;
import dev.anabranch.protocol.matching.ListQueuesResponse;
import dev.anabranch.protocol.matching.PollerShutdown;
import dev.anabranch.protocol.matching.QueueDescription;
import dev.anabranch.protocol.matching.QueueId;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskAnnouncement;
import dev.anabranch.protocol.matching.TaskBatch;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.matching.TaskKind;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.NamespaceShares;
import dev.anabranch.server.namespace.Subscription;
import dev.anabranch.server.namespace.TaskQueueLimits;
import dev.anabranch.server.namespace.WorkerPresence;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's part in task matching: its polls, and its role as a rendezvous node. Thread-safe. */
public final class Matcher {
  /** For polls, and again for their queues. It holds over 250,000 with short names. */
  private static final long MAX_MEMORY_BYTES = 512 << 20;

  /** The objects of a poll and of its call. */
  private static final int POLL_OVERHEAD_BYTES = 1_200;

  private final MatchingContext context;
  private final LeaderClient leaderClient;
  private final Rendezvous rendezvous;
  private final BacklogWaits backlogWaits;
  private final RateLimitNotices rateLimitNotices;
  private final QueueStatistics statistics;
  private final NamespaceShares pollMemory;
  private final NamespaceShares queueMemory;
  private final Map<QueueKey, PollQueue> queues = new ConcurrentHashMap<>();
  private final List<Consumer<QueueKey>> firstPollListeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger pollCount = new AtomicInteger();
  private final AtomicInteger offeredTaskCount = new AtomicInteger();

  public Matcher(
      NodeRuntime runtime,
      Topology topology,
      Transport transport,
      GroupRouter router,
      NamespaceAuthority authority,
      NamespaceDirectory directory) {
    RendezvousSelector selector =
        new RendezvousSelector(topology, transport, runtime.getClock(), directory);
    context =
        new MatchingContext(
            runtime,
            topology,
            transport,
            authority,
            directory,
            router,
            selector,
            new OverdueQueues(runtime.getClock()),
            new BacklogPacer(runtime.getClock(), runtime.getDataLoops().size()));
    backlogWaits = new BacklogWaits(runtime.getClock(), context::isSaturated);
    leaderClient = new LeaderClient(context, backlogWaits);
    long memoryBytes = Math.min(runtime.getHeapBytes() / 8, MAX_MEMORY_BYTES);
    pollMemory =
        new NamespaceShares("bytes of this namespace's open polls on this node", memoryBytes);
    queueMemory =
        new NamespaceShares(
            "bytes of this namespace's polled task queues on this node", memoryBytes);
    rendezvous = new Rendezvous(context);
    rateLimitNotices = new RateLimitNotices(context);
    statistics =
        new QueueStatistics(runtime.getClock(), context.backlogPacer(), runtime.getHeapBytes() / 8);
    transport.register(MatchingMethods.ASSIGN_TASKS, this::assignTasks);
    transport.register(MatchingMethods.ANNOUNCE_TASKS, this::receiveAnnouncement);
    transport.register(MatchingMethods.DESCRIBE_QUEUE, (source, queue) -> describeLocally(queue));
    transport.register(
        WorkerPresence.HAS_POLLS,
        (_, namespaceId) -> completedFuture(BoolValue.of(hasPolls(namespaceId.getValue()))));
    transport.register(MatchingMethods.LIST_QUEUES, (_, request) -> listLocally(request));
    transport.subscribe(MatchingMethods.REPORT_SHUTDOWN, (_, shutdown) -> removeLocally(shutdown));
    transport.subscribe(
        MatchingMethods.REPORT_FIRST_POLL,
        (_, queue) -> handleFirstPoll(QueueKey.fromProto(queue)));
    runtime.getMeterRegistry().gauge("anabranch.matching.polls", pollCount);
    runtime.getMeterRegistry().gauge("anabranch.matching.backlog", offeredTaskCount);
  }

  /**
   * Holds a poll on this node until a task is started for it or it expires. Its call retains {@code
   * headerBytes}.
   */
  public Poll addPoll(PollRequest request, int headerBytes) {
    NamespaceShares.Account account = pollMemory.getAccount(request.queue().namespaceId());
    account.requireCapacity();
    PollQueue queue;
    Poll poll;
    do {
      queue = queues.computeIfAbsent(request.queue(), this::createQueue);
      poll = queue.addPoll(request);
    } while (poll == null);
    rateLimitNotices.recordPoll(request);
    int byteCount = POLL_OVERHEAD_BYTES + headerBytes + request.estimateTextBytes();
    account.addAmount(byteCount);
    long nowMillis = context.runtime().getClock().getWallClockMillis();
    if (queue.getRecentPollers().recordPoll(request, nowMillis)
        && request.normalQueueName().equals(request.queue().name())) {
      context.sendToSite(MatchingMethods.REPORT_FIRST_POLL, queue.getQueueId());
    }
    pollCount.incrementAndGet();
    Futures.handleSuccess(
        poll.getResult(),
        task -> {
          pollCount.decrementAndGet();
          account.addAmount(-byteCount);
          if (StartedTasks.isWorkflowOrActivityTask(task)) {
            statistics.recordDispatch(request.queue(), StartedTasks.getPriority(task));
          }
        });
    return poll;
  }

  /** Claims an idle poll of this node for a task that is about to be created, if that is fair. */
  public @Nullable PollClaim reservePoll(QueueKey key) {
    PollQueue queue = queues.get(key);
    PollClaim claim = queue == null || hasLimit(key) ? null : queue.reservePoll();
    if (claim != null) {
      claim.setStartListener(priority -> statistics.recordAddition(key, priority));
    }
    return claim;
  }

  /** Returns whether a configured limit forbids starting a task of the queue without a hint. */
  public boolean hasLimit(QueueKey key) {
    return key.isActivityQueue() && TaskQueueLimits.hasLimit(context.getSettings(key));
  }

  /** Returns the normal queue that the polls of {@code stickyQueue} have named, or "". */
  public String getNormalQueueName(QueueKey stickyQueue) {
    PollQueue queue = queues.get(stickyQueue);
    return queue == null ? "" : queue.getRecentPollers().getNormalQueueName();
  }

  /** Removes a worker from the pollers of all versions of a queue, at all nodes of the site. */
  public void removePoller(QueueKey key, String identity) {
    context.sendToSite(
        MatchingMethods.REPORT_SHUTDOWN,
        PollerShutdown.newBuilder().setQueue(key.toProto()).setIdentity(identity).build());
  }

  /** Returns the first normal queues of each node, without versions. Needs every partition. */
  public CompletableFuture<List<ListQueuesResponse>> listQueues(ListQueuesRequest request) {
    return new SiteQuery<>(context, MatchingMethods.LIST_QUEUES, request)
        .callAllLeaders(node -> node.hasCountedPartitions() ? node.getCountedPartitions() : null);
  }

  /** {@code listener} gets each queue with waiting tasks whose first poll has reached the site. */
  Subscription addFirstPollListener(Consumer<QueueKey> listener) {
    firstPollListeners.add(listener);
    return () -> firstPollListeners.remove(listener);
  }

  public OverdueQueues getOverdueQueues() {
    return context.overdueQueues();
  }

  /** Returns how long the tasks of a workflow that this node starts are expected to wait. */
  public double getExpectedWaitMillis(QueueKey key) {
    return queues.containsKey(key)
        ? backlogWaits.getWaitMillisForLocalPolls(key)
        : backlogWaits.getWaitMillis(key);
  }

  public BacklogPacer getBacklogPacer() {
    return context.backlogPacer();
  }

  public BacklogWaits getBacklogWaits() {
    return backlogWaits;
  }

  /** Offers one task that has no backlog row. The caller repeats the offer while the task waits. */
  public void offerTask(QueueKey key, TaskHint hint) {
    context.selector().offerTasks(key, List.of(hint), 0);
  }

  /** Returns false while too many earlier claims wait for the leader of {@code workflow}. */
  public boolean canClaimPolls(WorkflowKey workflow) {
    return leaderClient.canClaimPolls(workflow);
  }

  public OpenClaims getOpenClaims() {
    return leaderClient.getOpenClaims();
  }

  /** Gives the claim's tasks of {@code kinds} back, because no worker will receive them. */
  public void releaseTasks(WorkflowKey workflow, String claimId, List<TaskKind> kinds) {
    leaderClient.releaseTasks(workflow, claimId, kinds);
  }

  /** Returns a call of {@link #releaseTasks} that does not retain the payloads of {@code task}. */
  public Runnable prepareRelease(String namespaceId, StartedTask task) {
    StartedTask reference = task.toBuilder().clearResponse().build();
    return () -> leaderClient.releaseTask(namespaceId, reference);
  }

  public CacheEvictions getEvictions() {
    return leaderClient.getEvictions();
  }

  /** Returns an ID, unique in the deployment, under which tasks can be started. */
  public String createClaimId() {
    return getOpenClaims().createClaimId();
  }

  /** Ends the idle polls of one worker on one queue, without a task. */
  public void endPolls(QueueKey key, String identity) {
    PollQueue queue = queues.get(key);
    if (queue != null) {
      queue.endPolls(request -> request.identity().equals(identity));
    }
  }

  /** Ends every idle poll without a task, so that its worker polls again. */
  public void endAllPolls() {
    queues.values().forEach(queue -> queue.endPolls(request -> true));
  }

  /**
   * Returns what each live node that answers knows of the queue. If {@code needsBacklog}, it fails
   * with {@code UNAVAILABLE} unless they have counted every partition.
   */
  public CompletableFuture<List<QueueDescription>> describeQueue(
      QueueKey key, boolean needsBacklog) {
    SiteQuery<QueueId, QueueDescription> query =
        new SiteQuery<>(context, MatchingMethods.DESCRIBE_QUEUE, key.toProto());
    return needsBacklog
        ? query.callAllLeaders(
            node -> node.hasCountedPartitions() ? node.getCountedPartitions() : null)
        : query.callLiveNodes();
  }

  public NodeId getRendezvousNode(QueueKey key) {
    return context.selector().getPrimaryNode(key);
  }

  /** Returns the number of tasks that this node's partition leaders have on offer. */
  AtomicInteger getOfferedTaskCount() {
    return offeredTaskCount;
  }

  QueueStatistics getStatistics() {
    return statistics;
  }

  MatchingContext getContext() {
    return context;
  }

  private PollQueue createQueue(QueueKey key) {
    NamespaceShares.Account account = queueMemory.getAccount(key.namespaceId());
    account.requireCapacity();
    return new PollQueue(context, leaderClient, key, account, queue -> queues.remove(key, queue));
  }

  private CompletableFuture<AssignTasksResponse> assignTasks(NodeId source, TaskBatch batch) {
    PollQueue queue = queues.get(QueueKey.fromProto(batch.getQueue()));
    return CompletableFuture.completedFuture(
        queue == null
            ? AssignTasksResponse.getDefaultInstance()
            : queue.assignTasks(source, batch));
  }

  private CompletableFuture<AnnounceTasksResponse> receiveAnnouncement(
      NodeId source, TaskAnnouncement announcement) {
    QueueKey key = QueueKey.fromProto(announcement.getQueue());
    if (announcement.getOverdueMillis() > 0) {
      context.overdueQueues().markOverdue(key, Duration.ofMillis(announcement.getOverdueMillis()));
    }
    PollQueue queue = queues.get(key);
    boolean hasRecentPoller = queue != null && queue.receiveAnnouncement(source);
    return CompletableFuture.completedFuture(
        AnnounceTasksResponse.newBuilder().setHasRecentPoller(hasRecentPoller).build());
  }

  private CompletableFuture<QueueDescription> describeLocally(QueueId queueId) {
    QueueDescription.Builder description = QueueDescription.newBuilder();
    QueueKey key = QueueKey.fromProto(queueId);
    TaskRouting routing = context.directory().getTaskRouting(key.namespaceId());
    description.setCountedPartitions(
        statistics.readCounts(() -> statistics.describeQueue(key, routing, description)));
    PollQueue queue = queues.get(key);
    if (queue != null) {
      long nowMillis = context.runtime().getClock().getWallClockMillis();
      description.addAllPollers(
          queue.getRecentPollers().listPollersSince(nowMillis - PollQueue.RETENTION.toMillis()));
    }
    return rendezvous.describeBacklog(queueId, description);
  }

  private CompletableFuture<ListQueuesResponse> listLocally(ListQueuesRequest request) {
    ListQueuesResponse.Builder response = ListQueuesResponse.newBuilder();
    response.setCountedPartitions(
        statistics.readCounts(() -> response.addAllQueues(listQueuePage(request))));
    return completedFuture(response.build());
  }

  private List<QueueId> listQueuePage(ListQueuesRequest request) {
    Stream<QueueKey> polledQueues =
        queues.keySet().stream()
            .filter(key -> key.namespaceId().equals(request.getNamespaceId()))
            .filter(key -> key.name().equals(getNormalQueueName(key)));
    return Stream.concat(polledQueues.map(QueueKey::removeVersion), statistics.streamNormalQueues())
        .filter(key -> key.namespaceId().equals(request.getNamespaceId()))
        .filter(key -> key.name().compareTo(request.getStartName()) >= 0)
        .distinct()
        .sorted(QueueKey.NAME_ORDER)
        .limit(request.getMaxCount())
        .map(QueueKey::toProto)
        .toList();
  }

  private void removeLocally(PollerShutdown shutdown) {
    QueueKey key = QueueKey.fromProto(shutdown.getQueue());
    TaskRouting routing = context.directory().getTaskRouting(key.namespaceId());
    for (String versionId :
        Iterables.concat(
            List.of(VersionIds.UNVERSIONED),
            VersionRouter.getQueueRouting(routing, key.getType(), key.name())
                .getVersionIdsList())) {
      PollQueue queue = queues.get(key.withVersion(versionId));
      if (queue != null) {
        queue.getRecentPollers().removePoller(shutdown.getIdentity());
      }
    }
  }

  private boolean hasPolls(String namespaceId) {
    return queues.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey().namespaceId().equals(namespaceId) && entry.getValue().hasPolls());
  }

  private void handleFirstPoll(QueueKey key) {
    if (statistics.canHaveRows(key)) {
      firstPollListeners.forEach(listener -> listener.accept(key));
    }
  }
}
