package dev.anabranch.server.partition.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the events of one run in a stored transition without parsing them. It yields the bytes of
 * {@link dev.anabranch.engine.state.Transitions#getEvents}, and relies on protobuf's Java
 * serializer writing fields in the order of their numbers.
 */
final class EncodedTransition {
  private final byte[] row;
  private final RunState run;
  private final CodedInputStream input;
  private final List<EncodedEvent> events = new ArrayList<>(4);
  private final int rowOffset;
  private byte[] encodedId = {};
  private boolean isInRun;

  /** {@code bytes} is a serialized {@link HistoryEvent} that shares the row's array. */
  record EncodedEvent(long eventId, ByteString bytes) {}

  /** {@code row} is a transition between the first and the last event of {@code run}. */
  EncodedTransition(byte[] row, RunState run) {
    this(row, 0, row.length, run);
  }

  EncodedTransition(byte[] row, int rowOffset, int rowLength, RunState run) {
    this.rowOffset = rowOffset;
    this.row = row;
    this.run = run;
    this.input = CodedInputStream.newInstance(row, rowOffset, rowLength);
    try {
      readTransition();
    } catch (IOException e) {
      throw new IllegalStateException("a stored row of " + rowLength + " bytes is invalid", e);
    }
  }

  TransitionId getId() {
    return StoredRows.parseRow(TransitionId.parser(), encodedId);
  }

  List<EncodedEvent> getEvents() {
    return events;
  }

  EncodedEvents copyEvents() {
    List<ByteString> encodedEvents = new ArrayList<>(events.size());
    for (EncodedEvent event : events) {
      encodedEvents.add(event.bytes());
    }
    return EncodedEvents.copyEvents(encodedEvents);
  }

  private void readTransition() throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Transition.ID_FIELD_NUMBER -> {
          encodedId = input.readByteArray();
          isInRun = !Arrays.equals(encodedId, run.getFirstTransitionId().toByteArray());
        }
        case Transition.RECORDS_FIELD_NUMBER -> readRecord();
        default -> input.skipField(tag);
      }
    }
  }

  private void readRecord() throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case TransitionRecord.EVENT_FIELD_NUMBER, TransitionRecord.INHERITED_EVENT_FIELD_NUMBER ->
            readEvent();
        case TransitionRecord.RUN_STARTED_FIELD_NUMBER ->
            isInRun = RunStarted.parseFrom(input.readByteArray()).getRunId().equals(run.getRunId());
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outerLimit);
  }

  private void readEvent() throws IOException {
    int length = input.readRawVarint32();
    int offset = input.getTotalBytesRead();
    if (isInRun) {
      if (WireFormat.getTagFieldNumber(input.readTag()) != HistoryEvent.EVENT_ID_FIELD_NUMBER) {
        throw new IOException("an event does not start with its ID");
      }
      events.add(
          new EncodedEvent(
              input.readInt64(), UnsafeByteOperations.unsafeWrap(row, rowOffset + offset, length)));
    }
    input.skipRawBytes(offset + length - input.getTotalBytesRead());
  }
}
