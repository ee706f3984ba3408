package dev.anabranch.systemtest.limits;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The limits of docs/limits.md on operations that wait for a load. They need a stalled read, and
 * more calls than one node admits.
 */
final class WaitingOperationsTest extends MemoryFixture {
  private static final int NODE_COUNT = 4;

  private final List<ApiChannel> channels =
      east.getNodes().stream()
          .map(node -> node.getDirectAddress().openChannel(CallHeaders.JAVA_SDK))
          .toList();

  WaitingOperationsTest() {
    super(ONE_NODE.withNodesPerSite(NODE_COUNT).withPartitionCount(1));
  }

  @Test
  void limitsOperationsOfOneWorkflow() {
    east.getClient().startWorkflow("cached");

    exceedLimit(16_384, 1, () -> east.getClient().describeRun("cached", ""));
  }

  @Test
  void limitsOperationsOfOnePartitionAndServesAnotherNamespace() {
    scenario.createNamespace("other", "east", SettingsUpdate.getDefaultInstance());
    var other = scenario.createClient("east", "other");
    other.startWorkflow("cached");
    var signal = new RequestFactory("other").createSignal("cached", "go");

    exceedLimit(65_536, 8, () -> other.callOnce(getSignalWorkflowExecutionMethod(), signal));
  }

  /** Runs {@code check} while {@code limit} reads of unknown workflows wait. */
  private void exceedLimit(int limit, int workflowCount, Runnable check) {
    List<BackgroundTaskHold> holds =
        east.getNodes().stream()
            .flatMap(
                node ->
                    IntStream.range(0, workflowCount)
                        .mapToObj(_ -> node.getMachine().holdBackgroundTask("WorkflowCache")))
            .toList();
    List<CompletableFuture<ApiException>> calls =
        IntStream.rangeClosed(0, limit)
            .mapToObj(index -> sendRead(index % NODE_COUNT, index % workflowCount))
            .toList();
    scenario.waitUntil("a refusal", () -> calls.stream().anyMatch(CompletableFuture::isDone));
    scenario.runFor(Duration.ofMillis(100));

    assertThat(calls)
        .filteredOn(CompletableFuture::isDone)
        .map(CompletableFuture::join)
        .singleElement()
        .returns(Code.RESOURCE_EXHAUSTED, ApiException::getCode)
        .matches(refusal -> refusal.getMessage().contains(Integer.toString(limit)));
    check.run();
    holds.forEach(BackgroundTaskHold::cancelHold);
    assertThat(awaitResults(calls))
        .filteredOn(error -> error.getCode() == Code.NOT_FOUND)
        .hasSize(limit);
  }

  private CompletableFuture<ApiException> sendRead(int nodeIndex, int workflowIndex) {
    var describe =
        requests.createDescribe(RequestFactory.createExecution("unknown-" + workflowIndex, ""));
    return channels
        .get(nodeIndex)
        .call(getDescribeWorkflowExecutionMethod(), describe, Duration.ofMinutes(1))
        .handle((_, failure) -> ApiException.fromFailure(failure));
  }
}
