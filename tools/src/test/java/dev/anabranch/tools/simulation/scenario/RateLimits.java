package dev.anabranch.tools.simulation.scenario;

import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;

/** Sets the rate limits in the data of the namespace {@code default}. */
final class RateLimits {
  private RateLimits() {}

  /** An empty {@code callsPerSecond} removes the limit. Returns when every node applies it. */
  static void setLimit(Scenario scenario, String key, String callsPerSecond) {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.getUpdateInfoBuilder().putData(key, callsPerSecond);
    scenario
        .getSite("east")
        .getClient()
        .call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(1));
  }
}
