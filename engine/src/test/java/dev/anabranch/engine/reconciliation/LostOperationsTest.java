package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.UpdateMessages.acceptUpdate;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DISCARDED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostOperationsTest {
  private final TestBranch loser = TestBranch.createStarted();
  private final TestBranch winner = loser.fork();

  @Test
  void unconfirmedOperationsAreDiscardedWithoutTheirPayloads() {
    runOperations(loser);
    List<HistoryEvent> expectedHistory = winner.getHistory();

    assertThat(winner.reinjectFrom(loser)).hasSize(3).containsOnly(INPUT_DISPOSITION_DISCARDED);
    assertThat(winner.getHistory()).isEqualTo(expectedHistory);
    assertThat(Updates.findRequest(winner.getInputs().getFirst().getEvent())).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operationsThatCanHaveBeenAcknowledgedAreDropped(boolean isOfEarlierRelease) {
    if (isOfEarlierRelease) {
      loser.setFormatVersion(FormatVersions.VERSION_3);
    }
    runOperations(loser);
    List<HistoryEvent> expectedHistory = winner.getHistory();

    assertThat(isOfEarlierRelease ? winner.reinjectFrom(loser) : winner.reinjectAfterLoss(loser))
        .hasSize(3)
        .containsOnly(INPUT_DISPOSITION_REFUSED);
    assertThat(winner.getHistory()).isEqualTo(expectedHistory);
    assertThat(winner.getRun().getUpdatesList()).isEmpty();
    assertThat(winner.getInputs())
        .map(WorkflowInput::getEvent)
        .isEqualTo(loser.getInputs().stream().map(WorkflowInput::getEvent).toList());
  }

  @Test
  void recordThatRollsBackKeepsItsDisposition() {
    loser.requestCancel();
    TestBranch discarding = winner.fork();
    TestBranch dropping = winner.fork();
    discarding.reinjectFrom(loser);
    dropping.reinjectAfterLoss(loser);

    assertThat(winner.fork().fork().reinjectAfterLoss(discarding))
        .containsExactly(INPUT_DISPOSITION_DISCARDED);
    assertThat(winner.fork().fork().reinjectFrom(dropping))
        .containsExactly(INPUT_DISPOSITION_REFUSED);
  }

  @Test
  void operationsThatALaterRunOfTheChainHasAppliedAreNotDropped() {
    runOperations(loser);
    winner.completeTask(continueAsNew());
    winner.completeTask();
    winner.reset(4);
    runOperations(winner);

    assertThat(winner.reinjectAfterLoss(loser))
        .hasSize(3)
        .containsOnly(INPUT_DISPOSITION_DELIVERED);
  }

  @Test
  void cancellationOfAClosedRunIsDroppedOnlyIfTheRunIsOpenOnTheWinner() {
    TestBranch closedWinner = loser.fork();
    closedWinner.completeTask(completeRun("done"));
    loser.completeTask(completeRun("done"));
    loser.requestCancel();

    assertThat(closedWinner.reinjectAfterLoss(loser)).containsExactly(INPUT_DISPOSITION_DELIVERED);
    assertThat(winner.reinjectAfterLoss(loser)).containsExactly(INPUT_DISPOSITION_REFUSED);
  }

  @Test
  void reopeningByASignalIsNoLostReset() {
    loser.signal("scan");
    winner.completeTask(completeRun("done"));
    TestBranch laterWinner = winner.fork();
    winner.reinjectFrom(loser);

    assertThat(laterWinner.reinjectAfterLoss(winner)).containsExactly(INPUT_DISPOSITION_DELIVERED);
  }

  private static void runOperations(TestBranch branch) {
    branch.admitUpdate("u");
    branch.completeTask(request -> request.addMessages(acceptUpdate("u")));
    branch.requestCancel();
    branch.terminate();
  }
}
