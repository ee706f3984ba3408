package dev.anabranch.server.api.admin;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListTaskQueuesResponse;
import dev.anabranch.protocol.admin.TaskQueueSummary;
import dev.anabranch.protocol.admin.UpdateTaskQueueRequest;
import dev.anabranch.protocol.matching.ListQueuesRequest;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.namespace.TaskQueueSettings;
import dev.anabranch.protocol.namespace.UpdateTaskQueueCommand;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.QueueDescriber;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.PollRequest;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.namespace.TaskQueueEditor;
import dev.anabranch.server.namespace.TaskQueueLimits;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The calls that configure and list task queues. */
record TaskQueueCalls(NamespaceOperations operations, Matcher matcher, NodeClock clock) {
  private static final int PAGE_SIZE = 100;

  void registerCalls(ApiDispatcher api) {
    api.register(
        WorkflowServiceGrpc.getUpdateTaskQueueConfigMethod(),
        (request, context) ->
            updateQueue(
                    UpdateTaskQueueRequest.newBuilder()
                        .setNamespace(request.getNamespace())
                        .setUpdate(request)
                        .build(),
                    context)
                .thenApply(
                    settings ->
                        UpdateTaskQueueConfigResponse.newBuilder()
                            .setConfig(settings.getConfig())
                            .build()));
    api.register(AdminServiceGrpc.getUpdateTaskQueueMethod(), this::updateQueue);
    api.register(
        AdminServiceGrpc.getListTaskQueuesMethod(),
        (request, _) ->
            operations
                .resolveStoredNamespace(request.getNamespace())
                .thenCompose(namespace -> listQueues(namespace, request.getStartName())));
  }

  private CompletableFuture<TaskQueueSettings> updateQueue(
      UpdateTaskQueueRequest request, CallContext context) {
    UpdateTaskQueueConfigRequest update = request.getUpdate().toBuilder().clearNamespace().build();
    var command =
        UpdateTaskQueueCommand.newBuilder()
            .setUpdate(update)
            .setKeyConcurrency(request.getKeyConcurrency());
    // A trial on empty settings keeps an oversized request off the connection of lease renewals.
    TaskQueueEditor.editSettings(NamespaceSettings.getDefaultInstance(), command.build(), 0);
    return operations
        .resolveNamespace(request.getNamespace())
        .thenCompose(
            namespace ->
                operations.changeNamespace(
                    namespace.getId(),
                    DirectoryCommand.newBuilder()
                        .setUpdateTaskQueue(command.setNamespaceId(namespace.getId())),
                    context))
        .thenApply(
            namespace ->
                TaskQueueLimits.getSettings(
                    namespace.getSettings(),
                    update.getTaskQueue(),
                    TaskQueueEditor.isActivityQueue(update)));
  }

  private CompletableFuture<ListTaskQueuesResponse> listQueues(
      NamespaceRecord namespace, String startName) {
    WorkflowLimits.DEFAULTS.checkIdLength("start_name", startName);
    var request =
        ListQueuesRequest.newBuilder()
            .setNamespaceId(namespace.getId())
            .setStartName(startName)
            .setMaxCount(PAGE_SIZE + 1);
    return matcher
        .listQueues(request.build())
        .thenCompose(
            responses -> {
              List<QueueKey> queues =
                  Stream.concat(
                          responses.stream()
                              .flatMap(response -> response.getQueuesList().stream())
                              .map(QueueKey::fromProto),
                          streamConfiguredQueues(namespace))
                      .filter(queue -> queue.name().compareTo(startName) >= 0)
                      .distinct()
                      .sorted(QueueKey.NAME_ORDER)
                      .toList();
              return describePage(namespace.getSettings(), queues);
            });
  }

  private static Stream<QueueKey> streamConfiguredQueues(NamespaceRecord namespace) {
    NamespaceSettings settings = namespace.getSettings();
    return Stream.concat(
        settings.getActivityQueuesMap().keySet().stream()
            .map(name -> QueueKey.forActivities(namespace.getId(), name)),
        settings.getWorkflowQueuesMap().keySet().stream()
            .map(name -> QueueKey.forWorkflowTasks(namespace.getId(), name)));
  }

  /** Both types of one name are on the same page. */
  private CompletableFuture<ListTaskQueuesResponse> describePage(
      NamespaceSettings settings, List<QueueKey> queues) {
    String nextName = queues.size() > PAGE_SIZE ? queues.get(PAGE_SIZE).name() : "";
    return Futures.collectAll(
            queues.stream()
                .takeWhile(queue -> !queue.name().equals(nextName))
                .map(queue -> summarizeQueue(settings, queue))
                .toList())
        .thenApply(
            summaries ->
                ListTaskQueuesResponse.newBuilder()
                    .addAllQueues(summaries)
                    .setNextStartName(nextName)
                    .build());
  }

  private CompletableFuture<TaskQueueSummary> summarizeQueue(
      NamespaceSettings settings, QueueKey queue) {
    long minPollMillis = clock.getWallClockMillis() - PollRequest.MAX_POLL_INTERVAL.toMillis();
    return new QueueDescriber(matcher, clock)
        .describeAllVersions(queue, settings.getTaskRouting())
        .thenApply(
            report -> {
              long pollerCount =
                  report.pollers().stream()
                      .filter(
                          poller ->
                              Timestamps.toMillis(poller.getLastAccessTime()) >= minPollMillis)
                      .count();
              return TaskQueueSummary.newBuilder()
                  .setName(queue.name())
                  .setType(queue.getType())
                  .setStats(report.stats())
                  .setPollerCount((int) pollerCount)
                  .setSettings(
                      TaskQueueLimits.getSettings(settings, queue.name(), queue.isActivityQueue()))
                  .build();
            });
  }
}
