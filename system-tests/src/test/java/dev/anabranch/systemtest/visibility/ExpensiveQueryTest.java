package dev.anabranch.systemtest.visibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A query that reads every run fails without a retry, and delays no other query. */
final class ExpensiveQueryTest {
  /** The long list on an attribute without an index makes a slice read only a few runs. */
  private static final String EXPENSIVE_QUERY =
      IntStream.range(0, 5_000)
          .mapToObj(index -> "'v" + index + "'")
          .collect(Collectors.joining(",", "RootWorkflowId IN ('shipment-0',", ")"));

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(1)
              .withPartitionCount(2));
  private final ScenarioClient client = scenario.getSite("east").getClient();

  @BeforeEach
  void startWorkflows() {
    IntStream.range(0, 1_500).forEach(index -> client.startWorkflow("shipment-" + index));
  }

  @Test
  void queryThatExceedsItsDeadlineIsNotRetryable() {
    long startNanos = scenario.getScheduler().getNowNanos();
    var page = scenario.getScheduler().awaitResult(startList(EXPENSIVE_QUERY));
    Duration duration = Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos);

    var call = startList(EXPENSIVE_QUERY, duration.multipliedBy(3).dividedBy(4));
    scenario.runFor(duration);

    assertThat(page.getExecutionsCount()).isOne();
    assertThat(ApiException.fromFailure(call.exceptionNow()).getCode())
        .isEqualTo(Code.FAILED_PRECONDITION);
    assertThat(ApiChannel.isRetryable(call.exceptionNow())).isFalse();
  }

  @Test
  void lookupEndsBeforeAllOfTheExpensiveQueriesThatPrecedeIt() {
    var expensiveCalls = Stream.generate(() -> startList(EXPENSIVE_QUERY)).limit(9).toList();
    scenario.runFor(Duration.ofMillis(1));

    var page = scenario.getScheduler().awaitResult(startList("WorkflowId = 'shipment-7'"));

    assertThat(page.getExecutionsCount()).isOne();
    assertThat(expensiveCalls).noneMatch(CompletableFuture::isDone);
    assertThat(expensiveCalls)
        .map(call -> scenario.getScheduler().awaitResult(call).getExecutionsCount())
        .containsOnly(1);
  }

  @Test
  void batchWithAMalformedQueryIsRefused() {
    for (String query : List.of("WorkflowId =", "GROUP BY ExecutionStatus")) {
      var request =
          StartBatchOperationRequest.newBuilder()
              .setNamespace(Scenario.NAMESPACE)
              .setJobId("recall")
              .setReason("test")
              .setVisibilityQuery(query);
      request.getSignalOperationBuilder().setSignal("recalled");

      assertThatThrownBy(
              () ->
                  client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build()))
          .hasMessageContaining("invalid query");
    }
  }

  private CompletableFuture<ListWorkflowExecutionsResponse> startList(String query) {
    return startList(query, ApiChannel.CALL_TIMEOUT);
  }

  private CompletableFuture<ListWorkflowExecutionsResponse> startList(
      String query, Duration timeout) {
    var request =
        ListWorkflowExecutionsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setQuery(query);
    return client
        .getChannel()
        .call(WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), request.build(), timeout);
  }
}
