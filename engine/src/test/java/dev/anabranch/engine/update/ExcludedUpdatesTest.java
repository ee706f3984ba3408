package dev.anabranch.engine.update;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.state.RunState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which updates of its chain a reset run recognizes after resets have excluded many. */
class ExcludedUpdatesTest {
  private final RunState firstRun = createRun("first").build();

  @Test
  void excludedUpdateCountsOnceTowardTheLimitAfterEarlierResets() {
    RunState secondRun = resetRun(firstRun, "second", 0);

    RunState thirdRun = resetRun(secondRun, "third", Updates.MAX_EXCLUDED_COUNT);

    assertThat(Updates.listInputIds(thirdRun, "deposit"))
        .contains(Updates.getInputId(firstRun, "deposit"));
    assertThat(Updates.listInputIds(thirdRun, "excluded-0"))
        .containsExactly(Updates.getInputId(thirdRun, "excluded-0"));
  }

  @Test
  @ExpectedToFail(value = "The run recognizes no update", withExceptions = AssertionError.class)
  void resetThatExcludesTooManyUpdatesRecognizesTheOthers() {
    RunState secondRun = resetRun(firstRun, "second", Updates.MAX_EXCLUDED_COUNT + 1);

    assertThat(Updates.listInputIds(secondRun, "deposit"))
        .contains(Updates.getInputId(firstRun, "deposit"));
  }

  private static RunState resetRun(RunState baseRun, String runId, int excludedCount) {
    RunState.Builder run = createRun(runId);
    List<String> excludedIds =
        IntStream.range(0, excludedCount).mapToObj(index -> "excluded-" + index).toList();
    Updates.inheritUpdateIds(run.getOriginBuilder(), baseRun, excludedIds);
    return run.build();
  }

  private static RunState.Builder createRun(String runId) {
    RunState.Builder run = RunState.newBuilder().setRunId(runId);
    run.getOriginBuilder().getLineageBuilder().setOriginRunId(runId);
    return run;
  }
}
