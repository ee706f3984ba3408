package dev.anabranch.server.partition.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive events as a serialized {@link History}. Joining, storing and sending them costs
 * nothing per event. Immutable.
 */
public record EncodedEvents(ByteString bytes, int count) {
  public static final EncodedEvents EMPTY = new EncodedEvents(ByteString.EMPTY, 0);

  /** Copies {@code events}, each of which is a serialized {@link HistoryEvent}. */
  public static EncodedEvents copyEvents(List<ByteString> events) {
    if (events.isEmpty()) {
      return EMPTY;
    }
    byte[] bytes = new byte[computeSize(events)];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (ByteString event : events) {
        output.writeBytes(History.EVENTS_FIELD_NUMBER, event);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the events exceed their computed size", exception);
    }
    return new EncodedEvents(UnsafeByteOperations.unsafeWrap(bytes), events.size());
  }

  public static EncodedEvents encodeEvents(List<HistoryEvent> events) {
    return events.isEmpty()
        ? EMPTY
        : new EncodedEvents(
            History.newBuilder().addAllEvents(events).build().toByteString(), events.size());
  }

  public EncodedEvents appendEvents(EncodedEvents suffix) {
    return suffix.count == 0
        ? this
        : new EncodedEvents(bytes.concat(suffix.bytes), count + suffix.count);
  }

  /** Returns the events from {@code startIndex} to before {@code endIndex}, without a copy. */
  EncodedEvents sliceEvents(int startIndex, int endIndex) {
    if (startIndex == endIndex) {
      return EMPTY;
    }
    if (endIndex - startIndex == count) {
      return this;
    }
    return new EncodedEvents(
        bytes.substring(findOffset(startIndex), findOffset(endIndex)), endIndex - startIndex);
  }

  /** Returns each event, serialized. */
  public List<ByteString> splitEvents() {
    List<ByteString> events = new ArrayList<>(count);
    CodedInputStream input = CodedInputStream.newInstance(bytes.toByteArray());
    try {
      while (input.readTag() != 0) {
        events.add(input.readBytes());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the encoded events are malformed", exception);
    }
    return events;
  }

  private int findOffset(int eventIndex) {
    if (eventIndex == 0 || eventIndex == count) {
      return eventIndex == 0 ? 0 : bytes.size();
    }
    CodedInputStream input = bytes.newCodedInput();
    try {
      for (int index = 0; index < eventIndex; index++) {
        input.skipField(input.readTag());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the encoded events are malformed", exception);
    }
    return input.getTotalBytesRead();
  }

  private static int computeSize(List<ByteString> events) {
    int byteCount = 0;
    for (ByteString event : events) {
      byteCount += CodedOutputStream.computeBytesSize(History.EVENTS_FIELD_NUMBER, event);
    }
    return byteCount;
  }
}
