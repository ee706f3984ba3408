package dev.anabranch.server.partition.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.MarkerRecordedEventAttributes;
import io.temporal.api.history.v1.TimerStartedEventAttributes;
import org.junit.jupiter.api.Test;

class InheritedEventsTest {
  private static final Payloads RESULT =
      Payloads.newBuilder()
          .addPayloads(Payload.newBuilder().setData(ByteString.copyFromUtf8("receipt")))
          .build();
  private static final HistoryEvent MARKER =
      HistoryEvent.newBuilder()
          .setEventId(5)
          .setEventType(EventType.EVENT_TYPE_MARKER_RECORDED)
          .setMarkerRecordedEventAttributes(
              MarkerRecordedEventAttributes.newBuilder()
                  .setMarkerName("LocalActivity")
                  .putDetails("result", RESULT))
          .setWorkerMayIgnore(true)
          .build();

  @Test
  void markerKeepsItsContentAndSizeWhenItIsSerializedAgain() throws InvalidProtocolBufferException {
    HistoryEvent inherited = InheritedEvents.parseEvent(MARKER.toByteString());

    assertThat(inherited.hasMarkerRecordedEventAttributes()).isFalse();
    assertThat(inherited.getEventType()).isEqualTo(EventType.EVENT_TYPE_MARKER_RECORDED);
    assertThat(inherited.getSerializedSize()).isEqualTo(MARKER.getSerializedSize());
    assertThat(HistoryEvent.parseFrom(inherited.toByteString())).isEqualTo(MARKER);
  }

  @Test
  void otherEventIsParsedCompletely() {
    HistoryEvent event =
        HistoryEvent.newBuilder()
            .setEventId(5)
            .setTimerStartedEventAttributes(
                TimerStartedEventAttributes.newBuilder().setTimerId("1"))
            .build();

    assertThat(InheritedEvents.parseEvent(event.toByteString())).isEqualTo(event);
  }

  @Test
  void truncatedEventIsRejected() {
    assertThatIllegalStateException()
        .isThrownBy(() -> InheritedEvents.parseEvent(MARKER.toByteString().substring(0, 20)))
        .withMessageContaining("20 bytes");
  }
}
