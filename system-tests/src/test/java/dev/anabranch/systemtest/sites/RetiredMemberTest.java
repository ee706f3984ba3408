package dev.anabranch.systemtest.sites;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The namespace {@code pair} is on east and west, and west is retired. */
class RetiredMemberTest extends ThreeSiteFixture {
  private static final String NAMESPACE = "pair";

  private final ScenarioClient eastClient = scenario.createClient("east", NAMESPACE);
  private final ScenarioClient northClient = scenario.createClient("north", NAMESPACE);

  RetiredMemberTest() {
    super(OPTIONS.withSites(List.of("east", "central", "west", "north", "south")));
    eastClient.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .addSites("east")
            .addSites("west")
            .build());
    eastClient.startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(10));
    west.killNodes();
    scenario.runFor(Duration.ofSeconds(20));
    eastClient.call(
        AdminServiceGrpc.getRetireSiteMethod(),
        RetireSiteRequest.newBuilder().setSite("west").build());
  }

  @Test
  void siteThatReplacesARetiredOneTakesOver() {
    changeSites("east", "north");

    east.killNodes();
    northClient.awaitActive();

    northClient.signalWorkflow(WORKFLOW_ID, "arrived");
    assertThat(northClient.describeNamespace().getNamespace().getRetiredSitesList()).isEmpty();
  }

  @Test
  void omittedSiteDoesNotRejoinWithNewDisks() {
    changeSites("east");

    replaceWest();

    assertThat(getNamespace().getSitesList()).containsExactly("east");
    assertThat(getNamespace().getReplicated()).isFalse();
  }

  @Test
  void listedSiteRejoinsWithNewDisks() {
    changeSites("east", "west", "north");
    assertThat(getNamespace().getRetiredSitesList()).containsExactly("west");

    replaceWest();

    assertThat(getNamespace().getSitesList()).containsExactly("east", "west", "north");
  }

  private void replaceWest() {
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
  }

  private void changeSites(String... sites) {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(NAMESPACE);
    for (String site : sites) {
      request.getReplicationConfigBuilder().addClustersBuilder().setClusterName(site);
    }
    eastClient.call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), request.build());
    scenario.waitUntil("the end of the site change", () -> !getNamespace().hasSiteChange());
    scenario.runFor(Duration.ofSeconds(5));
  }

  private NamespaceRecord getNamespace() {
    return eastClient.describeNamespace().getNamespace();
  }
}
