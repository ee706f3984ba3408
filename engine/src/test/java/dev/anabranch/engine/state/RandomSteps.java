package dev.anabranch.engine.state;

import static dev.anabranch.engine.testing.Commands.cancelActivity;
import static dev.anabranch.engine.testing.Commands.cancelTimer;
import static dev.anabranch.engine.testing.Commands.cancelWorkflow;
import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.Commands.failRun;
import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.signalWorkflow;
import static dev.anabranch.engine.testing.Commands.startChild;
import static dev.anabranch.engine.testing.Commands.startTimer;
import static dev.anabranch.engine.testing.Commands.upsertMemo;
import static dev.anabranch.engine.testing.UpdateMessages.acceptUpdate;
import static dev.anabranch.engine.testing.UpdateMessages.completeUpdate;
import static dev.anabranch.engine.testing.UpdateMessages.rejectUpdate;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.activity.ActivityControlHandler;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.child.Suspensions;
import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.RetryPolicy;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UnpauseWorkflowExecutionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Performs random operations, valid and invalid, on a workflow, its child and a losing branch. */
final class RandomSteps {
  private final RandomGenerator random;
  private final TestBranch child = new TestBranch("leg");
  private final List<TaskToken> activityTokens = new ArrayList<>();
  private TestBranch branch = new TestBranch("shipment");
  private TestBranch loser = branch.fork();

  RandomSteps(long seed) {
    this.random = new SplittableRandom(seed);
  }

  TestBranch getBranch() {
    return branch;
  }

  void performStep() {
    try {
      switch (random.nextInt(10)) {
        case 0, 1 -> performClientCall();
        case 2, 3, 4 -> performWorkflowTaskCall();
        case 5, 6 -> performActivityCall();
        case 7 -> branch.advanceTime(random.nextLong(-2_000, 20_000));
        case 8 -> exchangeMessages();
        default -> performFailoverStep();
      }
    } catch (ApiException e) {
      assertThat(e.getCode())
          .isIn(
              Code.NOT_FOUND,
              Code.ALREADY_EXISTS,
              Code.INVALID_ARGUMENT,
              Code.RESOURCE_EXHAUSTED,
              Code.FAILED_PRECONDITION);
    }
  }

  private void performClientCall() {
    switch (Runs.isOpen(branch.getRun()) ? random.nextInt(16) : random.nextInt(4)) {
      case 0, 1 -> branch.start(this::customizeStart);
      case 2 -> branch.signalWithStart("signal-" + random.nextInt(50));
      case 3 -> branch.reset(random.nextLong(branch.getRun().getNextEventId() + 1));
      case 4 -> branch.requestCancel();
      case 5 -> branch.terminate();
      case 6, 7, 8, 9 -> branch.admitUpdate(pickId());
      case 10 -> togglePause();
      default -> branch.signal("signal-" + random.nextInt(50));
    }
  }

  private void togglePause() {
    branch.execute(
        decision -> {
          if (decision.getRun().hasPause()) {
            PauseHandler.unpauseRun(decision, UnpauseWorkflowExecutionRequest.getDefaultInstance());
          } else {
            PauseHandler.pauseRun(decision, PauseWorkflowExecutionRequest.getDefaultInstance());
          }
        });
  }

  private void customizeStart(StartWorkflowExecutionRequest.Builder request) {
    switch (random.nextInt(6)) {
      case 0 ->
          request
              .setRetryPolicy(RetryPolicy.getDefaultInstance())
              .setWorkflowRunTimeout(Times.toDuration(30_000));
      case 1 -> request.setCronSchedule("@every 5s");
      case 2 -> request.setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
      default -> {}
    }
  }

  private void performWorkflowTaskCall() {
    if (!branch.getRun().hasWorkflowTask()) {
      return;
    }
    if (!Runs.hasStartedTask(branch.getRun())) {
      branch.execute(decision -> WorkflowTaskHandler.startTask(decision, "worker", "", true));
    } else if (random.nextInt(8) == 0) {
      branch.failTask();
    } else {
      branch.completeTask(this::customizeCompletion);
    }
  }

