package dev.anabranch.simulator.client;

import com.google.protobuf.ByteString;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;

/** Converts between text and payloads. All payloads of a simulation are text. */
public final class TextPayloads {
  private TextPayloads() {}

  public static Payloads encodeText(String text) {
    return Payloads.newBuilder()
        .addPayloads(Payload.newBuilder().setData(ByteString.copyFromUtf8(text)))
        .build();
  }

  /** Returns the text of the first payload, or an empty string if there is none. */
  public static String decodeText(Payloads payloads) {
    return payloads.getPayloadsCount() == 0 ? "" : payloads.getPayloads(0).getData().toStringUtf8();
  }
}
