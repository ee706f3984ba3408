package dev.anabranch.systemtest.versioning;

import static io.temporal.api.enums.v1.VersionDrainageStatus.VERSION_DRAINAGE_STATUS_DRAINED;
import static io.temporal.api.enums.v1.VersionDrainageStatus.VERSION_DRAINAGE_STATUS_DRAINING;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;
import static io.temporal.api.enums.v1.WorkerDeploymentVersionStatus.WORKER_DEPLOYMENT_VERSION_STATUS_CURRENT;
import static io.temporal.api.enums.v1.WorkerDeploymentVersionStatus.WORKER_DEPLOYMENT_VERSION_STATUS_DRAINING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.server.namespace.WorkerDeployments;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.VersioningFixture;
import io.temporal.api.deployment.v1.WorkerDeploymentInfo.WorkerDeploymentVersionSummary;
import io.temporal.api.workflowservice.v1.DeleteWorkerDeploymentVersionRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentCurrentVersionRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentManagerRequest;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The life of a worker deployment version, from its first poll to its deletion. */
class WorkerDeploymentTest extends VersioningFixture {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(190);

  @Test
  void versionIsNotDrainedWhileAPinnedRunIsStranded() {
    startWorker(east, "1", VERSIONING_BEHAVIOR_PINNED);
    startWorker(central, "1", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("1");
    scenario.awaitReplication();
    east.holdReplication();
    startWorkflow(WORKFLOW_ID);
    setCurrentVersion("2");
    east.killNodes();
    central.getClient().failOverByForce();
    scenario.runFor(GRACE_PERIOD);

    assertThat(central.getClient().listRuns()).isEmpty();
    assertThat(listVersions().getLast().getDrainageStatus())
        .isEqualTo(VERSION_DRAINAGE_STATUS_DRAINING);
    scenario.healFaults();
    scenario.awaitReplication();
    assertThat(listVersions().getLast().getDrainageStatus())
        .isEqualTo(VERSION_DRAINAGE_STATUS_DRAINING);
    assertThat(catchApiException(() -> deleteVersion(central, "1")))
        .hasMessageContaining("is not drained");

    assertThat(finishWorkflow(central, WORKFLOW_ID)).containsOnly("1");
    west.getClient()
        .pollUntil(
            "the drainage",
            () -> listVersions().getLast().getDrainageStatus(),
            VERSION_DRAINAGE_STATUS_DRAINED::equals);
    assertThat(catchApiException(() -> deleteVersion(central, "1")))
        .hasMessageContaining("have polled");
    assertThat(catchApiException(() -> deleteVersion(central, "2")))
        .hasMessageContaining("is current or ramping");
  }

  @Test
  void firstPollAtTheVersionLimitDeletesTheOldestDrainedVersion() {
    for (int index = 0; index < WorkerDeployments.MAX_VERSION_COUNT; index++) {
      setCurrent(REQUESTS.createSetCurrent("old-" + index).toBuilder());
    }
    scenario.runFor(GRACE_PERIOD);
    startWorker(east, "new", VERSIONING_BEHAVIOR_PINNED);
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(listVersions())
        .extracting(version -> version.getDeploymentVersion().getBuildId())
        .hasSize(WorkerDeployments.MAX_VERSION_COUNT)
        .startsWith("new")
        .endsWith("old-1");
  }

  @Test
  void largeDeploymentsDoNotBlockAChangeOfSettings() {
    for (int index = 0; index < WorkerDeployments.MAX_VERSION_COUNT; index++) {
      for (String deploymentName : List.of("first", "second", "third")) {
        setCurrent(
            REQUESTS.createSetCurrent("b".repeat(200) + index).toBuilder()
                .setDeploymentName(deploymentName));
      }
    }
    assertThat(
            east.getClient().describeNamespace().getNamespace().getSettings().getSerializedSize())
        .isGreaterThan(64 << 10);
    var update = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    update.getUpdateInfoBuilder().setDescription("changed");

    var response =
        east.getClient().call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), update.build());

    assertThat(response.getNamespaceInfo().getDescription()).isEqualTo("changed");
  }

  @Test
  void invalidRoutingChangesNameTheirCause() {
    startWorker(east, "1", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("unpolled");
    ByteString outdatedToken = describeDeployment().getConflictToken();
    setCurrentVersion("1");
    var request = REQUESTS.createSetCurrent("unpolled");

    assertRefused(request.toBuilder().setConflictToken(outdatedToken), "conflict token mismatch");
    assertRefused(
        request.toBuilder().setAllowNoPollers(false), "has not polled task queue 'shipments'");
    assertRefused(
        request.toBuilder().setAllowNoPollers(false).setBuildId("absent"),
        "Build ID 'absent' is not found");
    assertRefused(request.toBuilder().setDeploymentName("a.b"), "must not contain '.' or ':'");
    assertThat(catchApiException(() -> setRampingVersion("1", 5)))
        .hasMessageContaining("already current");
    assertThat(catchApiException(() -> setRampingVersion("2", Float.NaN)))
        .hasMessageContaining("between 0 and 100");
    east.getClient()
        .call(
            WorkflowServiceGrpc.getSetWorkerDeploymentManagerMethod(),
            SetWorkerDeploymentManagerRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setDeploymentName(REQUESTS.deploymentName())
                .setIdentity("controller")
                .setSelf(true)
                .build());
    assertRefused(request.toBuilder(), "is not the worker deployment's manager");
    assertThat(listVersions())
        .extracting(WorkerDeploymentVersionSummary::getStatus)
        .containsExactlyInAnyOrder(
            WORKER_DEPLOYMENT_VERSION_STATUS_CURRENT, WORKER_DEPLOYMENT_VERSION_STATUS_DRAINING);
  }

  private void assertRefused(
      SetWorkerDeploymentCurrentVersionRequest.Builder request, String expectedMessage) {
    assertThat(catchApiException(() -> setCurrent(request))).hasMessageContaining(expectedMessage);
  }

  private void setCurrent(SetWorkerDeploymentCurrentVersionRequest.Builder request) {
    east.getClient()
        .call(WorkflowServiceGrpc.getSetWorkerDeploymentCurrentVersionMethod(), request.build());
  }

  private List<WorkerDeploymentVersionSummary> listVersions() {
    return describeDeployment().getWorkerDeploymentInfo().getVersionSummariesList();
  }

  private static void deleteVersion(SimulatedSite site, String buildId) {
    site.getClient()
        .call(
            WorkflowServiceGrpc.getDeleteWorkerDeploymentVersionMethod(),
            DeleteWorkerDeploymentVersionRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setDeploymentVersion(VersionIds.toVersion(REQUESTS.getVersionId(buildId)))
                .build());
  }
}
