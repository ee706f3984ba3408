package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.Commands.failRun;
import static dev.anabranch.engine.testing.Commands.recordMarker;
import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.startTimer;
import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.testing.Commands;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.state.PendingTimer;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.command.v1.Command;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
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
  void firesOnlyTheTimersThatWereDueBeforeTheSignal() {
    loser.completeTask(Commands.startTimer("earlier", 1_000), Commands.startTimer("later", 5_000));
    TestBranch winner = loser.fork();
    loser.advanceTime(2_000);
    loser.signal("stranded");
    winner.advanceClock(9_000);

    winner.execute(
        decision -> ReinjectionHandler.prepareSignal(decision, loser.getInputs().getLast()));

    assertThat(winner.getRun().getTimersList())
        .extracting(PendingTimer::getTimerId)
        .containsExactly("later");
    assertThat(winner.getRun().hasWorkflowTask()).isTrue();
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
                decision,
                winner.getInputs().getLast(),
                ResetBase.forCurrentRun(winner.getRun(), winner.getHistory())));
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
                                decision, winner.getInputs().getLast(), ResetBase.NONE))))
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
  void onlyAValidCompletionThatLeavesNoOpenRunBuffersThePendingSignals() {
    TestBranch winner = loser.fork();
    Command invalidTimer = startTimer("", 1_000);

    assertThat(closesChain(winner, completeRun("done"))).isTrue();
    assertThat(closesChain(winner, continueAsNew())).isFalse();
    assertThat(closesChain(winner, invalidTimer, completeRun("done"))).isFalse();
    assertThat(closesChain(winner)).isFalse();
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
  void pendingSignalsGoToTheRetryOfAFailedRun() {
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

  private static boolean closesChain(TestBranch branch, Command... commands) {
    if (!Runs.hasStartedTask(branch.getRun())) {
      branch.startTask();
    }
    TaskToken token = branch.getTaskToken();
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder().addAllCommands(List.of(commands)).build();
    return branch.decide(
        decision -> {
          boolean closesChain = ReinjectionHandler.closesChain(decision, token, request);
          assertThat(decision.hasRecords()).isFalse();
          return closesChain;
        });
  }
}
