package dev.anabranch.server.partition.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;

/** Parses stored events for a reset, which copies them into a new run. */
final class InheritedEvents {
  private static final int MARKER_FIELD_NUMBER =
      HistoryEvent.MARKER_RECORDED_EVENT_ATTRIBUTES_FIELD_NUMBER;

  private InheritedEvents() {}

  /**
   * Leaves a marker's attributes serialized, as an unknown field. No applier reads them, and their
   * nested maps are the most expensive part of any event. See journal/operations.md.
   */
  static HistoryEvent parseEvent(ByteString event) {
    try {
      CodedInputStream input = event.newCodedInput();
      while (!input.isAtEnd()) {
        int fieldOffset = input.getTotalBytesRead();
        int tag = input.readTag();
        if (WireFormat.getTagFieldNumber(tag) == MARKER_FIELD_NUMBER) {
          var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(input.readBytes());
          return HistoryEvent.newBuilder()
              .mergeFrom(event.substring(0, fieldOffset))
              .mergeFrom(event.substring(input.getTotalBytesRead()))
              .mergeUnknownFields(
                  UnknownFieldSet.newBuilder().addField(MARKER_FIELD_NUMBER, field.build()).build())
              .build();
        }
        input.skipField(tag);
      }
      return HistoryEvent.parseFrom(event);
    } catch (IOException exception) {
      throw new IllegalStateException(
          "a stored event of " + event.size() + " bytes is invalid", exception);
    }
  }
}
