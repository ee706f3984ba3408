package dev.anabranch.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void reportsEachSampleInOneRow() {
    Timeline timeline = new Timeline();
    timeline.recordStep(1_000);
    timeline.recordStep(2_000);
    timeline.recordCall(500);
    timeline.recordRefusal();

    assertThat(timeline.takeRow(1_000)).isEqualTo("1000,2,1.0,2.0,2.0,1,0.5,0.5,0.5,1");
    assertThat(timeline.takeRow(2_000)).isEqualTo("2000,0,0.0,0.0,0.0,0,0.0,0.0,0.0,0");
  }
}
