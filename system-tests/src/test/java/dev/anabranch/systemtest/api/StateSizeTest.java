package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StateSizeTest {
  private static final int DETAILS_BYTES = 2_000_000;
  private static final Payloads DETAILS =
      Payloads.newBuilder()
          .addPayloads(Payload.newBuilder().setData(ByteString.copyFrom(new byte[DETAILS_BYTES])))
          .build();

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");

  @Test
  void stateAboveTheLimitGrowsOnlyAfterItHasShrunk() {
    int acceptedCount = StateSizeLimit.MAX_STATE_BYTES / DETAILS_BYTES + 1;
    List<Command> activities =
        IntStream.rangeClosed(0, acceptedCount)
            .mapToObj(index -> ManualWorker.createActivity("upload-" + index, 0))
            .toList();
    worker.scheduleActivities("shipment", activities);
    List<ByteString> tokens =
        activities.stream().map(_ -> worker.pollActivity().getTaskToken()).toList();
    tokens.subList(0, acceptedCount).forEach(this::recordHeartbeat);

    ApiException error = assertThrows(ApiException.class, () -> recordHeartbeat(tokens.getLast()));
    assertThat(error.getCode()).isEqualTo(Code.RESOURCE_EXHAUSTED);

    // Replacing details of the same size does not enlarge the state.
    recordHeartbeat(tokens.getFirst());
    worker.completeActivity(tokens.getFirst());
    recordHeartbeat(tokens.getLast());
    worker.getClient().terminateWorkflow("shipment");
  }

  private void recordHeartbeat(ByteString taskToken) {
    worker
        .getClient()
        .callOnce(
            WorkflowServiceGrpc.getRecordActivityTaskHeartbeatMethod(),
            RecordActivityTaskHeartbeatRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(taskToken)
                .setDetails(DETAILS)
                .build());
  }
}
