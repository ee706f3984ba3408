package dev.anabranch.engine.run;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.transition.TransitionRecord;
import org.junit.jupiter.api.Test;

class StopMarkersTest {
  private final TestBranch loser = TestBranch.createStarted();
  private final TestBranch winner = loser.fork();

  @Test
  void earlierSignalsNeitherReopenNorStartARun() {
    loser.signal("scan");
    loser.signalWithStart("restart");
    winner.completeTask(completeRun("done"));
    winner.execute(StopMarkers::recordStop);

    assertThat(winner.reinjectFrom(loser))
        .containsExactly(INPUT_DISPOSITION_LATE, INPUT_DISPOSITION_LATE);
    assertThat(Runs.isOpen(winner.getRun())).isFalse();
  }

  @Test
  void earlierSignalReachesARunThatIsStillOpen() {
    loser.signal("scan");
    winner.execute(StopMarkers::recordStop);

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_DELIVERED);
  }

  @Test
  void cancellationOfAClosedRunKeepsItClosedWithoutAMarker() {
    loser.signal("scan");
    winner.setFormatVersion(FormatVersions.VERSION_3);
    winner.completeTask(completeRun("done"));
    winner.requestCancel();

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_LATE);
  }

  @Test
  void markerOutlivesADeletionAndALaterRun() {
    loser.signalWithStart("restart");
    winner.execute(StopMarkers::recordStop);
    winner.execute(decision -> DeletionHandler.deleteRun(decision, ""));
    winner.start(_ -> {});
    winner.completeTask(completeRun("done"));

    assertThat(winner.reinjectFrom(loser)).containsExactly(INPUT_DISPOSITION_LATE);
  }

  @Test
  void laterSignalWithStartStartsARunAfterAMarkerAtTheRoot() {
    TestBranch stopped = new TestBranch("shipment");
    stopped.execute(StopMarkers::recordStop);
    TestBranch successor = stopped.fork();
    stopped.signalWithStart("restart");

    assertThat(successor.reinjectFrom(stopped)).containsExactly(INPUT_DISPOSITION_DELIVERED);
  }

  @Test
  void formatVersion3OnlyClaimsTheVersion() {
    winner.setFormatVersion(FormatVersions.VERSION_3);

    winner.execute(StopMarkers::recordStop);

    assertThat(winner.getTransitions().getLast().getRecordsList())
        .map(TransitionRecord::getKindCase)
        .containsExactly(TransitionRecord.KindCase.VERSION_CLAIMED);
  }
}
