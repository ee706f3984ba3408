package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.node.Node;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A defect in a partition's background work must not stop the node's other partitions. */
final class ScanFailureTest {
  private static final String DEFECT_MESSAGE = "injected defect";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1));
  private final SimulatedSite east = scenario.getSite("east");
  private final SimulatedNode node = east.getNodes().getFirst();
  private final List<LeaderSession> sessions = new ArrayList<>();

  @BeforeEach
  void collectSessions() throws ReflectiveOperationException {
    east.killNodes();
    node.start();
    scenario.waitUntil("the node's start", () -> node.findNode() != null);
    Field field = Node.class.getDeclaredField("partitionHost");
    field.setAccessible(true);
    ((PartitionHost) field.get(node.findNode()))
        .attachService(
            partition -> {
              sessions.add(partition.getSession());
              return (GroupLeader) () -> {};
            });
    east.getClient().awaitActive();
    east.startWorker();
    node.getMachine().expectHalts(_ -> true);
    scenario
        .getScheduler()
        .getLog()
        .failOnErrors(error -> String.valueOf(error.getMessage()).contains(DEFECT_MESSAGE));
  }

  @Test
  @ExpectedToFail(
      value = "An exception in a task that belongs to no workflow's operation halts the node",
      withExceptions = AssertionError.class)
  void nodeKeepsServingAfterAnExceptionInTheContinuationOfAScan() {
    LeaderSession session = sessions.getLast();
    session.getLoop().execute(() -> startFailingScan(session));
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(node.getMachine().getHaltCauses()).isEmpty();
    east.getClient().startWorkflow("healthy", Step.runActivity());
    east.getClient().awaitResult("healthy");
  }

  private static void startFailingScan(LeaderSession session) {
    Futures.handleOnLoop(
        session.getLoop(),
        session.read(_ -> true),
        _ -> {
          throw new IllegalStateException(DEFECT_MESSAGE);
        },
        _ -> {});
  }
}
