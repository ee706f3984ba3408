package dev.anabranch.engine.update;

import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.Commands.failRun;
import static dev.anabranch.engine.testing.Commands.recordMarker;
import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static dev.anabranch.engine.testing.UpdateMessages.acceptUpdate;
import static dev.anabranch.engine.testing.UpdateMessages.completeUpdate;
import static dev.anabranch.engine.testing.UpdateMessages.rejectUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.transition.UpdateRejected;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UpdateTest {
  private final TestBranch branch = TestBranch.createStarted();

  @BeforeEach
  void completeFirstTask() {
    branch.completeTask();
  }

  @Test
  void leavesARejectedUpdateOutOfTheHistory() {
    branch.admitUpdate("u");
    assertThat(branch.startTask().response().getMessages(0).getEventId()).isEqualTo(5);

    assertThat(
            branch
                .completeTask(request -> request.addMessages(rejectUpdate("u")))
                .resetHistoryEventId())
        .isEqualTo(3);
    assertThat(branch.getEventTypes(5)).isEmpty();
    assertThat(branch.getRun().getRejectedUpdates(0).getFailure().getMessage())
        .isEqualTo("Invalid");
  }

  @Test
  void storesAnAcceptedUpdateOnce() {
    branch.admitUpdate("u");
    branch.completeTask(
        request -> request.addMessages(acceptUpdate("u")).addMessages(completeUpdate("u")));
    branch.admitUpdate("u");

    assertThat(branch.getEventTypes(8))
        .containsExactly("WorkflowExecutionUpdateAccepted", "WorkflowExecutionUpdateCompleted");
    assertThat(branch.getTasks()).isEmpty();
  }

  @Test
  void rejectsOnlyTheIgnoredUpdatesThatTheTaskCarried() {
    branch.admitUpdate("ignored");
    branch.startTask();
    branch.admitUpdate("later");
    branch.completeTask(recordMarker("note"));

    assertThat(branch.getRun().getRejectedUpdatesList())
        .extracting(UpdateRejected::getUpdateId)
        .containsExactly("ignored");
    assertThat(branch.startTask().response().getMessages(0).getProtocolInstanceId())
        .isEqualTo("later");
  }

  @Test
  void movesAnUnacceptedUpdateToTheNextRun() {
    branch.signal("scan");
    branch.startTask();
    branch.admitUpdate("u");
    branch.completeTask(continueAsNew());

    assertThat(branch.startTask().response().getMessagesList()).hasSize(1);
  }

  @Test
  void reappliesAnUpdateAsAnEventAfterAReset() {
    branch.admitUpdate("u");
    branch.completeTask(request -> request.addMessages(acceptUpdate("u")));
    branch.reset(4);

    assertThat(branch.getEventTypes(5))
        .containsExactly("WorkflowExecutionUpdateAdmitted", "WorkflowTaskScheduled");
    assertThat(branch.startTask().response().getMessagesList()).isEmpty();
  }

  @Test
  void endsAStartDelayForAnUpdate() {
    TestBranch delayed = new TestBranch("delayed");
    delayed.start(request -> request.setWorkflowStartDelay(Times.toDuration(3_600_000)));
    delayed.admitUpdate("u");

    assertThat(delayed.getTasks()).hasSize(1);
    assertThat(delayed.startTask().response().getMessagesList()).hasSize(1);
  }

  @Test
  void doesNotRejectAnUpdateThatTheClosingTaskIgnored() {
    branch.admitUpdate("u");
    branch.completeTask(failRun("Fatal"));

    assertThat(branch.getRun().getRejectedUpdatesList()).isEmpty();
    assertThat(Updates.hasUnacceptedUpdate(branch.getRun())).isTrue();
  }

  @Test
  void ignoredUpdateEndsOnlyOneCronWait() {
    TestBranch cron = new TestBranch("cron");
    cron.start(request -> request.setCronSchedule("@daily"));
    cron.admitUpdate("u");
    cron.completeTask(failRun("Fatal"));

    assertThat(Runs.isOpen(cron.getRun())).isTrue();
    assertThat(cron.getTasks()).isEmpty();
  }

  @Test
  void limitsTheUpdatesInFlight() {
    IntStream.range(0, Updates.MAX_IN_FLIGHT_COUNT)
        .forEach(index -> branch.admitUpdate("u" + index));

    assertFailsWith(Code.RESOURCE_EXHAUSTED, () -> branch.admitUpdate("excess"));
  }
}
