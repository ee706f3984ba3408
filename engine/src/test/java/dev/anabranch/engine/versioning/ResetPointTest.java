package dev.anabranch.engine.versioning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.run.RunDescriptions;
import dev.anabranch.engine.testing.Commands;
import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.workflow.v1.ResetPointInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;

/** A description names the first completed workflow task of each worker build. */
class ResetPointTest {
  private final TestBranch branch = TestBranch.createStarted();

  @Test
  void eachBuildHasOnePointThatSurvivesContinueAsNew() {
    String firstRunId = branch.getRun().getRunId();
    completeTask("1.0");
    completeTask("1.0");
    completeTask("2.0");
    branch.completeTask(Commands.continueAsNew());
    completeTask("2.0");
    completeTask("3.0");

    assertThat(listPoints())
        .extracting(
            ResetPointInfo::getBuildId,
            ResetPointInfo::getRunId,
            ResetPointInfo::getFirstWorkflowTaskCompletedId)
        .containsExactly(
            Tuple.tuple("1.0", firstRunId, 4L),
            Tuple.tuple("2.0", firstRunId, 12L),
            Tuple.tuple("3.0", branch.getRun().getRunId(), 8L));
  }

  @Test
  void onlyTheLastTwentyBuildsAreKept() {
    IntStream.range(0, 25).forEach(index -> completeTask("build-" + index));

    assertThat(listPoints())
        .hasSize(20)
        .first()
        .extracting(ResetPointInfo::getBuildId)
        .isEqualTo("build-5");
  }

  @SuppressWarnings("deprecation") // SDKs still use the field.
  private void completeTask(String buildId) {
    branch.completeTask(request -> request.setBinaryChecksum(buildId));
    branch.signal("signal-" + branch.getTransitions().size());
  }

  private List<ResetPointInfo> listPoints() {
    return RunDescriptions.describeRun("shipment", branch.getRun())
        .getWorkflowExecutionInfo()
        .getAutoResetPoints()
        .getPointsList();
  }
}
