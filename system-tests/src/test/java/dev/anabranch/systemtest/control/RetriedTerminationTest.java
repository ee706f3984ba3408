package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A termination has no request ID, so the retry after a lost response is a second call. */
final class RetriedTerminationTest extends ThreeSiteFixture {
  /** The retry of the first call sends the same bytes, and would need OK. */
  @Test
  void onlyOneOfTwoEqualTerminationsSucceeds() {
    startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);

    assertThat(catchApiException(() -> east.getClient().terminateWorkflow(WORKFLOW_ID)).getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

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
