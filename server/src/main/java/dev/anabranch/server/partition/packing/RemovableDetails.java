package dev.anabranch.server.partition.packing;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.TransitionRow;
import java.io.IOException;

/**
 * Recognizes the transitions whose heartbeat details or rejected arguments can be removed later.
 * They stay rows, because that removal would otherwise rewrite a block.
 */
public final class RemovableDetails {
  /** Smaller details take about as much space as the rest of their transition, and are kept. */
  public static final int MIN_BYTES = 256;

  private RemovableDetails() {}

  static boolean mayContain(TransitionRow row) {
    CodedInputStream input = CodedInputStream.newInstance(row.bytes(), row.offset(), row.length());
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) != Transition.RECORDS_FIELD_NUMBER) {
          input.skipField(tag);
        } else if (readRecord(input)) {
          return true;
        }
      }
      return false;
    } catch (IOException exception) {
      throw new IllegalStateException(
          "the stored transition " + TransitionIds.formatId(row.getId()) + " is invalid",
          exception);
    }
  }

  private static boolean readRecord(CodedInputStream input) throws IOException {
    int length = input.readRawVarint32();
    int outerLimit = input.pushLimit(length);
    boolean hasDetails = false;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      hasDetails |=
          fieldNumber == TransitionRecord.ACTIVITY_HEARTBEAT_RECORDED_FIELD_NUMBER
              || fieldNumber == TransitionRecord.UPDATE_ADMITTED_FIELD_NUMBER;
      input.skipField(tag);
    }
    input.popLimit(outerLimit);
    return hasDetails && length >= MIN_BYTES;
  }
}
