package dev.anabranch.tools.simulation.scenario.reconciliation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;

/** The IDs of peer methods, which follow the first byte of a request's frame. */
final class MethodIds {
  static final ByteString FENCE_METHOD_ID = encodeMethodId("replication.fence-versions");

  private MethodIds() {}

  static ByteString encodeMethodId(String methodName) {
    return ByteString.copyFrom(
        Ints.toByteArray(Hashing.murmur3_32_fixed().hashString(methodName, UTF_8).asInt()));
  }
}
