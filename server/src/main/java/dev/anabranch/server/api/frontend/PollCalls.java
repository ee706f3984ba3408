package dev.anabranch.server.api.frontend;

import static io.temporal.api.enums.v1.TaskQueueKind.TASK_QUEUE_KIND_STICKY;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskKind;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.Poll;
import dev.anabranch.server.leader.matching.PollRequest;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.temporal.api.common.v1.WorkerVersionCapabilities;
import io.temporal.api.deployment.v1.WorkerDeploymentOptions;
import io.temporal.api.taskqueue.v1.PollerScalingDecision;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.taskqueue.v1.TaskQueueMetadata;
import io.temporal.api.taskqueue.v1.TaskQueuePartitionMetadata;
import io.temporal.api.worker.v1.WorkerHeartbeat;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueRequest;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueResponse;
import io.temporal.api.workflowservice.v1.ListTaskQueuePartitionsRequest;
import io.temporal.api.workflowservice.v1.ListTaskQueuePartitionsResponse;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.ShutdownWorkerRequest;
import io.temporal.api.workflowservice.v1.ShutdownWorkerResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;

/**
 * Task polls and the other calls that address a task queue. A site that is not active holds polls
 * like any other, so its workers get tasks as soon as it activates.
 */
final class PollCalls {
  private static final Duration MAX_POLL_TIME = Duration.ofSeconds(60);

  private final NamespaceDirectory directory;
  private final String localSite;
  private final Matcher matcher;
  private final WorkerRegistry workers;
  private final NodeClock clock;
  private volatile boolean isRefusingPolls;

  PollCalls(
      NamespaceDirectory directory,
      String localSite,
      Matcher matcher,
      WorkerRegistry workers,
      NodeClock clock) {
    this.directory = directory;
    this.localSite = localSite;
    this.matcher = matcher;
    this.workers = workers;
    this.clock = clock;
  }

