package dev.anabranch.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.config.ConfigFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessLoggingTest {
  @Test
  void grpcWarningUsesConfiguredFormat(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            """
            deployment: test
            site: east
            node: east-1
            data-directory: data
            replicas: 1
            log: {format: json}
            sites: [{name: east, nodes: [{name: east-1, peer-address: '127.0.0.1:7234'}]}]
            """);
    ProcessLogging.configureLogging(ConfigFile.readConfig(file, Map.of()));
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      Logger.getLogger("io.grpc.internal.ServerImpl").warning("transport failed");
    } finally {
      System.setErr(standardError);
    }

    assertThat(output.toString(UTF_8)).contains("\"formattedMessage\":\"transport failed\"");
  }
}
