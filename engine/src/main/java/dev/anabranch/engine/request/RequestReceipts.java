package dev.anabranch.engine.request;

import com.google.common.base.VerifyException;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.transition.CallReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.VersionClaimed;
import org.jspecify.annotations.Nullable;

/** Writes and reads the entries of the request table that are not inputs. */
public final class RequestReceipts {
  private RequestReceipts() {}

  /** Stores {@code result} under {@code key}, which derives from {@link InputIds#forCall}. */
  public static void recordResult(Decision decision, String key, Message result) {
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setVersionClaimed(VersionClaimed.getDefaultInstance())
            .setCall(
                CallReceipt.newBuilder()
                    .setCallId(InputIds.getCallId(key))
                    .setResult(result.toByteString())));
  }

  public static <R> @Nullable R findResult(RequestTable table, String key, Parser<R> parser) {
    InputOccurrence entry = table.findInput(key);
    try {
      return entry == null ? null : parser.parseFrom(entry.getCallResult());
    } catch (InvalidProtocolBufferException e) {
      throw new VerifyException("The result of request " + key + " is malformed", e);
    }
  }
}
