package dev.anabranch.systemtest.sites;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.wal.LogPosition;
import dev.anabranch.cluster.wal.LogScanner;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node joins with another value of {@code replicas} than its site was founded with. */
class ReplicaCountMismatchTest {
  private static final ScenarioOptions ONE_SITE =
      ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(8);

  private Scenario scenario;
  private SimulatedNode node;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyReplicaRefusesADamagedLastBatch(boolean hasRestarted) throws IOException {
    joinSite(1, 3);
    if (hasRestarted) {
      node.getMachine().killProcess();
      node.start();
      scenario.runFor(Duration.ofSeconds(10));
    }

    damageLog(/* isLastBatch= */ true);

    node.getMachine().expectHalts(_ -> true);
    startNode();
    assertThat(node.getMachine().getHaltCauses())
        .singleElement()
        .asString()
        .contains("restore the data directory");
  }

  @Test
  void replicatedNodeRepairsItsLog() throws IOException {
    joinSite(3, 1);

    damageLog(/* isLastBatch= */ false);

    scenario.getScheduler().getLog().failOnErrors(_ -> true);
    startNode();
    assertThat(node.isReady()).isTrue();
  }

  private void joinSite(int siteReplicaCount, int configuredReplicaCount) {
    scenario = Scenario.start(ONE_SITE.withConfigValue("replicas", siteReplicaCount));
    node = scenario.getSite("east").addNode();
    node.getMachine().killProcess();
    node.getMachine().getDisk().wipe();
    node.setConfig(
        ONE_SITE
            .withConfigValue("replicas", configuredReplicaCount)
            .createConfig(node.getNodeId()));
    node.start();
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(node.findNode().getReplicaHost().getStatuses()).isNotEmpty();
  }

  private void damageLog(boolean isLastBatch) throws IOException {
    VirtualMachine machine = node.getMachine();
    machine.cutPower();
    long endPosition =
        LogScanner.scanLog(machine.startProcess().getDisk(), (_, _) -> {}).endPosition();
    machine.killProcess();
    int endOffset = LogPosition.getOffset(endPosition);
    machine
        .getDisk()
        .corruptFile(
            "wal/%010d.log".formatted(LogPosition.getSegment(endPosition)),
            isLastBatch ? endOffset - 1 : endOffset / 2);
  }

  private void startNode() {
    node.start();
    scenario.runFor(Duration.ofSeconds(20));
  }
}
