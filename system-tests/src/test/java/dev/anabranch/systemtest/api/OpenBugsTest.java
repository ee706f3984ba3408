package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.grpc.MethodDescriptor;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right answer to a case in which safety makes the server wait. */
class OpenBugsTest {

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();

  @Test
  @ExpectedToFail(
      value = "The site has no proof that its disks are current",
      withExceptions = AssertionError.class)
  void siteThatRestartsInIsolationServesItsSingleSiteNamespace() {
    east.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder()
            .setNamespace("local")
            .setActiveSite("east")
            .addSites("east")
            .build());
    scenario.runFor(Duration.ofSeconds(5));
    SimulatedSite site = scenario.getSite("east");
    site.isolate();
    site.killNodes();
    site.startNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(
            getCode(
                east,
                WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
                new RequestFactory("local").createList()))
        .isEqualTo(Code.OK);
  }

  private static <Q extends Message, R extends Message> Code getCode(
      ScenarioClient client, MethodDescriptor<Q, R> method, Q request) {
    try {
      client.callOnce(method, request);
      return Code.OK;
    } catch (ApiException error) {
      return error.getCode();
    }
  }
}
