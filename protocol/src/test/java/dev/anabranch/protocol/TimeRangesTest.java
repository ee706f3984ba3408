package dev.anabranch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Duration;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class TimeRangesTest {
  private static final int MAX_DEPTH = 6;

  @Test
  void scanOfBytesFindsEveryTimeThatReflectionClamps() {
    Random random = new Random(1);
    int clampedCount = 0;
    for (Message prototype :
        List.of(
            GetWorkflowExecutionHistoryResponse.getDefaultInstance(),
            DescribeWorkflowExecutionResponse.getDefaultInstance(),
            DescribeScheduleResponse.getDefaultInstance())) {
      for (int round = 0; round < 2_000; round++) {
        Message message = createMessage(prototype.toBuilder(), 0, random);
        Message expected = TimeRanges.clampStoredValues(message);

        assertThat(TimeRanges.clampStoredBytes(prototype, message.toByteString()))
            .isEqualTo(expected.toByteString());
        clampedCount += expected.equals(message) ? 0 : 1;
      }
    }
    assertThat(clampedCount).isGreaterThan(300);
  }

  /** Follows one random path, so that no second invalid time hides a missed one. */
  private static Message createMessage(Message.Builder builder, int depth, Random random) {
    long seconds = random.nextInt(4) == 0 ? 1 : Long.MAX_VALUE;
    if (builder instanceof Duration.Builder duration) {
      return duration.setSeconds(seconds).build();
    }
    if (builder instanceof Timestamp.Builder timestamp) {
      return timestamp.setSeconds(seconds).build();
    }
    List<FieldDescriptor> fields =
        builder.getDescriptorForType().getFields().stream()
            .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
            .toList();
    if (depth < MAX_DEPTH && !fields.isEmpty()) {
      FieldDescriptor field = fields.get(random.nextInt(fields.size()));
      Message value = createMessage(builder.newBuilderForField(field), depth + 1, random);
      builder.setField(field, field.isRepeated() ? List.of(value) : value);
    }
    return builder.build();
  }
}
