package dev.anabranch.server.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/**
 * Consecutive events of one run. {@code nextPageToken} is empty on the last page. {@code history}
 * can hold its events unparsed, so serialize it before reading them.
 */
public record HistoryPage(History history, ByteString nextPageToken) {
  /**
   * Returns {@code events}, then {@code suffix}. Serialized events become unknown fields with the
   * number of {@code History.events}: the result is equal on the wire, but its getters see none.
   */
  static History buildHistory(List<ByteString> events, List<HistoryEvent> suffix) {
    if (events.isEmpty()) {
      return History.newBuilder().addAllEvents(suffix).build();
    }
    UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
    events.forEach(field::addLengthDelimited);
    suffix.forEach(event -> field.addLengthDelimited(event.toByteString()));
    return History.newBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(History.EVENTS_FIELD_NUMBER, field.build())
                .build())
        .build();
  }
}
