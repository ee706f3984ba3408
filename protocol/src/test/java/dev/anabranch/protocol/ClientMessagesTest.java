package dev.anabranch.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ClientMessagesTest {
  private static final Payload SMALLEST_SDK_PAYLOAD =
      Payload.newBuilder().putMetadata("encoding", ByteString.copyFromUtf8("binary/null")).build();

  @Test
  void acceptsManyOfTheSmallestPayloadsOfAnSdk() throws InvalidProtocolBufferException {
    ByteString request = repeatPayload(SMALLEST_SDK_PAYLOAD);

    assertThat(ClientMessages.parseMessage(Payloads.parser(), request).getPayloadsCount())
        .isEqualTo(10_000);
    assertThat(MessageElements.countRequestElements(Payloads.parser(), request)).isEqualTo(20_000);
  }

  @Test
  void refusesManyEmptyPayloads() {
    assertRefused(repeatPayload(Payload.getDefaultInstance()), "20000 bytes have 10000 payloads");
  }

  @Test
  void refusesManyUnknownFieldsInsideAGroup() {
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    for (int fieldNumber = 1; fieldNumber < 10_000; fieldNumber++) {
      fields.mergeVarintField(fieldNumber, 0);
    }
    var group = UnknownFieldSet.Field.newBuilder().addGroup(fields.build()).build();

    assertRefused(
        UnknownFieldSet.newBuilder().addField(1, group).build().toByteString(), "have 10000");
  }

  @Test
  void reportsATruncatedRequest() {
    assertRefused(repeatPayload(SMALLEST_SDK_PAYLOAD).substring(0, 5_000), "truncated");
  }

  @Test
  void truncatesALongDurationInTheMessageAndInItsBytes() throws InvalidProtocolBufferException {
    var parsed =
        ClientMessages.parseWithBytes(
            RespondWorkflowTaskCompletedRequest.parser(),
            createTimerRequest(Long.MAX_VALUE, 5).toByteString());

    var expected = createTimerRequest(TimeRanges.MAX_DURATION_SECONDS, 0);
    assertThat(parsed.message()).isEqualTo(expected);
    assertThat(parsed.bytes()).isEqualTo(expected.toByteString());
  }

  @Test
  void keepsTheBytesOfARequestWithValidTimes() throws InvalidProtocolBufferException {
    ByteString request = createTimerRequest(TimeRanges.MAX_DURATION_SECONDS, 0).toByteString();

    assertThat(
            ClientMessages.parseWithBytes(RespondWorkflowTaskCompletedRequest.parser(), request)
                .bytes())
        .isSameAs(request);
  }

  @Test
  void refusesInvalidNanosecondsAndTimestamps() {
    var schedule = CreateScheduleRequest.newBuilder();
    schedule.getScheduleBuilder().getSpecBuilder().getEndTimeBuilder().setSeconds(Long.MAX_VALUE);

    for (Message request :
        List.of(schedule.build(), createTimerRequest(1, -1), createTimerRequest(0, 1 << 30))) {
      assertThatThrownBy(
              () -> ClientMessages.parseMessage(request.getParserForType(), request.toByteString()))
          .hasMessageMatching("(end_time|start_to_fire_timeout) is not a valid .*");
    }
  }

  private static RespondWorkflowTaskCompletedRequest createTimerRequest(long seconds, int nanos) {
    var request = RespondWorkflowTaskCompletedRequest.newBuilder().setIdentity("worker");
    request
        .addCommandsBuilder()
        .getStartTimerCommandAttributesBuilder()
        .setTimerId("1")
        .getStartToFireTimeoutBuilder()
        .setSeconds(seconds)
        .setNanos(nanos);
    return request.build();
  }

  private static void assertRefused(ByteString request, String expectedMessage) {
    assertThatThrownBy(() -> ClientMessages.parseMessage(Payloads.parser(), request))
        .isInstanceOf(InvalidProtocolBufferException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static ByteString repeatPayload(Payload payload) {
    return Payloads.newBuilder()
        .addAllPayloads(Collections.nCopies(10_000, payload))
        .build()
        .toByteString();
  }
}
