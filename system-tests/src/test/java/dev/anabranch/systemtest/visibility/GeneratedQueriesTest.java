package dev.anabranch.systemtest.visibility;

import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_INT;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD_LIST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.operatorservice.v1.AddSearchAttributesRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random queries return what a filter over the unfiltered list returns. */
final class GeneratedQueriesTest {
  private static final int WORKFLOW_COUNT = 1_200;
  private static final int QUERY_COUNT = 120;
  private static final int MAX_WEIGHT = 1_000;
  private static final List<String> ORDERS =
      List.of("StartTime DESC", "StartTime ASC", "CloseTime DESC", "CloseTime ASC");

  private final Random random = new Random(1);
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private final Payloads script =
      scenario.getScripts().registerScript(List.of(new Step.AwaitSignal("end")));

  private record Condition(String text, Predicate<WorkflowExecutionInfo> isMatch) {}

  @Test
  void listsAndCountsEqualAFullScanBeforeAndAfterARollback() {
    var attributes =
        AddSearchAttributesRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .putSearchAttributes("Weight", INDEXED_VALUE_TYPE_INT)
            .putSearchAttributes("Ports", INDEXED_VALUE_TYPE_KEYWORD_LIST);
    east.call(OperatorServiceGrpc.getAddSearchAttributesMethod(), attributes.build());
    scenario.runFor(Duration.ofSeconds(2));
    IntStream.range(0, WORKFLOW_COUNT).forEach(index -> startWorkflow(east, "shared-" + index));
    IntStream.range(0, WORKFLOW_COUNT / 6)
        .forEach(index -> east.terminateWorkflow("shared-" + index * 7 % WORKFLOW_COUNT));
    scenario.awaitReplication();
    scenario.getSite("east").holdReplication();
    IntStream.range(0, 100).forEach(index -> startWorkflow(east, "rival-" + index));
    checkQueries(east);

    west.failOverByForce();
    IntStream.range(30, 130).forEach(index -> startWorkflow(west, "rival-" + index));
    scenario.finish();

    assertThat(east.listRollbacks()).hasSize(70);
    checkQueries(east);
    checkQueries(west);
  }

  private void checkQueries(ScenarioClient client) {
    Map<String, List<WorkflowExecutionInfo>> runsByOrder =
        Maps.toMap(ORDERS, order -> listRuns(client, "ORDER BY " + order));
    for (int index = 0; index < QUERY_COUNT; index++) {
      String order = ORDERS.get(index % ORDERS.size());
      Condition condition = generateCondition(runsByOrder.get(order), 3);
      List<WorkflowExecutionInfo> expectedRuns =
          runsByOrder.get(order).stream().filter(condition.isMatch()).toList();
      String query = condition.text() + " ORDER BY " + order;
      assertThat(listRuns(client, query)).as(query).isEqualTo(expectedRuns);
      assertThat(countRuns(client, condition.text()).getCount())
          .as(query)
          .isEqualTo(expectedRuns.size());
      assertThat(countRuns(client, condition.text() + " GROUP BY ExecutionStatus").getGroupsList())
          .as(query)
          .map(CountWorkflowExecutionsResponse.AggregationGroup::getCount)
          .containsExactlyElementsOf(
              expectedRuns.stream()
                  .collect(
                      Collectors.groupingBy(
                          WorkflowExecutionInfo::getStatusValue,
                          TreeMap::new,
                          Collectors.counting()))
                  .values());
    }
  }

  private Condition generateCondition(List<WorkflowExecutionInfo> runs, int depth) {
    if (depth == 0 || random.nextInt(depth + 2) < 2) {
      return generateComparison(runs.get(random.nextInt(runs.size())));
    }
    Condition left = generateCondition(runs, depth - 1);
    Condition right = generateCondition(runs, depth - 1);
    return switch (random.nextInt(8)) {
      case 0 -> new Condition("NOT (" + left.text() + ")", left.isMatch().negate());
      case 1, 2 ->
          new Condition(
              "(" + left.text() + " OR " + right.text() + ")", left.isMatch().or(right.isMatch()));
      default ->
          new Condition(
              "(" + left.text() + " AND " + right.text() + ")",
              left.isMatch().and(right.isMatch()));
    };
  }

