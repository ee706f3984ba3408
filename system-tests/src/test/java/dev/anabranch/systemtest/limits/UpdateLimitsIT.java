package dev.anabranch.systemtest.limits;

import static dev.anabranch.simulator.client.RequestFactory.createExecution;
import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import io.grpc.Status;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.protocol.v1.Message;
import io.temporal.api.update.v1.Acceptance;
import io.temporal.api.update.v1.Meta;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.update.v1.Response;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The limits of docs/limits.md that a run reaches through its completed updates. */
final class UpdateLimitsIT extends RunFixture {
  private static final int CLIENT_COUNT = 10;

  @Test
  void limitsUpdateCount() {
    runUpdates(2_000, NO_INPUT, index -> index % 2 == 0 ? grpc : http);

    for (Transport transport : Transport.values()) {
      var update = REQUESTS.createUpdate(workflowId, "a");
      assertRefusal(
          callUntilAdmitted(getClient(transport), getUpdateWorkflowExecutionMethod(), update),
          FAILED_PRECONDITION,
          2_000);
    }
    assertThat(readHistory(grpc))
        .filteredOn(HistoryEvent::hasWorkflowExecutionUpdateCompletedEventAttributes)
        .hasSize(2_000);
  }

  /** A reset reapplies the updates of its run and of all later runs, and the state holds them. */
  @Test
  void limitsEventsAndStateOfAReset() {
    List<String> runIds = new ArrayList<>();
    for (int updateCount : List.of(1, 1, 1, 15, 15)) {
      runIds.add(getRunId());
      assertOk(completeTask(0, _ -> createMarker()));
      for (int index = 0; index < updateCount; index++) {
        runUpdates(1, createPayloads(2 * MIB - 1_024), _ -> grpc);
      }
      assertOk(sendSignal(grpc, NO_INPUT));
      assertOk(completeTask(1, _ -> createContinuation()));
    }

    assertRefusal(resetRun(Transport.HTTP, runIds.get(0)), INVALID_ARGUMENT, 64 * MIB);
    assertRefusal(resetRun(Transport.GRPC, runIds.get(1)), RESOURCE_EXHAUSTED, 60 * MIB);
    assertRefusal(resetRun(Transport.HTTP, runIds.get(2)), RESOURCE_EXHAUSTED, 60 * MIB);
    assertOk(resetRun(Transport.GRPC, runIds.get(3)));

    assertThat(describeRun().getHistorySizeBytes()).isBetween(59L * MIB, 60L * MIB);
    assertTerminatedByNextTask(50 * MIB);
  }

  private Status resetRun(Transport transport, String runId) {
    var reset = REQUESTS.createReset(createExecution(workflowId, runId), 4);
    return callUntilAdmitted(getClient(transport), getResetWorkflowExecutionMethod(), reset);
  }

  /** Completes {@code updateCount} updates, of which {@link #CLIENT_COUNT} are in progress. */
  private void runUpdates(
      int updateCount, Payloads arguments, IntFunction<ApiClient> clientSelector) {
    try (ExecutorService worker = Executors.newVirtualThreadPerTaskExecutor()) {
      var completion = CompletableFuture.runAsync(() -> completeUpdates(updateCount), worker);
      AtomicInteger nextIndex = new AtomicInteger();
      Runnable client =
          () -> {
            for (int index = nextIndex.getAndIncrement();
                index < updateCount;
                index = nextIndex.getAndIncrement()) {
              awaitUpdate(clientSelector.apply(index), arguments);
            }
          };
      var clients =
          Stream.generate(() -> CompletableFuture.runAsync(client, worker))
              .limit(CLIENT_COUNT)
              .toList();
      completion.join();
      clients.forEach(CompletableFuture::join);
    }
  }

  /** As an SDK does, it repeats a call that ends without the outcome. */
  private void awaitUpdate(ApiClient client, Payloads arguments) {
    var update = REQUESTS.createUpdate(workflowId, "a").toBuilder();
    update.getRequestBuilder().getInputBuilder().setArgs(arguments);
    // The counter of REQUESTS is not thread-safe.
    update.getRequestBuilder().getMetaBuilder().setUpdateId(createId());
    AtomicBoolean hasOutcome = new AtomicBoolean();
    while (!hasOutcome.get()) {
      assertOk(
          repeatUntilAdmitted(
              () ->
                  ApiClient.toStatus(
                      client
                          .sendCall(getUpdateWorkflowExecutionMethod(), update.build())
                          .thenAccept(response -> hasOutcome.set(response.hasOutcome())))));
    }
  }

  private void completeUpdates(int updateCount) {
    for (int completedCount = 0; completedCount < updateCount; ) {
      var task = grpc.callMethod(getPollWorkflowTaskQueueMethod(), createPoll());
      var completion =
          RespondWorkflowTaskCompletedRequest.newBuilder()
              .setNamespace(NAMESPACE)
              .setTaskToken(task.getTaskToken());
      for (Message request : task.getMessagesList()) {
        String updateId = request.getProtocolInstanceId();
        var acceptance = Acceptance.newBuilder().setAcceptedRequestMessageId(request.getId());
        var response =
            Response.newBuilder()
                .setMeta(Meta.newBuilder().setUpdateId(updateId))
                .setOutcome(Outcome.newBuilder().setSuccess(NO_INPUT));
        completion
            .addMessagesBuilder()
            .setId(updateId + "/accept")
            .setProtocolInstanceId(updateId)
            .setBody(Any.pack(acceptance.build()));
        completion
            .addMessagesBuilder()
            .setId(updateId + "/complete")
            .setProtocolInstanceId(updateId)
            .setBody(Any.pack(response.build()));
      }
      grpc.callMethod(getRespondWorkflowTaskCompletedMethod(), completion.build());
      completedCount += task.getMessagesCount();
    }
  }

  private static Command createContinuation() {
    var command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION);
    command.getContinueAsNewWorkflowExecutionCommandAttributesBuilder();
    return command.build();
  }
}
