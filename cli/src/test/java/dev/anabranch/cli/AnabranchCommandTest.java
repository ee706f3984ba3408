package dev.anabranch.cli;

import static dev.anabranch.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class AnabranchCommandTest {
  @TempDir Path directory;

  @Test
  void everyCommandHasDescription() {
    assertDescribed(AnabranchCommand.createCommandLine());
  }

  @Test
  void generatesCompletionScript() {
    assertThat(runCommand("completion").requireOutput()).contains("--wan-delay");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          clustr                                      | 2 | anabranch cluster
          cluster up                                  | 2 | --dir
          cluster up --dir DIR --wan-delay soon       | 2 | 'soon': expected a duration
          cluster up --dir DIR --wan-loss 0.01        | 2 | '0.01' is not a percentage
          cluster up --dir DIR --wan-delay 2s..1s     | 1 | maximum round trip is below the minimum
          cluster up --dir DIR --sites 2              | 1 | the site count is 2, expected 1 or 3
          cluster up --dir DIR --base-port 0 --set a=b | 1 | unknown key
          cluster status --dir DIR                    | 1 | holds no cluster
          backup create --dir s3://bucket/east --address 127.0.0.1:0 | 2 | not a URL
          server --config=~/node.yaml                 | 2 | ~ is not expanded
          cluster status --dir=$SITES                 | 2 | variables are not expanded
          cluster status --dir=                       | 2 | the path is empty
          bench --workload hot                        | 2 | long-history
          check --scenario external                   | 1 | --site is required
          """)
  void reportsInvalidInputWithoutStackTrace(String commandLine, int exitCode, String message) {
    CommandResult result =
        runCommand(
            Splitter.on(' ')
                .splitToStream(commandLine)
                .map(argument -> argument.equals("DIR") ? directory : argument)
                .toArray());
    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(result.errorOutput())
        .startsWith("error: ")
        .containsIgnoringCase(message)
        .doesNotContain("\tat ");
  }

  private static void assertDescribed(CommandLine command) {
    assertThat(command.getCommandSpec().usageMessage().description())
        .as(command.getCommandSpec().qualifiedName())
        .isNotEmpty();
    assertThat(command.getUsageMessage()).contains("--help");
    command.getSubcommands().values().forEach(AnabranchCommandTest::assertDescribed);
  }
}
