package dev.anabranch.systemtest.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report says when it is incomplete, and for which writes. */
class ReportGapTest extends ThreeSiteFixture {
  @Test
  void reportsAreIncompleteUntilTheOldSiteHasHandedOverItsWrites() {
    startReplicated(AWAIT_RELEASE);
    assertThat(listGaps(east)).isEmpty();
    east.holdReplication();
    sendSignal(east, "stranded");
    east.killNodes();
    central.getClient().failOverByForce();

    LagWindow window = central.getClient().describeNamespace().getWindows(0);
    ReportGap expectedGap =
        ReportGap.newBuilder()
            .setKind(ReportGapKind.REPORT_GAP_KIND_WINDOW_OPEN)
            .setSite("east")
            .setFailoverVersion(window.getSourceVersion())
            .setStartTime(window.getStartTime())
            .setEndTime(window.getEndTime())
            .build();
    var lateSignals = ListLateSignalsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    assertThat(listGaps(central)).containsExactly(expectedGap);
    assertThat(central.getClient().listRepeatedSteps().getGapsList()).containsExactly(expectedGap);
    assertThat(
            central
                .getClient()
                .call(AdminServiceGrpc.getListLateSignalsMethod(), lateSignals)
                .getGapsList())
        .containsExactly(expectedGap);

    scenario.healFaults();
    for (SimulatedSite site : List.of(central, west, east)) {
      site.getClient().pollUntil("a complete report", () -> listGaps(site), List::isEmpty);
      assertThat(getSignals(site)).hasSize(1);
    }
  }

  @Test
  void closedWindowStaysClosedWhenItsSiteIsDownAgain() {
    startReplicated(AWAIT_RELEASE);
    central.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(10));
    east.killNodes();
    awaitDetachment(central);
    central.killNodes();
    central.startNodes();
    central.getClient().awaitActive();

    assertThat(listGaps(central)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void reportOfAnIsolatedSiteIsIncomplete(String siteName) {
    startReplicated(AWAIT_RELEASE);
    SimulatedSite site = scenario.getSite(siteName);
    site.isolate();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(listGaps(site))
        .map(ReportGap::getKind)
        .containsExactly(ReportGapKind.REPORT_GAP_KIND_SITE_BEHIND);
  }

  @Test
  void windowOfARetiredSiteIsReportedAsLost() {
    startReplicated(AWAIT_RELEASE);
    east.killNodes();
    central.getClient().failOverByForce();
    scenario.runFor(Duration.ofMinutes(1));
    central
        .getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("east").build());

    assertThat(listGaps(central))
        .map(ReportGap::getKind)
        .containsExactly(ReportGapKind.REPORT_GAP_KIND_WINDOW_LOST);
  }

  private static List<ReportGap> listGaps(SimulatedSite site) {
    var request = ListRollbacksRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    return site.getClient().call(AdminServiceGrpc.getListRollbacksMethod(), request).getGapsList();
  }
}
