package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.api.Test;

/** Clients choose the number of divisions, each of which has its own counts of runs. */
final class ManyDivisionsScenarioTest extends MemoryFixture {
  private static final int DIVISION_COUNT = 1_100;

  ManyDivisionsScenarioTest() {
    super(ONE_NODE.withPartitionCount(1));
  }

  @Test
  void countsStayExactAcrossGenerationsOfRows() {
    for (int index = 0; index < 2 * DIVISION_COUNT; index++) {
      var start = createStart("workflow-" + index, 1);
      start
          .getSearchAttributesBuilder()
          .putIndexedFields(
              SearchAttributeTypes.DIVISION,
              SearchAttributeTypes.createPayload(
                  IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD,
                  "division-" + index % DIVISION_COUNT));
      startWorkflow(start);
      startWorkflow(createStart("undivided-" + index, 1));
    }

    var request =
        CountWorkflowExecutionsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    assertThat(
            east.getClient()
                .call(WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(), request)
                .getCount())
        .isEqualTo(2 * DIVISION_COUNT);
  }
}
