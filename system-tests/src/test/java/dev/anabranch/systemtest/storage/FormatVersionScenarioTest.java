package dev.anabranch.systemtest.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class FormatVersionScenarioTest {
  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT);

  @Test
  void newDeploymentStartsAtTheCurrentVersion() {
    DirectoryDelta directory = executeCommand(DirectoryCommand.getDefaultInstance());

    assertThat(directory.getFormatVersion()).isEqualTo(FormatVersions.CURRENT);
  }

  @Test
  void directoryCommandOfAnUnknownKindIsAnError() {
    UnknownFieldSet kind = UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build();
    DirectoryCommand command = DirectoryCommand.newBuilder().setUnknownFields(kind).build();

    assertThatThrownBy(() -> executeCommand(command))
        .hasMessageContaining("DirectoryCommand has an unknown kind");
  }

  private DirectoryDelta executeCommand(DirectoryCommand command) {
    GroupRouter router =
        requireNonNull(scenario.getNodes().getFirst().findNode()).getMembership().getRouter();
    return scenario
        .getScheduler()
        .awaitResult(
            router.callLeader(
                "east",
                GroupId.GLOBAL_METADATA,
                DirectoryClient.EXECUTE,
                command,
                Duration.ofSeconds(10)));
  }
}
