package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.enums.v1.QueryResultType;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ForgedTokenTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private ByteString token;

  @BeforeEach
  void startActivity() {
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("step", 0)));
    token = worker.pollActivity().getTaskToken();
  }

  @Test
  void mutatedTokenIsRefusedAndChangesNothing() {
    var description = worker.getClient().describeRun("shipment", "");
    byte[] original = token.toByteArray();
    Random random = new Random(1);

    for (int round = 0; round < 500; round++) {
      byte[] bytes =
          Arrays.copyOf(
              original, original.length - random.nextInt(2) * random.nextInt(original.length));
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 + random.nextInt(255));
      ByteString forgedToken = ByteString.copyFrom(bytes);

      requireRefusal(() -> worker.completeActivity(forgedToken));
      var task = PollWorkflowTaskQueueResponse.newBuilder().setTaskToken(forgedToken).build();
      requireRefusal(() -> worker.completeTask(worker.createCompletion(task)));
      requireRefusal(() -> completeQuery(forgedToken));
    }

    assertThat(worker.getClient().describeRun("shipment", "")).isEqualTo(description);
    worker.completeActivity(token);
  }

  @Test
  void activityTokenWithAnyOneBitChangedIsRefused() {
    requireExactToken(token, worker::completeActivity);
  }

  @Test
  void workflowTaskTokenWithAnyOneBitChangedIsRefused() {
    worker.completeActivity(token);
    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);

    requireExactToken(
        task.getTaskToken(),
        taskToken -> worker.completeTask(worker.createCompletion(task).setTaskToken(taskToken)));
  }

  @Test
  void queryTokenWithAnyOneBitChangedIsRefused() {
    var answer =
        worker
            .getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getQueryWorkflowMethod(),
                scenario.getRequests().createQuery("shipment"),
                Duration.ofMinutes(1));
    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);

    requireExactToken(task.getTaskToken(), this::completeQuery);

    scenario.waitUntil("the answer to the query", answer::isDone);
    assertThat(answer).isCompleted();
  }

  @Test
  void tokenWithoutChecksumFromTheFirstReleaseIsAccepted() {
    worker.completeActivity(TaskTokens.parseToken(token).toByteString());

    assertThat(worker.getClient().describeRun("shipment", "").getPendingActivitiesList()).isEmpty();
  }

  @Test
  void tokenIsRefusedUnderAnotherNamespace() {
    scenario.createNamespace("billing", "east", SettingsUpdate.getDefaultInstance());
    var request =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace("billing")
            .setTaskToken(token);

    assertThatThrownBy(
            () ->
                worker
                    .getClient()
                    .call(
                        WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
                        request.build()))
        .hasMessageContaining("does not belong to namespace billing");
  }

  private void completeQuery(ByteString queryToken) {
    var request =
        RespondQueryTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setCompletedType(QueryResultType.QUERY_RESULT_TYPE_ANSWERED)
            .setTaskToken(queryToken);
    worker
        .getClient()
        .call(WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod(), request.build());
  }

  /** Requires that {@code completion} refuses each one-bit change, and accepts {@code original}. */
  private void requireExactToken(ByteString original, Consumer<ByteString> completion) {
    var description = worker.getClient().describeRun("shipment", "");
    for (int bitIndex = 0; bitIndex < original.size() * Byte.SIZE; bitIndex++) {
      byte[] bytes = original.toByteArray();
      bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      requireRefusal(() -> completion.accept(ByteString.copyFrom(bytes)));
    }
    assertThat(worker.getClient().describeRun("shipment", "")).isEqualTo(description);
    completion.accept(original);
  }

  private static void requireRefusal(Runnable call) {
    assertThat(assertThrows(ApiException.class, call::run).getCode())
        .isIn(Code.INVALID_ARGUMENT, Code.NOT_FOUND);
  }
}
