package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;

import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.ActivityTypeList;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.tools.client.ReportPages;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.grpc.MethodDescriptor;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.failure.v1.ApplicationFailureInfo;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the payment steps of one workflow a call at a time, in place of a worker. */
abstract class PaymentFixture extends ThreeSiteFixture {
  static final String ACTIVITY_TYPE = "charge";
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration MESSAGE_DELIVERY_TIME = Duration.ofSeconds(1);

  private int activityCount;

  PaymentFixture() {}

  PaymentFixture(ScenarioOptions options) {
    super(options);
  }

  PaymentFixture(ScenarioOptions options, int formatVersion) {
    super(options, formatVersion);
  }

  /** Sends a signal, and schedules a charge for each input in the workflow task that follows. */
  void scheduleCharges(SimulatedSite site, String... inputs) {
    sendSignal(site, "invoice");
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(pollWorkflowTask(site).getTaskToken());
    for (String input : inputs) {
      completion.addCommands(createCharge(++activityCount, TextPayloads.encodeText(input)));
    }
    site.getClient()
        .call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
  }

  static Command createCharge(int activityNumber, Payloads input) {
    Command.Builder command =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK);
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId(Integer.toString(activityNumber))
        .setActivityType(ActivityType.newBuilder().setName(ACTIVITY_TYPE))
        .setInput(input)
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setStartToCloseTimeout(Durations.fromMillis(ATTEMPT_TIMEOUT.toMillis()));
    return command.build();
  }

  static void completeWorkflowTask(SimulatedSite site, Command.Builder command) {
    site.getClient()
        .call(
            WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
            RespondWorkflowTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(pollWorkflowTask(site).getTaskToken())
                .addCommands(command)
                .build());
  }

  /** Signals {@code workflowId}, and completes its next task. Other tasks get no commands. */
  void issueCommand(SimulatedSite site, String workflowId, Command... commands) {
    site.getClient().signalWorkflow(workflowId, "command");
    boolean isIssued = false;
    while (!isIssued) {
      PollWorkflowTaskQueueResponse task = pollWorkflowTask(site);
      isIssued = task.getWorkflowExecution().getWorkflowId().equals(workflowId);
      site.getClient()
          .call(
              WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
              RespondWorkflowTaskCompletedRequest.newBuilder()
                  .setNamespace(Scenario.NAMESPACE)
                  .setTaskToken(task.getTaskToken())
                  .addAllCommands(isIssued ? List.of(commands) : List.of())
                  .build());
    }
    scenario.runFor(MESSAGE_DELIVERY_TIME);
  }

  void startChild(SimulatedSite site, String parentId, String childId, String childInput) {
    issueCommand(site, parentId, createChildStart(childId, childInput).build());
  }

  static Command.Builder createChildStart(String childId, String childInput) {
    Command.Builder command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION);
    command
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId(childId)
        .setWorkflowType(RequestFactory.WORKFLOW_TYPE)
        .setInput(TextPayloads.encodeText(childInput));
    return command;
  }

  void runChargeIn(SimulatedSite site, String workflowId, String input) {
    issueCommand(site, workflowId, createCharge(++activityCount, TextPayloads.encodeText(input)));
    completeCharge(site, startCharge(site));
  }

  /** Starts a child that runs one charge and completes. */
  void runChargingChild(
      SimulatedSite site, String parentId, String childId, String childInput, String chargeInput) {
    startChild(site, parentId, childId, childInput);
    runChargeIn(site, childId, chargeInput);
    completeWorkflow(site, childId);
  }

  void completeWorkflow(SimulatedSite site, String workflowId) {
    issueCommand(site, workflowId, createCompletion());
  }

  static Command createCompletion() {
    Command.Builder completion =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION);
    completion.getCompleteWorkflowExecutionCommandAttributesBuilder();
    return completion.build();
  }

  /** Forks the parent only, so that the runs of its children stay on their winning branches. */
  void rollBackParent(SimulatedSite newSite) {
    newSite.getClient().failOverByForce();
    sendSignal(newSite, "rival");
    scenario.healFaults();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(5));
  }

  void runCharge(SimulatedSite site, String input) {
    scheduleCharges(site, input);
    completeCharge(site, startCharge(site));
  }

  static PollActivityTaskQueueResponse startCharge(SimulatedSite site) {
    return site.getClient()
        .callOnce(
            WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
            PollActivityTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .setIdentity(site.getName() + "-worker")
                .build());
  }

  /** The result is the input, "@" and the site. */
  static void completeCharge(SimulatedSite site, PollActivityTaskQueueResponse task) {
    String result = TextPayloads.decodeText(task.getInput()) + "@" + site.getName();
    site.getClient()
        .call(
            WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(task.getTaskToken())
                .setResult(TextPayloads.encodeText(result))
                .build());
  }

  static void failCharge(SimulatedSite site, PollActivityTaskQueueResponse task) {
    site.getClient()
        .call(
            WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(),
            RespondActivityTaskFailedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(task.getTaskToken())
                .setFailure(
                    Failure.newBuilder()
                        .setMessage("declined")
                        .setApplicationFailureInfo(ApplicationFailureInfo.getDefaultInstance()))
                .build());
  }

  static List<String> getStepResults(SimulatedSite site) {
    return getEvents(site, EVENT_TYPE_ACTIVITY_TASK_COMPLETED).stream()
        .map(
            event ->
                TextPayloads.decodeText(
                    event.getActivityTaskCompletedEventAttributes().getResult()))
        .toList();
  }

  static List<StepOutcome> listStepOutcomes(SimulatedSite site) {
    return listRollbacks(site).stream()
        .flatMap(rollback -> rollback.getStepsList().stream())
        .map(RolledBackStep::getOutcome)
        .toList();
  }

  static ListRepeatedStepsResponse readReport(SimulatedSite site, String workflowId) {
    return ReportPages.readRepeatedSteps(
        ListRepeatedStepsRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(workflowId)
            .build(),
        request -> site.getClient().call(AdminServiceGrpc.getListRepeatedStepsMethod(), request));
  }

  static List<RepeatedStep> listRepeatedSteps(SimulatedSite site) {
    return site.getClient().listRepeatedSteps().getStepsList();
  }

  static <Q extends Message, R extends Message> CompletableFuture<R> sendCall(
      SimulatedSite site, MethodDescriptor<Q, R> method, Q request) {
    return site.getClient().getChannel().call(method, request, Duration.ofSeconds(30));
  }

  void markSteps(String activityType) {
    updateSettings(scenario, createSettings(activityType));
  }

  static SettingsUpdate createSettings(String activityType) {
    return SettingsUpdate.newBuilder()
        .setMultiSiteActivityTypes(ActivityTypeList.newBuilder().addNames(activityType))
        .build();
  }

  static void updateSettings(Scenario scenario, SettingsUpdate settings) {
    scenario
        .getSite("east")
        .getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(settings)
                .build());
    scenario.expectSettings(Scenario.NAMESPACE, settings);
  }
}
