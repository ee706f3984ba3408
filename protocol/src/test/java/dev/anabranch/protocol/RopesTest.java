package dev.anabranch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RopesTest {
  @ParameterizedTest
  @CsvSource({"10, false", "3000, false", "3000, true", "300000, false"})
  void ropeEqualsTheCopy(int historyBytes, boolean hasVarint) {
    var field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFromUtf8("e".repeat(historyBytes)));
    if (hasVarint) {
      field.addVarint(7);
    }
    var response =
        PollWorkflowTaskQueueResponse.newBuilder()
            .setAttempt(2)
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(8, field.build()).build())
            .build();

    assertThat(Ropes.serializeMessage(response).toByteArray()).isEqualTo(response.toByteArray());
  }
}
