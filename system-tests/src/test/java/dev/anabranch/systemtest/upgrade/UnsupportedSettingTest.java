package dev.anabranch.systemtest.upgrade;

import static dev.anabranch.systemtest.fixture.ThreeSiteFixture.OPTIONS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.scenario.Scenario;
import org.junit.jupiter.api.Test;

/** A global leader of release 0.3.0 would drop the setting, and report success. */
final class UnsupportedSettingTest {
  private final Scenario scenario =
      Scenario.start(OPTIONS, new VirtualEnvironment(OPTIONS.seed()), FormatVersions.VERSION_3);

  @Test
  void unknownWorkflowTimeoutIsRefusedBeforeFormatVersion4() {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.getSettingsBuilder().setUnknownWorkflowTimeout(Durations.fromMinutes(1));

    assertThatThrownBy(
            () ->
                scenario
                    .getSite("east")
                    .getClient()
                    .call(AdminServiceGrpc.getUpdateNamespaceMethod(), request.build()))
        .hasMessageContaining("unknown-workflow-timeout needs format version 4");
  }
}
