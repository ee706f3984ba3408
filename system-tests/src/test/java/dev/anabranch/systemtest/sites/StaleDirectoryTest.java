package dev.anabranch.systemtest.sites;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.namespace.DirectoryCache;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.operatorservice.v1.DeleteNamespaceRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command or a report at a site whose directory is late or incomplete. */
class StaleDirectoryTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

  @Test
  void deletionByNameAppliesToTheLatestNamespaceOfThatName() {
    scenario.runFor(SETTLING_TIME);
    scenario.createNamespace("freight", "east", SettingsUpdate.getDefaultInstance());
    scenario.runFor(SETTLING_TIME);
    NetworkFault isolation = west.isolate();
    scenario.runFor(SETTLING_TIME);
    deleteFreight(east);
    east.getClient()
        .call(
            AdminServiceGrpc.getCreateNamespaceMethod(),
            CreateNamespaceRequest.newBuilder().setNamespace("freight").build());

    scenario.getScheduler().schedule(Duration.ofSeconds(1), isolation::heal);
    deleteFreight(west);
    scenario.runFor(SETTLING_TIME);

    assertThat(
            catchApiException(scenario.createClient("east", "freight")::describeNamespace)
                .getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void commandReachesALeaderThatIsSlowerThanAProbe() {
    EventLoop loop = east.getNodes().getFirst().getProcess().getControlLoop();
    Duration leaderLatency = Duration.ofSeconds(3);
    GroupRouter router =
        Reflection.newProxy(
            GroupRouter.class,
            (_, _, arguments) ->
                ((Duration) arguments[arguments.length - 1]).compareTo(leaderLatency) < 0
                    ? CompletableFuture.failedFuture(
                        new ApiException(Code.DEADLINE_EXCEEDED, "The leader is slow."))
                    : CompletableFuture.completedFuture(
                        DirectoryDelta.newBuilder().setRevision(7).build()));
    DirectoryClient client =
        new DirectoryClient(
            loop,
            router,
            new DirectoryCache(loop, east.getNodes().getFirst().getProcess().getClock()),
            "east");

    CompletableFuture<DirectorySnapshot> result =
        client.executeOrRelayCommand(DirectoryCommand.newBuilder(), () -> SETTLING_TIME);
    scenario.runFor(SETTLING_TIME);

    assertThat(result).isCompletedWithValueMatching(directory -> directory.getRevision() == 7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowWhoseTailHasArrivedIsNotReportedAsLost(boolean hasTail) {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    if (hasTail) {
      sendSignal(east, "stranded");
    }
    central.getClient().failOverByForce();
    hold.heal();
    scenario.runFor(SETTLING_TIME);

    wipeEast();

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(site.getClient().describeNamespace().getWindowsList())
          .as(site.getName())
          .map(LagWindow::getLost)
          .containsExactly(false);
    }
  }

  @Test
  void windowStaysLostAfterItsWipedSourceHasCaughtUp() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault cut =
        scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("east")));
    sendSignal(east, "stranded");
    east.killNodes();
    central.getClient().failOverByForce();
    cut.heal();
    scenario.expectLossOfUnsavedHistory();

    wipeEast();

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getSignals(site)).isEmpty();
      assertThat(site.getClient().describeNamespace().getWindowsList())
          .as(site.getName())
          .map(LagWindow::getLost)
          .containsExactly(true);
    }
  }

  private void wipeEast() {
    east.killNodes();
    east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    east.startNodes();
    scenario.runFor(SETTLING_TIME);
  }

  private static void deleteFreight(SimulatedSite site) {
    site.getClient()
        .call(
            OperatorServiceGrpc.getDeleteNamespaceMethod(),
            DeleteNamespaceRequest.newBuilder().setNamespace("freight").build());
  }
}
