package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A step that east and central store is confirmed among three sites, and can lose among five. */
@ParameterizedClass
@CsvSource({"3, 0", "5, 1"})
class LagWindowTest extends PaymentFixture {
  private static final List<String> SITES = List.of("east", "central", "west", "north", "south");

  private final int expectedLostStepCount;

  LagWindowTest(int siteCount, int expectedLostStepCount) {
    super(OPTIONS.withSites(SITES.subList(0, siteCount)));
    this.expectedLostStepCount = expectedLostStepCount;
  }

  @Test
  void stepFromBeforeAGracefulFailoverIsLostOnlyInsideAWindow() {
    startReplicated(AWAIT_RELEASE);
    scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(Route.matchBothWays("east", "central").negate()));
    runCharge(east, "x");
    Timestamp completionTime =
        getEvents(east, EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED).getFirst().getEventTime();
    scenario.runFor(Duration.ofSeconds(15));
    central.getClient().failOverGracefully();
    west.getClient().failOverByForce();
    sendSignal(west, "rival");
    finishScenario();

    LagWindow window = west.getClient().describeNamespace().getWindowsList().getLast();
    assertThat(window.getStrandedEventCount())
        .isEqualTo(listRollbacks(west).stream().mapToLong(RollbackRecord::getEventCount).sum());
    assertThat(listStepOutcomes(west)).hasSize(expectedLostStepCount);
    if (expectedLostStepCount > 0) {
      assertThat(Timestamps.toMillis(window.getStartTime()))
          .isPositive()
          .isLessThan(Timestamps.toMillis(completionTime));
    }
  }
}