  /** Compares with the values of {@code sample}. */
  private Condition generateComparison(WorkflowExecutionInfo sample) {
    String workflowId = sample.getExecution().getWorkflowId();
    String idPrefix = workflowId.substring(0, 1 + random.nextInt(workflowId.length()));
    String port = "port" + random.nextInt(8);
    int weight = getWeight(sample);
    int maxWeight = weight + (1 << random.nextInt(10));
    return switch (random.nextInt(12)) {
      case 0, 1 ->
          new Condition(
              "WorkflowType = '" + sample.getType().getName() + "'",
              run -> run.getType().equals(sample.getType()));
      case 2 ->
          new Condition(
              "ExecutionStatus = " + sample.getStatusValue(),
              run -> run.getStatus() == sample.getStatus());
      case 3 -> new Condition("ExecutionStatus != 'Running'", WorkflowExecutionInfo::hasCloseTime);
      case 4 ->
          new Condition("Ports = '" + port + "'", run -> getJson(run, "Ports").contains(port));
      case 5 ->
          new Condition(
              "Ports IN ('port0', '" + port + "')",
              run -> Stream.of("port0", port).anyMatch(getJson(run, "Ports")::contains));
      case 6, 7 ->
          new Condition(
              "Weight BETWEEN " + weight + " AND " + maxWeight,
              run -> getWeight(run) >= weight && getWeight(run) <= maxWeight);
      case 8 ->
          new Condition(
              "WorkflowId STARTS_WITH '" + idPrefix + "'",
              run -> run.getExecution().getWorkflowId().startsWith(idPrefix));
      case 9 ->
          new Condition(
              "WorkflowId = '" + workflowId + "'",
              run -> run.getExecution().getWorkflowId().equals(workflowId));
      case 10 ->
          new Condition(
              "StartTime <= '" + Timestamps.toString(sample.getStartTime()) + "'",
              run -> Timestamps.compare(run.getStartTime(), sample.getStartTime()) <= 0);
      default -> new Condition("CloseTime IS NULL", run -> !run.hasCloseTime());
    };
  }

  private void startWorkflow(ScenarioClient client, String workflowId) {
    var request = scenario.getRequests().createStart(workflowId, script).toBuilder();
    request
        .getWorkflowTypeBuilder()
        .setName("type" + Integer.numberOfTrailingZeros(random.nextInt()));
    request
        .getSearchAttributesBuilder()
        .putIndexedFields(
            "Weight",
            SearchAttributeTypes.createPayload(INDEXED_VALUE_TYPE_INT, random.nextInt(MAX_WEIGHT)))
        .putIndexedFields(
            "Ports",
            SearchAttributeTypes.createPayload(
                INDEXED_VALUE_TYPE_KEYWORD_LIST,
                List.of("port" + random.nextInt(2), "port" + random.nextInt(8))));
    client.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request.build());
  }

  private static int getWeight(WorkflowExecutionInfo run) {
    return Integer.parseInt(getJson(run, "Weight"));
  }

  private static String getJson(WorkflowExecutionInfo run, String attribute) {
    return run.getSearchAttributes().getIndexedFieldsOrThrow(attribute).getData().toStringUtf8();
  }

  private List<WorkflowExecutionInfo> listRuns(ScenarioClient client, String query) {
    List<WorkflowExecutionInfo> runs = new ArrayList<>();
    var request =
        ListWorkflowExecutionsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setQuery(query);
    do {
      var page =
          client.call(
              WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
              request.setPageSize(1 << random.nextInt(11)).build());
      runs.addAll(page.getExecutionsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return runs;
  }

  private static CountWorkflowExecutionsResponse countRuns(ScenarioClient client, String query) {
    return client.call(
        WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(),
        CountWorkflowExecutionsRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setQuery(query)
            .build());
  }
}
