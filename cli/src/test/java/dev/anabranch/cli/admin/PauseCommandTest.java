package dev.anabranch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PauseCommandTest {
  private static final String FILTER = "WorkflowId = 'a order by b'";

  @ParameterizedTest
  @ValueSource(strings = {"", ";", " order by CloseTime", " ORDER BY `StartTime` DESC ; "})
  void listsTheOldestRunFirstSoThatSuccessorsFollow(String suffix) {
    assertThat(PauseCommand.orderByStartTime(FILTER + suffix))
        .isEqualToNormalizingWhitespace(FILTER + " ORDER BY StartTime ASC");
  }
}
