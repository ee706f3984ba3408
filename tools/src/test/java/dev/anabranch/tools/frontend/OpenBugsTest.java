package dev.anabranch.tools.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.ScenarioClient;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.grpc.MethodDescriptor;
import io.temporal.api.command.v1.Command;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right answer to a case of the README's known issues. */
class OpenBugsTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ManualWorker eastWorker = new ManualWorker(scenario, "east", "east-worker");
  private final ScenarioClient east = eastWorker.getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @Test
  @ExpectedToFail(value = "An activity ID names no branch", withExceptions = AssertionError.class)
  void resultByIdOfALosingBranchCompletesNoOtherActivity() {
    String runId = east.startWorkflow(WORKFLOW_ID);
    scenario.awaitReplication();
    scenario.getSite("east").holdReplication();
    startActivity(eastWorker, "order-A");
    west.failOverByForce();
    startActivity(new ManualWorker(scenario, "west", "west-worker"), "order-B");
    var result =
        RespondActivityTaskCompletedByIdRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(WORKFLOW_ID)
            .setRunId(runId)
            .setActivityId("1")
            .setResult(TextPayloads.encodeText("receipt for order-A"));

    assertThat(
            getCode(
                west,
                WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
                result.build()))
        .isNotEqualTo(Code.OK);
  }

  @Test
  @ExpectedToFail(
      value = "The site has no proof that its disks are current",
      withExceptions = AssertionError.class)
  void siteThatRestartsInIsolationServesItsSingleSiteNamespace() {
    east.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder()
            .setNamespace("local")
            .setActiveSite("east")
            .addSites("east")
            .build());
    scenario.runFor(Duration.ofSeconds(5));
    SimulatedSite site = scenario.getSite("east");
    site.isolate();
    site.killNodes();
    site.startNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(
            getCode(
                east,
                WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
                new RequestFactory("local").createList()))
        .isEqualTo(Code.OK);
  }

  private static void completeTask(ManualWorker worker, Command.Builder command) {
    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    worker.completeTask(worker.createCompletion(task).addCommands(command));
  }

  /** Completes the next workflow task with the activity "1", and starts that activity. */
  private static PollActivityTaskQueueResponse startActivity(ManualWorker worker, String input) {
    var command = ManualWorker.createActivity("1", 0).toBuilder();
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setInput(TextPayloads.encodeText(input));
    completeTask(worker, command);
    return worker.pollActivity();
  }

  private static <Q extends Message, R extends Message> Code getCode(
      ScenarioClient client, MethodDescriptor<Q, R> method, Q request) {
    try {
      client.callOnce(method, request);
      return Code.OK;
    } catch (ApiException error) {
      return error.getCode();
    }
  }
}
