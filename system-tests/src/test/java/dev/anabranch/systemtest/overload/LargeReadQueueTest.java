package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More calls wait for the memory of large reads than a slow disk serves within their timeout. */
final class LargeReadQueueTest extends MemoryFixture {
  private static final int CALL_COUNT = 200;

  private int completedCount;

  LargeReadQueueTest() {
    // One large read runs at a time.
    super(ONE_NODE.withPartition(PartitionOptions.DEFAULTS.withHeapBytes(4 << 20)));
  }

  @Test
  void retriesOfResetsDelayNoLaterReset() {
    east.startWorker();
    Payloads script = scenario.getScripts().registerScript(List.of(new Step.AwaitSignal("go")));
    List<WorkflowExecution> executions =
        IntStream.rangeClosed(0, CALL_COUNT)
            .mapToObj(index -> startWorkflow(createStart("w" + index, 50_000).setInput(script)))
            .toList();
    scenario.runFor(Duration.ofSeconds(5));

    verifyRecovery(
        WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
        executions.stream().map(execution -> requests.createReset(execution, 4)).toList());
  }

  @Test
  void retriesOfReadsOfALargeEarlierRunDelayNoLaterRead() {
    verifyRecoveryOfDescriptions(/* memoBytes= */ 1, /* detailBytes= */ 200_000);
  }

  @Test
  void readsWithLargeResponsesCompleteAtTheRateOfTheDisk() {
    verifyRecoveryOfDescriptions(/* memoBytes= */ 200_000, /* detailBytes= */ 1);
  }

  private void verifyRecoveryOfDescriptions(int memoBytes, int detailBytes) {
    StartWorkflowExecutionRequest.Builder start = createStart("large", memoBytes);
    WorkflowExecution earlier = startWorkflow(start);
    east.getClient()
        .call(
            WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
            TerminateWorkflowExecutionRequest.newBuilder()
                .setNamespace(start.getNamespace())
                .setWorkflowExecution(earlier)
                .setDetails(TextPayloads.encodeText("x".repeat(detailBytes)))
                .build());
    startWorkflow(createStart("large", 1));
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(start.getNamespace())
            .setExecution(earlier)
            .build();

    verifyRecovery(
        WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
        Collections.nCopies(CALL_COUNT + 1, request));
  }

  /** Sends all but the first of {@code calls} at once, and the first when they have succeeded. */
  private <Q extends Message> void verifyRecovery(
      MethodDescriptor<Q, ? extends Message> method, List<Q> calls) {
    east.getNodes().getFirst().getMachine().getDisk().setReadLatency(Duration.ofMillis(60));

    calls.stream().skip(1).forEach(request -> sendUntilAccepted(method, request));
    scenario.tryWaitUntil(Duration.ofMinutes(2), () -> completedCount == CALL_COUNT);
    assertThat(completedCount).isEqualTo(CALL_COUNT);

    CompletableFuture<?> laterCall = sendCall(method, calls.getFirst());
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(laterCall).isCompleted();
  }

  private <Q extends Message> void sendUntilAccepted(
      MethodDescriptor<Q, ? extends Message> method, Q request) {
    Futures.handleOutcome(
        sendCall(method, request),
        (_, failure) -> {
          if (failure == null) {
            completedCount++;
          } else if (ApiChannel.isRetryable(failure)) {
            sendUntilAccepted(method, request);
          }
        });
  }
}
