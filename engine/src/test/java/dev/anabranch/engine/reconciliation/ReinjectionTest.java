package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.Commands.failRun;
import static dev.anabranch.engine.testing.Commands.recordMarker;
import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.startTimer;
import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static dev.anabranch.engine.testing.UpdateMessages.acceptUpdate;
import static dev.anabranch.engine.testing.UpdateMessages.rejectUpdate;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.run.CancelHandler;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReinjectionTest {
  private final TestBranch loser = TestBranch.createStarted();

  @Test
  void deliversABufferedSignalOnceAndReplacesTheOpenTask() {
    loser.startTask();
    TestBranch winner = loser.fork();
    loser.signal("retried");
    loser.signal("stranded");
    winner.signal("retried");

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_DELIVERED);
    winner.signal("stranded");
    assertThat(winner.getSignalNames()).containsExactly("retried", "stranded");
    assertThat(winner.getEvent(4).getWorkflowTaskFailedEventAttributes().getCause())
        .isEqualTo(WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND);
  }

  @Test
  void keepsTheOriginOfACopyThatIsStrandedAgain() {
    TestBranch second = loser.fork();
    TestBranch third = second.fork();
    loser.signal("scan");
    second.reinjectFrom(loser);
    third.reinjectFrom(second);

    assertThat(third.reinjectFrom(loser)).isEmpty();
    assertThat(third.getInputs().getFirst().getReceipt())
        .isEqualTo(loser.getInputs().getFirst().getReceipt());
  }

  @Test
  void ignoresTheSignalLimit() {
    TestBranch winner = loser.fork();
    winner.setLimits(new WorkflowLimits(100, 100, 100, 0, 100, 10_000));
    loser.signal("scan");

    assertFailsWith(Code.INVALID_ARGUMENT, () -> winner.signal("other"));
    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_DELIVERED);
  }

  @Test
  void reopensARunWhoseLastTaskOnlyClosedIt() {
    TestBranch winner = loser.fork();
    loser.signal("scan");
    winner.completeTask(completeRun("done"));

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_DELIVERED);
    assertThat(winner.getEventTypes(4))
        .containsExactly(
            "WorkflowTaskFailed", "WorkflowExecutionSignaled", "WorkflowTaskScheduled");
  }

  @Test
  void recordsALateSignalIfReopeningCouldRepeatALocalActivity() {
    TestBranch winner = loser.fork();
    loser.signal("scan");
    winner.completeTask(recordMarker("LocalActivity"), completeRun("done"));

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_LATE);
    assertThat(winner.reinjectFrom(loser)).isEmpty();
  }

  @Test
  void revivesATerminatedRunOnlyOnCommand() {
    TestBranch winner = loser.fork();
    loser.signal("scan");
    winner.terminate();

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_LATE);
    winner.execute(
        decision ->
            ReinjectionHandler.deliverLateSignal(
                decision, winner.getInputs().getLast(), winner.getHistory()));
    assertThat(winner.getSignalNames()).containsExactly("scan");
    assertThat(winner.getTasks()).hasSize(1);
  }

  @Test
  void retryOfALateSignalDeliversItOnceARunIsOpen() {
    TestBranch winner = loser.fork();
    loser.signal("scan");
    winner.terminate();
    winner.reinjectFrom(loser);
    winner.signal("scan");
    winner.start(_ -> {});

    winner.signal("scan");
    winner.signal("scan");

    assertThat(winner.getSignalNames()).containsExactly("scan");
  }

  @Test
  void retryOfALateSignalWithStartIsDecidedAgain() {
    TestBranch winner = loser.fork();
    loser.signal("scan");
    winner.terminate();
    winner.reinjectFrom(loser);

    assertThat(winner.signalWithStart("scan").started()).isTrue();
    assertThat(winner.getSignalNames()).containsExactly("scan");
  }

  @Test
  void deliveryOfALateSignalWithoutARunNamesTheRemedy() {
    TestBranch winner = loser.fork();
    loser.signal("scan");
    winner.execute(decision -> DeletionHandler.deleteRun(decision, ""));
    winner.reinjectFrom(loser);

    assertThat(
            assertFailsWith(
                Code.FAILED_PRECONDITION,
                () ->
                    winner.execute(
                        decision ->
                            ReinjectionHandler.deliverLateSignal(
                                decision, winner.getInputs().getLast(), List.of()))))
        .hasMessageContaining("Start a workflow with that ID");
  }

  @Test
  void startsARunForASignalWithStart() {
    TestBranch winner = loser.fork();
    loser.signalWithStart("scan");
    winner.terminate();

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_DELIVERED);
    assertThat(winner.getSignalNames()).containsExactly("scan");
  }

  @Test
  void carriesCancelAndTerminateToTheSameChainOnly() {
    TestBranch sameChain = loser.fork();
    TestBranch otherChain = loser.fork();
    loser.requestCancel();
    loser.terminate();
    sameChain.completeTask(continueAsNew());
    otherChain.completeTask(completeRun("done"));
    otherChain.start(_ -> {});

    assertThat(sameChain.reinjectFrom(loser))
        .containsExactly(INPUT_DISPOSITION_DELIVERED, INPUT_DISPOSITION_DELIVERED);
    assertThat(sameChain.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(otherChain.reinjectFrom(loser))
        .containsExactly(INPUT_DISPOSITION_REFUSED, INPUT_DISPOSITION_REFUSED);
  }

  @Test
  void cancelOfARunWhoseCloseRollsBackIsCarriedOver() {
    TestBranch winner = loser.fork();
    loser.completeTask(completeRun("done"));
    loser.requestCancel();

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_DELIVERED);
    assertThat(winner.getRun().getCancelRequested()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reopenedRunGetsTheCancelThatFoundItClosed(boolean isCancelStranded) {
    TestBranch winner = loser.fork();
    winner.completeTask(completeRun("done"));
    (isCancelStranded ? loser : winner).requestCancel();
    loser.signal("scan");

    winner.reinjectFrom(loser);

    assertThat(winner.getEventTypes(5))
        .containsExactlyInAnyOrder(
            "WorkflowExecutionCancelRequested",
            "WorkflowExecutionSignaled",
            "WorkflowTaskScheduled");
    assertThat(winner.getInputs())
        .filteredOn(input -> input.getReceipt().getInputId().startsWith("cancel/"))
        .last()
        .matches(input -> input.getReceipt().getDisposition() == INPUT_DISPOSITION_DELIVERED);
  }

  @Test
  void retriedStartGetsTheCancelAndTerminationOfItsFirstAttempt() {
    TestBranch first = new TestBranch("shipment");
    TestBranch retried = first.fork();
    first.start(request -> request.setRequestId("start"));
    first.requestCancel();
    first.terminate();
    retried.start(request -> request.setRequestId("start"));

    assertThat(retried.reinjectFrom(first))
        .containsExactly(INPUT_DISPOSITION_DELIVERED, INPUT_DISPOSITION_DELIVERED);
  }

  @Test
  void carriesAnAcceptedUpdateOverOnceAndHoldsTheCloseForIt() {
    TestBranch winner = loser.fork();
    loser.admitUpdate("u");
    loser.completeTask(request -> request.addMessages(acceptUpdate("u")));
    winner.startTask();
    winner.reinjectFrom(loser);

    assertThat(winner.completeTask(completeRun("done")).rejection()).hasMessage("UnhandledCommand");
    winner.completeTask(request -> request.addMessages(acceptUpdate("u")));
    assertThat(winner.getInputIds()).isEqualTo(loser.getInputIds());
  }

  @Test
  void updateEntersTheHistoryBeforeTheSignalThatFollowedIt() {
    TestBranch winner = loser.fork();
    loser.admitUpdate("u");
    loser.completeTask(request -> request.addMessages(acceptUpdate("u")));
    loser.signal("check out");

    winner.reinjectFrom(loser);
    winner.completeTask(request -> request.addMessages(acceptUpdate("u")));
    winner.reinjectFrom(loser);

    assertThat(winner.getEventTypes(1))
        .filteredOn(type -> type.contains("Update") || type.contains("Signaled"))
        .last()
        .isEqualTo("WorkflowExecutionSignaled");
  }

  @Test
  void updateEntersTheHistoryBeforeTheSignalThatReopensItsRun() {
    TestBranch winner = loser.fork();
    loser.admitUpdate("u");
    loser.completeTask(request -> request.addMessages(acceptUpdate("u")));
    loser.signal("check out");
    winner.completeTask(completeRun("done"));

    winner.reinjectFrom(loser);
    winner.completeTask(request -> request.addMessages(acceptUpdate("u")));
    winner.reinjectFrom(loser);

    assertThat(winner.getEventTypes(1))
        .containsSubsequence("WorkflowExecutionUpdateAccepted", "WorkflowExecutionSignaled");
  }

  @Test
  void onlyAValidCompletionThatLeavesNoOpenRunBuffersTheHeldInputs() {
    TestBranch winner = reinjectUpdate();
    Command invalidTimer = startTimer("", 1_000);

    assertThat(closesChain(winner, completeRun("done"))).isTrue();
    assertThat(closesChain(winner, continueAsNew())).isFalse();
    assertThat(closesChain(winner, invalidTimer, completeRun("done"))).isFalse();
    assertThat(closesChain(winner)).isFalse();
  }

  @Test
  void oversizedTaskOfAReopenedRunDropsUpdatesInsteadOfTheRun() {
    TestBranch winner = loser.fork();
    for (String updateId : List.of("first", "second")) {
      loser.admitUpdate(updateId);
      loser.completeTask(request -> request.addMessages(acceptUpdate(updateId)));
    }
    loser.signal("check out");
    winner.completeTask(completeRun("done"));
    winner.reinjectFrom(loser);
    winner.startTask();
    var failure =
        RespondWorkflowTaskFailedRequest.newBuilder()
            .setCause(WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_GRPC_MESSAGE_TOO_LARGE)
            .build();

    winner.execute(
        decision -> WorkflowTaskHandler.handleFailure(decision, winner.getTaskToken(), failure));

    assertThat(winner.startTask().response().getMessagesList()).hasSize(1);
    assertThat(getLastUpdateDisposition(winner)).isEqualTo(INPUT_DISPOSITION_REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyASignalWithStartEndsTheStartDelay(boolean hasStart) {
    TestBranch delayed = new TestBranch("shipment");
    delayed.start(request -> request.getWorkflowStartDelayBuilder().setSeconds(3_600));
    TestBranch winner = delayed.fork();
    if (hasStart) {
      delayed.signalWithStart("ship now");
    } else {
      delayed.signal("note");
    }

    winner.reinjectFrom(delayed);

    assertThat(winner.getTasks()).hasSameSizeAs(delayed.getTasks()).hasSize(hasStart ? 1 : 0);
  }

  @Test
  void updateAfterASignalEndsTheStartDelay() {
    TestBranch delayed = new TestBranch("shipment");
    delayed.start(request -> request.getWorkflowStartDelayBuilder().setSeconds(3_600));
    TestBranch winner = delayed.fork();
    delayed.signal("note");
    delayed.admitUpdate("u");
    delayed.completeTask(request -> request.addMessages(acceptUpdate("u")));

    winner.reinjectFrom(delayed);

    assertThat(winner.startTask().response().getMessagesList()).hasSize(1);
  }

  @Test
  void signalsOfSeveralLostRunsDoNotTerminateTheRun() {
    WorkflowLimits limits = new WorkflowLimits(100, 100, 100, 100, 30, 100_000);
    loser.setLimits(limits);
    TestBranch winner = loser.fork();
    winner.setLimits(limits);
    for (int index = 0; index < 40; index++) {
      loser.signal("scan-" + index);
      loser.completeTask(continueAsNew());
    }

    winner.reinjectFrom(loser);
    winner.completeTask(scheduleActivity("file"));

    assertThat(Runs.isOpen(winner.getRun())).isTrue();

    IntStream.range(0, 30).forEach(index -> winner.signal("own-" + index));
    winner.completeTask();
    assertThat(winner.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void chainKnowsAnUpdateThatItTookFromItsLostStart() {
    TestBranch first = new TestBranch("shipment");
    TestBranch retried = first.fork();
    first.start(request -> request.setRequestId("start"));
    first.admitUpdate("u");
    first.completeTask(request -> request.addMessages(acceptUpdate("u")));
    retried.start(request -> request.setRequestId("start"));
    retried.reinjectFrom(first);
    retried.completeTask(request -> request.addMessages(acceptUpdate("u")));

    retried.signal("continue");
    retried.completeTask(continueAsNew());

    assertThat(retried.getInputIds())
        .containsAnyElementsOf(Updates.listInputIds(retried.getRun(), "u"));
  }

  @Test
  void heldInputsGoToTheRetryOfAFailedRun() {
    TestBranch winner = new TestBranch("shipment");
    winner.start(request -> request.getRetryPolicyBuilder().setMaximumAttempts(2));

    assertThat(closesChain(winner, failRun("Declined"))).isFalse();
  }

  @Test
  void inputSparesATaskThatStartedAfterItsVersion() {
    TestBranch winner = loser.fork();
    loser.signal("stranded");
    winner.startTask();
    TestBranch afterFailback = winner.fork();

    afterFailback.reinjectFrom(loser);

    assertThat(afterFailback.getEventTypes(1)).doesNotContain("WorkflowTaskFailed");
  }

  @Test
  void cancelThatNamedTheBaseRunOfAResetSparesTheNewRun() {
    loser.completeTask();
    loser.terminate();
    TestBranch winner = loser.fork();
    var request =
        RequestCancelWorkflowExecutionRequest.newBuilder()
            .setWorkflowExecution(Runs.toExecution("shipment", loser.getRun().getRunId()))
            .build();
    loser.execute(
        decision -> CancelHandler.requestCancel(decision, request, /* isDuplicate= */ false));
    winner.reset(4);

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_REFUSED);
  }

  @Test
  void carriesAReinjectedUpdateAcrossAReset() {
    TestBranch winner = reinjectUpdate();
    winner.reset(4);

    assertThat(winner.startTask().response().getMessagesList()).hasSize(1);
    assertThat(getLastUpdateDisposition(winner)).isEqualTo(INPUT_DISPOSITION_DELIVERED);
  }

  @Test
  void recordsAReinjectedUpdateAsRefusedIfNoRunAcceptsIt() {
    TestBranch rejecting = reinjectUpdate();
    TestBranch terminated = rejecting.fork();
    rejecting.completeTask(request -> request.addMessages(rejectUpdate("u")));
    terminated.terminate();

    assertThat(getLastUpdateDisposition(rejecting)).isEqualTo(INPUT_DISPOSITION_REFUSED);
    assertThat(getLastUpdateDisposition(terminated)).isEqualTo(INPUT_DISPOSITION_REFUSED);
  }

  /** Returns a winning branch on which an update of the loser awaits the worker. */
  private TestBranch reinjectUpdate() {
    loser.completeTask();
    TestBranch winner = loser.fork();
    loser.admitUpdate("u");
    loser.completeTask(request -> request.addMessages(acceptUpdate("u")));
    winner.reinjectFrom(loser);
    return winner;
  }

  private static boolean closesChain(TestBranch branch, Command... commands) {
    if (!Runs.hasStartedTask(branch.getRun())) {
      branch.startTask();
    }
    TaskToken token = branch.getTaskToken();
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder().addAllCommands(List.of(commands)).build();
    return branch.decide(
        decision -> {
          boolean closesChain = HeldInputs.closesChain(decision, token, request);
          assertThat(decision.hasRecords()).isFalse();
          return closesChain;
        });
  }

  private static InputDisposition getLastUpdateDisposition(TestBranch branch) {
    return branch.getInputs().stream()
        .map(WorkflowInput::getReceipt)
        .filter(receipt -> receipt.getInputId().startsWith("update/"))
        .toList()
        .getLast()
        .getDisposition();
  }
}
