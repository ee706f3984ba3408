package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.toPayloads;
import static dev.anabranch.engine.testing.Commands.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.activity.CompletedInputs;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.common.v1.ActivityType;
import java.util.List;
import org.junit.jupiter.api.Test;

class SalvageTest {
  private final TestBranch loser = TestBranch.createStarted();

  @Test
  void salvagesEachStepAsTheWinnerReachesIt() {
    loser.completeTask(scheduleActivity("file"));
    TaskToken token = loser.startActivity(5);
    TestBranch winner = loser.fork();
    loser.completeActivity(token, "filed");
    runStep(loser, "book");

    assertThat(winner.salvageFrom(loser)).isEqualTo(1);
    assertThat(toText(winner.getEvent(7).getActivityTaskCompletedEventAttributes().getResult()))
        .isEqualTo("filed");
    winner.signal("shifts the event IDs");
    winner.completeTask(scheduleActivity("book"));
    assertThat(winner.salvageFrom(loser)).isEqualTo(1);
    winner.completeTask(scheduleActivity("book"));
    assertThat(winner.salvageFrom(loser)).isZero();
  }

  @Test
  void salvagesNothingPastTheFirstDifference() {
    TestBranch winner = loser.fork();
    runStep(loser, "file");
    runStep(loser, "book");
    winner.completeTask(
        scheduleActivity("file", command -> command.setInput(toPayloads("other"))),
        scheduleActivity("book"));

    assertThat(winner.salvageFrom(loser)).isZero();
  }

  @Test
  void salvagesNothingAcrossAReset() {
    TestBranch winner = loser.fork();
    runStep(loser, "file");
    winner.completeTask();
    winner.reset(4);
    winner.completeTask(scheduleActivity("file"));

    assertThat(winner.salvageFrom(loser)).isZero();
  }

  @Test
  void salvagesByInputOnceHoweverManyStepsFollow() {
    loser.setSettings(
        NamespaceSettings.newBuilder().addSalvageByInputActivityTypes("charge").build());
    TestBranch winner = loser.fork();
    runCharge(loser, "x");
    runCharge(winner, "y");
    scheduleCharge(winner, "x");
    assertThat(winner.salvageFrom(loser)).isOne();

    TestBranch laterWinner = winner.fork();
    for (int index = 0; index < CompletedInputs.MAX_COUNT; index++) {
      runCharge(laterWinner, "other " + index);
    }
    for (TestBranch branch : List.of(winner, laterWinner)) {
      scheduleCharge(branch, "x");
      assertThat(branch.salvageFrom(loser)).isZero();
    }
  }

  @Test
  void tombstoneKeepsNoInputKeys() {
    loser.setSettings(
        NamespaceSettings.newBuilder().addSalvageByInputActivityTypes("charge").build());
    runCharge(loser, "x");
    assertThat(loser.getState().getCompletedInputsList()).hasSize(1);

    loser.decide(
        decision -> {
          DeletionHandler.deleteRun(decision, decision.getRun().getRunId());
          return true;
        });

    assertThat(loser.getState().getCompletedInputsList()).isEmpty();
  }

  private static void scheduleCharge(TestBranch branch, String input) {
    ActivityType type = ActivityType.newBuilder().setName("charge").build();
    branch.completeTask(
        scheduleActivity(
            "charge", command -> command.setActivityType(type).setInput(toPayloads(input))));
  }

  private static void runCharge(TestBranch branch, String input) {
    scheduleCharge(branch, input);
    branch.completeActivity(branch.startActivity(branch.getRun().getNextEventId() - 1), input);
  }

  private static void runStep(TestBranch branch, String name) {
    branch.completeTask(scheduleActivity(name));
    branch.completeActivity(branch.startActivity(branch.getRun().getNextEventId() - 1), name);
  }
}