  private void customizeCompletion(RespondWorkflowTaskCompletedRequest.Builder request) {
    for (PendingUpdate update : branch.getRun().getUpdatesList()) {
      String updateId = update.getUpdateId();
      if (update.getDelivered()) {
        request.addMessages(random.nextBoolean() ? acceptUpdate(updateId) : rejectUpdate(updateId));
      } else if (Updates.isAccepted(update)) {
        request.addMessages(completeUpdate(updateId));
      }
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      request.addCommands(createCommand());
    }
    if (random.nextBoolean()) {
      request.getStickyAttributesBuilder().getWorkerTaskQueueBuilder().setName("sticky");
    }
    request.setForceCreateNewWorkflowTask(random.nextInt(4) == 0);
  }

  private Command createCommand() {
    return switch (random.nextInt(20)) {
      case 0 -> completeRun("done");
      case 1 -> failRun("Lost");
      case 2 -> continueAsNew();
      case 3 -> cancelTimer(pickId());
      case 4 -> cancelActivity(pickScheduledEventId());
      case 5, 6 -> startChild("leg", ParentClosePolicy.forNumber(random.nextInt(4)));
      case 7 -> signalWorkflow("leg", pickId());
      case 8 -> cancelWorkflow("leg");
      case 9 -> upsertMemo(pickId(), pickId());
      case 10, 11, 12 -> startTimer(pickId(), random.nextLong(1, 20_000));
      default ->
          scheduleActivity(
              pickId(),
              command ->
                  command
                      .setHeartbeatTimeout(Times.toDuration(15_000))
                      .getRetryPolicyBuilder()
                      .setMaximumAttempts(2));
    };
  }

  private void performActivityCall() {
    long scheduledEventId = pickScheduledEventId();
    branch
        .decide(
            decision -> ActivityTaskHandler.startAttempt(decision, scheduledEventId, "worker", ""))
        .ifPresent(response -> activityTokens.add(TaskTokens.parseToken(response.getTaskToken())));
    if (activityTokens.isEmpty()) {
      return;
    }
    TaskToken token =
        activityTokens.get(Math.max(0, activityTokens.size() - 1 - random.nextInt(2)));
    switch (random.nextInt(6)) {
      case 0 -> branch.failActivity(token, "CarrierDown");
      case 1 -> branch.recordHeartbeat(token, "half");
      case 2 -> branch.execute(decision -> ActivityTaskHandler.releaseAttempt(decision, token));
      case 3 ->
          branch.execute(
              decision ->
                  ActivityControlHandler.resetActivities(
                      decision, ResetActivityRequest.newBuilder().setMatchAll(true).build()));
      default -> branch.completeActivity(token, "result");
    }
  }

  private void exchangeMessages() {
    branch.deliverMessagesTo(child);
    if (child.getRun().hasWorkflowTask()
        && !Suspensions.isSuspended(child.getState())
        && random.nextBoolean()) {
      child.completeTask(completeRun("arrived"));
    }
    child.deliverMessagesTo(branch);
  }

  /** Alternates between the two sides of a fork, and reconciles one with the other. */
  private void performFailoverStep() {
    switch (random.nextInt(3)) {
      case 0 -> loser = branch.fork();
      case 1 -> {
        TestBranch winner = loser.fork().fork();
        loser = branch;
        branch = winner;
      }
      default -> {
        branch.reinjectFrom(loser);
        branch.salvageFrom(loser);
        assertThat(branch.getInputIds()).containsAll(loser.getInputIds());
      }
    }
  }

  private long pickScheduledEventId() {
    List<PendingActivity> activities = branch.getRun().getActivitiesList();
    return activities.isEmpty()
        ? 1
        : activities.get(random.nextInt(activities.size())).getScheduledEventId();
  }

  private String pickId() {
    return "id-" + random.nextInt(12);
  }
}
