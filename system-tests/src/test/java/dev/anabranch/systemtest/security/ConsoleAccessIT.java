package dev.anabranch.systemtest.security;

import dev.anabranch.systemtest.console.BrowserTests;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
final class ConsoleAccessIT {
  @Test
  void browserSignsInOverTlsAndGetsOnlyItsRole(@TempDir Path directory) throws Exception {
    try (SecureSite site = new SecureSite(directory)) {
      BrowserTests.runTestFile(
          "access.test.js",
          Map.of("CONSOLE_URL", "https://127.0.0.1:" + site.server.getHttpPort() + "/"));
    }
  }
}
