package dev.anabranch.engine.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.reconciliation.ScheduledStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;
import org.junit.jupiter.api.Test;

class TrackedExecutionTest {
  @Test
  void attemptsOfAnActivityShareItsTruncatedInput() {
    var attributes = ActivityTaskScheduledEventAttributes.newBuilder();
    attributes.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFrom(new byte[5_000]));
    TrackedActivity activity = new TrackedActivity(ScheduledStep.newBuilder());

    var first = activity.addExecution(StepExecution.newBuilder(), attributes.build()).buildReport();
    var next = activity.addExecution(StepExecution.newBuilder(), attributes.build()).buildReport();

    assertThat(next.getInput()).isSameAs(first.getInput());
    assertThat(next.getInput().getPayloads(0).getData().size()).isEqualTo(4_096);
    assertThat(next.getTruncated()).isTrue();
  }
}
