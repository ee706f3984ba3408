package dev.anabranch.testkit.check.record;

import io.temporal.api.common.v1.Payloads;
import io.temporal.common.converter.DefaultDataConverter;
import java.util.Optional;

/** Converts between payloads and values in the SDK's default encoding. */
public final class SdkPayloads {
  private SdkPayloads() {}

  public static Payloads encodeValue(Object value) {
    return DefaultDataConverter.STANDARD_INSTANCE.toPayloads(value).orElseThrow();
  }

  /** Returns the first payload as a string, or an empty string if there is no payload. */
  public static String decodeText(Payloads payloads) {
    return payloads.getPayloadsCount() == 0
        ? ""
        : DefaultDataConverter.STANDARD_INSTANCE.fromPayloads(
            0, Optional.of(payloads), String.class, String.class);
  }
}
