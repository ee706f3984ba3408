package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.simulator.environment.VirtualClock;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.event.Level;

/** The wall clock of east is ahead for some time. */
class ClockStepTest extends ThreeSiteFixture {
  private static final Duration OFFSET = Duration.ofMinutes(10);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lagWindowStartsBeforeTheLostWriteOnceTheClockIsCorrected(
      boolean writesDuringOffset, boolean writesAfterCorrection) {
    startReplicated(AWAIT_RELEASE);
    shiftEast(OFFSET);
    if (writesDuringOffset) {
      sendSignal(east, "ahead");
      scenario.runFor(SETTLING_TIME);
    }
    shiftEast(OFFSET.negated());
    if (writesAfterCorrection) {
      sendSignal(east, "corrected");
      scenario.awaitReplication();
    }
    east.holdReplication();
    scenario.runFor(Duration.ofSeconds(1));
    long lostWriteMillis = getEastClock().getWallClockMillis();
    sendSignal(east, "lost");

    central.getClient().failOverByForce();

    LagWindow window = central.getClient().describeNamespace().getWindowsList().getLast();
    assertThat(Timestamps.toMillis(window.getStartTime()))
        .isBetween(lostWriteMillis - SETTLING_TIME.toMillis(), lostWriteMillis);
  }

  @Test
  void timerFiresOnTimeAfterAMoveFromASiteWhoseClockIsAhead() {
    shiftEast(OFFSET);
    startReplicated(new Step.Sleep(Duration.ofSeconds(1)));
    central.getClient().failOverGracefully();
    central.startWorker();

    scenario.runFor(Duration.ofSeconds(30));

    assertThat(getEvents(central, EventType.EVENT_TYPE_TIMER_FIRED)).hasSize(1);
  }

  @Test
  void correctionIsLoggedAndMeasuredAtTheWrongNodeOnly() {
    List<String> lines = new ArrayList<>();
    scenario.getScheduler().getLog().setOutput(Level.INFO, lines::add);

    shiftEast(OFFSET);

    assertThat(getCorrectionSeconds(east)).isCloseTo((double) -OFFSET.toSeconds(), within(1.0));
    assertThat(getCorrectionSeconds(west)).isZero();
    shiftEast(OFFSET.negated());
    assertThat(getCorrectionSeconds(east)).isZero();
    assertThat(lines)
        .filteredOn(line -> line.contains("The wall clock of this machine"))
        .satisfiesExactly(
            line -> assertThat(line).contains("east-1", "WARN", "ms ahead of the median"),
            line -> assertThat(line).contains("east-1", "agrees"));
  }

  private static double getCorrectionSeconds(SimulatedSite site) {
    return site.getNodes().getFirst().getGaugeValue("anabranch.clock.correction");
  }

  private void shiftEast(Duration offset) {
    east.getNodes().forEach(node -> node.getMachine().getClock().shiftWallClock(offset));
    scenario.runFor(SETTLING_TIME);
  }

  private VirtualClock getEastClock() {
    return east.getNodes().getFirst().getMachine().getClock();
  }
}