  void registerHandlers(ApiDispatcher dispatcher, PollRegistrar registrar) {
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
        (request, context) -> pollWorkflowTask(request, context, registrar));
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
        (request, context) -> pollActivity(request, context, registrar));
    dispatcher.register(WorkflowServiceGrpc.getShutdownWorkerMethod(), this::shutDownWorker);
    dispatcher.register(WorkflowServiceGrpc.getDescribeTaskQueueMethod(), this::describeQueue);
    dispatcher.register(
        WorkflowServiceGrpc.getListTaskQueuePartitionsMethod(), this::listQueuePartitions);
  }

  void refuseNewPolls() {
    isRefusingPolls = true;
  }

  private CompletableFuture<ByteString> pollWorkflowTask(
      PollWorkflowTaskQueueRequest request, CallContext context, PollRegistrar registrar) {
    String versionId =
        getVersionId(request.getDeploymentOptions(), request.getWorkerVersionCapabilities());
    WorkflowLimits.DEFAULTS.checkIdLength("WorkerInstanceKey", request.getWorkerInstanceKey());
    QueueKey queue = resolveQueue(request.getNamespace(), request.getTaskQueue(), false);
    WorkflowLimits.DEFAULTS.checkIdLength("NormalName", request.getTaskQueue().getNormalName());
    boolean isSticky = request.getTaskQueue().getKind() == TASK_QUEUE_KIND_STICKY;
    PollRequest poll =
        new PollRequest(
            isSticky ? queue : queue.withVersion(versionId),
            isSticky ? request.getTaskQueue().getNormalName() : queue.name(),
            versionId,
            request.getIdentity(),
            getCacheKey(request, context),
            OptionalDouble.empty(),
            context.limitWaitTime(MAX_POLL_TIME));
    return registerPoll(request.getNamespace(), poll, context, registrar);
  }

  private CompletableFuture<ByteString> pollActivity(
      PollActivityTaskQueueRequest request, CallContext context, PollRegistrar registrar) {
    String versionId =
        getVersionId(request.getDeploymentOptions(), request.getWorkerVersionCapabilities());
    PollRequest poll =
        new PollRequest(
            resolveQueue(request.getNamespace(), request.getTaskQueue(), true)
                .withVersion(versionId),
            request.getTaskQueue().getName(),
            versionId,
            request.getIdentity(),
            "",
            parseRateLimit(request.getTaskQueueMetadata()),
            context.limitWaitTime(MAX_POLL_TIME));
    return registerPoll(request.getNamespace(), poll, context, registrar);
  }

  /**
   * A poll that has waited for the registration of its version ends empty, and its worker polls
   * again.
   */
  private CompletableFuture<ByteString> registerPoll(
      String namespace, PollRequest request, CallContext context, PollRegistrar registrar) {
    if (request.queue().versionId().isEmpty()) {
      return awaitTask(request, context);
    }
    CompletableFuture<NamespaceRecord> registration =
        registrar.registerQueue(directory.getByName(namespace), request.queue(), context);
    return registration.isDone()
        ? registration.thenCompose(_ -> awaitTask(request, context))
        : registration.thenApply(_ -> StartedTasks.NONE.getResponse());
  }

  private CompletableFuture<ByteString> awaitTask(PollRequest request, CallContext context) {
    WorkflowLimits.DEFAULTS.checkIdLength("Identity", request.identity());
    if (isRefusingPolls) {
      throw new ApiException(Code.UNAVAILABLE, "This node is shutting down.");
    }
    if (context.isCancelled() || request.timeout().isZero()) {
      return completedFuture(StartedTasks.NONE.getResponse());
    }
    context.markLongPoll();
    if (!context.hasResponseBacklog()) {
      return holdPoll(request, context);
    }
    // The poll ends empty once the worker has read its earlier tasks, and the worker polls again.
    return context.runWithResponseMemory(0, () -> completedFuture(StartedTasks.NONE.getResponse()));
  }

  private CompletableFuture<ByteString> holdPoll(PollRequest request, CallContext context) {
    Poll poll = matcher.addPoll(request, context.getHeaders().getByteCount());
    context.addCancellationListener(poll::cancelPoll);
    return poll.getResult()
        .thenApply(
            task -> {
              poll.discardResult();
              if (task.getKind() == TaskKind.TASK_KIND_ACTIVITY
                  || task.getKind() == TaskKind.TASK_KIND_WORKFLOW) {
                context.setDiscardHandler(
                    matcher.prepareRelease(request.queue().namespaceId(), task));
              }
              return addPollerScalingDecision(request.queue(), poll, task);
            });
  }

  /**
   * Workers with poller autoscaling follow the scaling decision. Others stop taking new workflows
   * while the backlog count of their sticky queue exceeds their poller count.
   */
  private static ByteString addPollerScalingDecision(QueueKey queue, Poll poll, StartedTask task) {
    if (task.getResponse().isEmpty()) {
      return task.getResponse();
    }
    int change = poll.suggestPollerChange();
    int backlogCount = queue.isActivityQueue() ? 0 : poll.reportBacklogCount();
    if (change == 0 && backlogCount == 0) {
      return task.getResponse();
    }
    var decision = PollerScalingDecision.newBuilder().setPollRequestDeltaSuggestion(change);
    Message fields =
        queue.isActivityQueue()
            ? PollActivityTaskQueueResponse.newBuilder().setPollerScalingDecision(decision).build()
            : PollWorkflowTaskQueueResponse.newBuilder()
                .setPollerScalingDecision(decision)
                .setBacklogCountHint(backlogCount)
                .build();
    // Concatenated protobuf messages parse as their merge.
    return task.getResponse().concat(fields.toByteString());
  }

  private CompletableFuture<ShutdownWorkerResponse> shutDownWorker(
      ShutdownWorkerRequest request, CallContext context) {
    String namespaceId = directory.getByName(request.getNamespace()).getId();
    QueueKey stickyQueue = QueueKey.forWorkflowTasks(namespaceId, request.getStickyTaskQueue());
    matcher.endPolls(stickyQueue, request.getIdentity());
    removePoller(stickyQueue, request);
    List<WorkerHeartbeat> heartbeats =
        request.hasWorkerHeartbeat() ? List.of(request.getWorkerHeartbeat()) : List.of();
    return workers
        .recordHeartbeats(request.getNamespace(), heartbeats)
        .thenApply(stored -> ShutdownWorkerResponse.getDefaultInstance());
  }

  /** Older SDKs name only the sticky queue, and no types. */
  private void removePoller(QueueKey stickyQueue, ShutdownWorkerRequest request) {
    WorkflowLimits.DEFAULTS.checkIdLength("TaskQueue", request.getTaskQueue());
    WorkflowLimits.DEFAULTS.checkIdLength("Identity", request.getIdentity());
    String name =
        request.getTaskQueue().isEmpty()
            ? matcher.getNormalQueueName(stickyQueue)
            : request.getTaskQueue();
    for (boolean isActivityQueue : List.of(false, true)) {
      QueueKey queue = new QueueKey(stickyQueue.namespaceId(), name, isActivityQueue);
      if (request.getTaskQueueTypesCount() == 0
          || request.getTaskQueueTypesList().contains(queue.getType())) {
        matcher.removePoller(queue, request.getIdentity());
      }
    }
  }

  private CompletableFuture<DescribeTaskQueueResponse> describeQueue(
      DescribeTaskQueueRequest request, CallContext context) {
    QueueKey queue = resolveQueue(request.getNamespace(), request.getTaskQueue(), false);
    NamespaceSettings settings = directory.getByName(request.getNamespace()).getSettings();
    return new QueueDescriber(matcher, clock).describeQueue(queue, settings, request);
  }

  private CompletableFuture<ListTaskQueuePartitionsResponse> listQueuePartitions(
      ListTaskQueuePartitionsRequest request, CallContext context) {
    QueueKey queue = resolveQueue(request.getNamespace(), request.getTaskQueue(), false);
    QueueKey activityQueue = QueueKey.forActivities(queue.namespaceId(), queue.name());
    return completedFuture(
        ListTaskQueuePartitionsResponse.newBuilder()
            .addWorkflowTaskQueuePartitions(describePartition(queue))
            .addActivityTaskQueuePartitions(describePartition(activityQueue))
            .build());
  }

  private TaskQueuePartitionMetadata describePartition(QueueKey queue) {
    return TaskQueuePartitionMetadata.newBuilder()
        .setKey(queue.name())
        .setOwnerHostName(matcher.getRendezvousNode(queue).toString())
        .build();
  }

  private QueueKey resolveQueue(String namespace, TaskQueue taskQueue, boolean isActivityQueue) {
    String namespaceId = directory.getStoredNamespace(namespace, localSite).getId();
    if (taskQueue.getName().isEmpty()) {
      throw Errors.createInvalidArgument("TaskQueue is not set on request.");
    }
    WorkflowLimits.DEFAULTS.checkIdLength("TaskQueue", taskQueue.getName());
    return new QueueKey(namespaceId, taskQueue.getName(), isActivityQueue);
  }

  /**
   * The Java and Go SDKs replace a cached run when they get its full history. Others may not. Older
   * SDKs send no instance key, and users can give several workers one identity.
   */
  private static String getCacheKey(PollWorkflowTaskQueueRequest request, CallContext context) {
    return switch (context.getHeaders().clientName()) {
      case "temporal-java", "temporal-go", "" -> "";
      default ->
          request.getWorkerInstanceKey().isEmpty()
              ? context.getClientAddress() + "/" + request.getIdentity()
              : request.getWorkerInstanceKey();
    };
  }

  private static OptionalDouble parseRateLimit(TaskQueueMetadata metadata) {
    if (!metadata.hasMaxTasksPerSecond()) {
      return OptionalDouble.empty();
    }
    double rate = metadata.getMaxTasksPerSecond().getValue();
    if (Double.isNaN(rate) || rate < 0) {
      throw Errors.createInvalidArgument("max_tasks_per_second must not be negative: %s", rate);
    }
    // The Go SDK declares its default of 100,000 on every poll, and means no limit by it.
    return rate >= PollRequest.UNLIMITED_TASKS_PER_SECOND
        ? OptionalDouble.empty()
        : OptionalDouble.of(rate);
  }

  private static String getVersionId(
      WorkerDeploymentOptions deployment, WorkerVersionCapabilities capabilities) {
    String versionId = VersionIds.fromOptions(deployment);
    if (versionId.isEmpty() && capabilities.getUseVersioning()) {
      throw new ApiException(
          Code.UNIMPLEMENTED,
          "Anabranch does not implement the deprecated build ID versioning; set the worker's deployment options instead");
    }
    return versionId;
  }
}
