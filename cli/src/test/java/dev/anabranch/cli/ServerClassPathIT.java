package dev.anabranch.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.HealthProbe;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Ports;
import io.temporal.client.WorkflowOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ServerClassPathIT {
  @TempDir private Path directory;

  @Test
  void nodeServesWithoutToolsExamplesOrSdk() throws Exception {
    int port = Ports.findFreeRange(10);
    Process process =
        new ProcessBuilder(
                "../bin/anabranch",
                "dev",
                "--port",
                "" + port,
                "--dir",
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();
    try (HealthProbe probe = new HealthProbe(Ports.formatAddress(port));
        SiteClient client = new SiteClient(Ports.formatAddress(port), "default")) {
      Polling.waitUntil("the node", Duration.ofMinutes(2), probe::isServing);
      WorkflowOptions options =
          WorkflowOptions.newBuilder().setWorkflowId("order").setTaskQueue("orders").build();
      client.getWorkflowClient().newUntypedWorkflowStub("Order", options).start();
      assertThat(client.readHistory("order", "")).hasSize(2);

      List<String> arguments = List.of(process.info().arguments().orElseThrow());
      assertThat(arguments.get(arguments.indexOf("-cp") + 1))
          .endsWith("/target/lib/*")
          .doesNotContain(":");
      assertThat(Path.of("target/lib"))
          .isDirectoryContaining("glob:**/anabranch-server-*")
          .isDirectoryNotContaining(
              "glob:**/{anabranch-testkit,anabranch-simulator,anabranch-examples,temporal-sdk}-*");
      if (OS.LINUX.isCurrentOs()) {
        assertThat(Files.readString(Path.of("/proc/" + process.pid() + "/environ"), ISO_8859_1))
            .contains("MALLOC_ARENA_MAX=");
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
