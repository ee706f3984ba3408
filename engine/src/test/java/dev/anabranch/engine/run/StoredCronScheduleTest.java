package dev.anabranch.engine.run;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs whose cron schedule release 0.1.0 accepted, and a new request cannot have. */
class StoredCronScheduleTest {
  private static final String SCHEDULE = "0 9 * * * || 30 8 * * *";

  private final TestBranch branch = new TestBranch("report");

  /** Skips the validation of the request. The clock reads 08:00 UTC. */
  @BeforeEach
  void storeRunAndAdvanceToItsFirstTask() {
    var request =
        StartWorkflowExecutionRequest.newBuilder()
            .setWorkflowId("report")
            .setRequestId("start")
            .setWorkflowType(WorkflowType.newBuilder().setName("Report"))
            .setTaskQueue(Runs.toNormalQueue("reports"))
            .setCronSchedule(SCHEDULE)
            .build();
    branch.execute(decision -> StartHandler.beginChain(decision, request));
    branch.advanceTime(Duration.ofMinutes(30).toMillis());
  }

  @Test
  void completionStartsTheNextRunAtTheNextMatch() {
    branch.completeTask(completeRun("done"));

    assertThat(Runs.isOpen(branch.getRun())).isTrue();
    assertThat(Instant.ofEpochMilli(Runs.getExecutionTimeMillis(branch.getRun())))
        .isEqualTo("2027-01-15T09:00:00Z");
  }

  @Test
  void continueAsNewCanRepeatTheStoredSchedule() {
    Command.Builder command = continueAsNew().toBuilder();
    command.getContinueAsNewWorkflowExecutionCommandAttributesBuilder().setCronSchedule(SCHEDULE);
    String runId = branch.getRun().getRunId();

    branch.completeTask(command.build());

    assertThat(branch.getRun().getStart().getContinuedExecutionRunId()).isEqualTo(runId);
    assertThat(branch.getRun().getStart().getCronSchedule()).isEqualTo(SCHEDULE);
  }

  @Test
  void newRequestIsRefused() {
    assertFailsWith(
        Code.INVALID_ARGUMENT,
        () -> new TestBranch("other").start(request -> request.setCronSchedule(SCHEDULE)));
  }
}
