package dev.anabranch.systemtest.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.systemtest.fixture.NpmProjects;
import dev.anabranch.testkit.cluster.Subprocesses;
import java.io.File;
import java.io.IOException;
import java.util.Map;

/** Runs the tests in {@code src/test/console} in headless Chromium. */
public final class BrowserTests {
  private static final File PROJECT_DIRECTORY = new File("src/test/console");

  private BrowserTests() {}

  public static void runTestFile(String fileName, Map<String, String> environment)
      throws IOException {
    NpmProjects.installDependencies(PROJECT_DIRECTORY.toPath());
    ProcessBuilder command =
        new ProcessBuilder("npm", "test", fileName).directory(PROJECT_DIRECTORY);
    command.environment().putAll(environment);
    assertThat(Subprocesses.runCommand(command)).containsPattern("pass [1-9]").contains("fail 0");
  }
}
