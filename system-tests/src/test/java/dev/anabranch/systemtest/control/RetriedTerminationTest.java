package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A termination has no request ID, so the retry after a lost response is a second call. */
final class RetriedTerminationTest extends ThreeSiteFixture {
  @Test
  @ExpectedToFail(
      value = "The retry of a termination by workflow ID reaches a later run",
      withExceptions = AssertionError.class)
  void retrySparesALaterRun() {
    startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    String laterRunId = startReplicated(AWAIT_RELEASE);

    east.getClient().terminateWorkflow(WORKFLOW_ID);

    assertThat(describeRun(east, laterRunId).hasCloseTime()).isFalse();
  }
}
