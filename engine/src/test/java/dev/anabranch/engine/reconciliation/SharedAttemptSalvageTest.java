package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.TestBranch;
import org.junit.jupiter.api.Test;

/** Both branches have an attempt that failed before their fork. */
class SharedAttemptSalvageTest {
  @Test
  void lostFailureIsSalvagedIfTheWinnerHasOnlyAnAttemptThatBothBranchesShare() {
    TestBranch east = TestBranch.createStarted();
    east.completeTask(
        scheduleActivity(
            "charge",
            command -> command.getRetryPolicyBuilder().addNonRetryableErrorTypes("Declined")));
    east.failActivity(east.startActivity(5), "Busy");
    TestBranch central = east.fork();
    east.signal("is stranded");
    central.advanceTime(60_000);
    central.failActivity(central.startActivity(5), "Declined");
    TestBranch eastAfterFailback = east.fork();
    eastAfterFailback.signal("claims the branch");

    assertThat(eastAfterFailback.salvageFrom(central)).isOne();
  }
}
