package dev.anabranch.engine.update;

import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.UpdateMessages.acceptUpdate;
import static dev.anabranch.engine.testing.UpdateMessages.completeUpdate;
import static dev.anabranch.engine.testing.UpdateMessages.createRequest;
import static io.temporal.api.enums.v1.ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.run.ResetHandler;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Lineage;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which updates of its chain a run recognizes after resets have excluded others. */
class ExcludedUpdatesTest {
  private final TestBranch branch = TestBranch.createStarted();

  @Test
  void resetThatExcludesOverTwoThousandUpdatesRecognizesTheOthers() {
    runUpdates("deposit");
    continueRun();
    ResetBase base = readBase();
    for (int taskIndex = 0; taskIndex < 201; taskIndex++) {
      String prefix = "excluded-" + taskIndex + "-";
      runUpdates(IntStream.range(0, 10).mapToObj(index -> prefix + index).toArray(String[]::new));
      if (taskIndex % 20 == 0) {
        continueRun();
      }
    }

    resetWithoutUpdates(base);

    assertThat(isRecognized("deposit")).isTrue();
    assertThat(isRecognized("excluded-0-0")).isFalse();
    assertThat(isRecognized("excluded-200-9")).isFalse();
  }

  @Test
  void updateIsRecognizedAfterFortyResets() {
    runUpdates("deposit");
    for (int resetCount = 0; resetCount < 40; resetCount++) {
      continueRun();
      resetWithoutUpdates(readBase());
    }

    assertThat(isRecognized("deposit")).isTrue();
  }

  @Test
  void resetOfAnAbandonedRunRestoresItsUpdatesAndHidesThoseOfTheEarlierReset() {
    branch.completeTask();
    ResetBase firstRun = readBase();
    runUpdates("deposit");
    continueRun();
    ResetBase abandonedRun = readBase();
    resetWithoutUpdates(firstRun);
    runUpdates("refund");
    assertThat(isRecognized("deposit")).isFalse();
    assertThat(isRecognized("refund")).isTrue();

    resetWithoutUpdates(abandonedRun);

    assertThat(isRecognized("deposit")).isTrue();
    assertThat(isRecognized("refund")).isFalse();
  }

  @Test
  void resetKeepsTheOriginsAndExclusionsOfAnEarlierRelease() {
    runUpdates("deposit", "excluded", "reapplied");
    String firstRunId = branch.getRun().getRunId();
    String excludedKey = InputIds.forUpdate(firstRunId, "excluded");
    RunState.Builder oldRun = RunState.newBuilder().setRunId("old");
    oldRun.addCompletedUpdatesBuilder().setUpdateId("reapplied");
    oldRun
        .getOriginBuilder()
        .setLineage(Lineage.newBuilder().setOriginRunId("old"))
        .addEarlierOriginRunIds(firstRunId)
        .addExcludedUpdateHashes(
            Fingerprints.putString(Fingerprints.createHasher(), excludedKey).hash().asLong());
    RunState.Builder newRun = RunState.newBuilder().setRunId("new");
    UpdateIndex.inheritScope(
        newRun.getOriginBuilder().setLineage(Lineage.newBuilder().setOriginRunId("new")),
        oldRun.build());

    assertThat(List.of("deposit", "excluded", "reapplied"))
        .filteredOn(
            updateId ->
                UpdateIndex.findDelivery(newRun.build(), updateId, branch::findInput) != null)
        .containsExactly("deposit");
  }

  private void runUpdates(String... updateIds) {
    branch.execute(
        decision ->
            List.of(updateIds)
                .forEach(id -> UpdateHandler.admitUpdate(decision, createRequest(id))));
    branch.completeTask(
        request ->
            List.of(updateIds)
                .forEach(
                    id -> request.addMessages(acceptUpdate(id)).addMessages(completeUpdate(id))));
  }

  private void continueRun() {
    branch.signal("continue-" + branch.getTransitions().size());
    branch.completeTask(continueAsNew());
    branch.completeTask();
  }

  private ResetBase readBase() {
    return new ResetBase(
        branch.getRun(), branch.getHistory(), List.of(), false, ResetBase.Backlog.NONE);
  }

  private void resetWithoutUpdates(ResetBase base) {
    var request =
        ResetWorkflowExecutionRequest.newBuilder()
            .setRequestId("reset-" + branch.getTransitions().size())
            .setWorkflowTaskFinishEventId(4)
            .addResetReapplyExcludeTypes(RESET_REAPPLY_EXCLUDE_TYPE_UPDATE);
    branch.decide(
        decision -> ResetHandler.reset(decision, request.build(), base, branch::findInput));
  }

  private boolean isRecognized(String updateId) {
    return UpdateIndex.findDelivery(branch.getRun(), updateId, branch::findInput) != null;
  }
}
