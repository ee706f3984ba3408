package dev.anabranch.tools.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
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
  void tokenWithAnyOneBitChangedIsRefused() {
    for (int bitIndex = 0; bitIndex < token.size() * Byte.SIZE; bitIndex++) {
      byte[] bytes = token.toByteArray();
      bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      requireRefusal(() -> worker.completeActivity(ByteString.copyFrom(bytes)));
    }
    worker.completeActivity(token);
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
            .setTaskToken(queryToken);
    worker
        .getClient()
        .call(WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod(), request.build());
  }

  private static void requireRefusal(Runnable call) {
    assertThat(assertThrows(ApiException.class, call::run).getCode())
        .isIn(Code.INVALID_ARGUMENT, Code.NOT_FOUND);
  }
}
