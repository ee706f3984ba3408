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
import org.slf4j.LoggerFactory;

class ProcessLoggingTest {
  @Test
  void grpcWarningUsesConfiguredFormat(@TempDir Path directory) throws IOException {
    String output =
        captureLog(
            directory,
            "json",
            () -> Logger.getLogger("io.grpc.internal.ServerImpl").warning("transport failed"));

    assertThat(output).contains("\"formattedMessage\":\"transport failed\"");
  }

  @Test
  void textOfAUserStartsNoLine(@TempDir Path directory) throws IOException {
    String text = "job\nforged\rforged\u2028forged\u001b[2K";
    var logger = LoggerFactory.getLogger(ProcessLoggingTest.class);

    String output =
        captureLog(
            directory,
            "text",
            () ->
                logger
                    .atWarn()
                    .addKeyValue("key", text)
                    .setCause(new IllegalStateException(text))
                    .log("Job {} failed", text));

    assertThat(output)
        .contains("Job job\\u000aforged", "IllegalStateException: job")
        .doesNotContain("\r", "\u2028", "\u001b");
    assertThat(output.lines().skip(1)).isNotEmpty().allMatch(line -> line.startsWith("\t"));
  }

  private static String captureLog(Path directory, String format, Runnable logCall)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            """
            deployment: test
            site: east
            node: east-1
            data-directory: data
            replicas: 1
            log: {format: %s}
            sites: [{name: east, nodes: [{name: east-1, peer-address: '127.0.0.1:7234'}]}]
            """
                .formatted(format));
    ProcessLogging.configureLogging(ConfigFile.readConfig(file, Map.of()));
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      logCall.run();
    } finally {
      System.setErr(standardError);
    }

    return output.toString(UTF_8);
  }
}
