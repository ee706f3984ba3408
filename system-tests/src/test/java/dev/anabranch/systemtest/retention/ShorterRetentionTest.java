package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.FailoverFixture;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import io.temporal.api.namespace.v1.NamespaceConfig;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shorter retention deletes nothing during its grace period. */
final class ShorterRetentionTest {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(60);
  private static final Duration MOST_OF_GRACE_PERIOD = Duration.ofSeconds(40);
  private static final ScenarioOptions THREE_SITES =
      FailoverFixture.SMALL.withConfigValue(
          "retention.grace-period", GRACE_PERIOD.toSeconds() + "s");
  private static final ScenarioOptions ONE_SITE = THREE_SITES.withSites(List.of("east"));

  @Test
  void gracePeriodOutlastsAFailoverAndThenEnds() {
    Scenario scenario = startWithShorterRetention(THREE_SITES);
    ScenarioClient west = scenario.getSite("west").getClient();

    west.failOverGracefully();
    scenario.runFor(MOST_OF_GRACE_PERIOD);
    assertThat(west.listRuns()).hasSize(1);

    scenario.runFor(MOST_OF_GRACE_PERIOD);
    scenario.getSites().forEach(site -> assertThat(site.getClient().listRuns()).isEmpty());
  }

  @Test
  void furtherReductionGetsItsOwnGracePeriodAndACorrectionKeepsTheRun() {
    Scenario scenario = startWithShorterRetention(ONE_SITE);
    ScenarioClient east = scenario.getSite("east").getClient();

    scenario.runFor(MOST_OF_GRACE_PERIOD);
    setRetention(east, Duration.ofSeconds(1));
    scenario.runFor(MOST_OF_GRACE_PERIOD);
    setRetention(east, Duration.ofDays(1));
    scenario.runFor(GRACE_PERIOD);

    assertThat(east.listRuns()).hasSize(1);
  }

  @Test
  void correctionFailsUntilTheOnlySiteOfTheNamespaceHasIt() {
    Scenario scenario = Scenario.start(THREE_SITES);
    scenario
        .getSite("east")
        .getClient()
        .call(
            AdminServiceGrpc.getCreateNamespaceMethod(),
            CreateNamespaceRequest.newBuilder()
                .setNamespace("local")
                .setActiveSite("west")
                .addSites("west")
                .build());
    scenario.createClient("west", "local").awaitActive();
    var update = UpdateNamespaceRequest.newBuilder().setNamespace("local");
    update.getConfigBuilder().setWorkflowExecutionRetentionTtl(Durations.fromDays(30));
    NetworkFault isolation = scenario.getSite("west").isolate();
    scenario.runFor(Duration.ofSeconds(15));
    ScenarioClient east = scenario.getSite("east").getClient();

    assertThatThrownBy(
            () -> east.callOnce(WorkflowServiceGrpc.getUpdateNamespaceMethod(), update.build()))
        .hasMessageContaining("site west can still delete");

    isolation.heal();
    scenario.runFor(Duration.ofSeconds(15));
    east.call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), update.build());
  }

  @Test
  void smallIncreaseNeitherEndsNorExtendsTheGracePeriod() {
    Scenario scenario = startWithShorterRetention(ONE_SITE);
    ScenarioClient east = scenario.getSite("east").getClient();

    scenario.runFor(MOST_OF_GRACE_PERIOD);
    setRetention(east, Duration.ofSeconds(3));
    scenario.runFor(Duration.ofSeconds(15));
    assertThat(east.listRuns()).hasSize(1);

    scenario.runFor(Duration.ofSeconds(20));
    assertThat(east.listRuns()).isEmpty();
  }

  @Test
  void restoreResumesTheGracePeriodOfItsBackup(@TempDir Path directory) throws IOException {
    Scenario scenario = startWithShorterRetention(ONE_SITE);
    SimulatedSite east = scenario.getSite("east");
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    scenario.runFor(GRACE_PERIOD.multipliedBy(2));

    backup.restoreSite(east, ONE_SITE, false);
    scenario.runFor(MOST_OF_GRACE_PERIOD);

    assertThat(east.getClient().listRuns()).hasSize(1);
  }

  private static Scenario startWithShorterRetention(ScenarioOptions options) {
    Scenario scenario = Scenario.start(options);
    ScenarioClient east = scenario.getSite("east").getClient();
    east.startWorkflow("closed");
    east.terminateWorkflow("closed");
    setRetention(east, Duration.ofSeconds(2));
    return scenario;
  }

  private static void setRetention(ScenarioClient client, Duration retention) {
    var config =
        NamespaceConfig.newBuilder()
            .setWorkflowExecutionRetentionTtl(Durations.fromMillis(retention.toMillis()));
    client.call(
        WorkflowServiceGrpc.getUpdateNamespaceMethod(),
        UpdateNamespaceRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setConfig(config)
            .build());
  }
}
