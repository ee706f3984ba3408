package dev.anabranch.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.transition.Transition;
import org.junit.jupiter.api.Test;

final class TransitionsTest {
  /** Release 0.3.0 wrote such a transition when it re-injected an update. */
  @Test
  void updateBelongsToTheRunThatItsTransitionReopened() {
    Transition.Builder transition = Transition.newBuilder().setRunId("closed");
    addAdmission(transition, "before");
    transition.addRecordsBuilder().getRunStartedBuilder().setRunId("reopened");
    addAdmission(transition, "re-injected");

    assertThat(findRunIdOfUpdate(transition, "before")).isEqualTo("closed");
    assertThat(findRunIdOfUpdate(transition, "re-injected")).isEqualTo("reopened");
    assertThat(findRunIdOfUpdate(transition, "absent")).isEqualTo("closed");
  }

  private static void addAdmission(Transition.Builder transition, String updateId) {
    var admitted = transition.addRecordsBuilder().getUpdateAdmittedBuilder();
    admitted.getRequestBuilder().getMetaBuilder().setUpdateId(updateId);
  }

  private static String findRunIdOfUpdate(Transition.Builder transition, String updateId) {
    return Transitions.findRunId(
        transition.build(),
        record -> record.getUpdateAdmitted().getRequest().getMeta().getUpdateId().equals(updateId));
  }
}
