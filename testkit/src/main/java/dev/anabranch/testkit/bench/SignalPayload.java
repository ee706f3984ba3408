package dev.anabranch.testkit.bench;

import java.nio.ByteBuffer;

/**
 * The input of a signal.
 *
 * @param signalIndex counts the workflow's signals from 0
 * @param isFinal whether the workflow is to complete once it has all signals up to this one
 */
record SignalPayload(int signalIndex, long intendedTimeMicros, boolean isFinal) {
  private static final int ENCODED_BYTES = 13;

  static SignalPayload decodeFrom(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new SignalPayload(buffer.getInt(), buffer.getLong(), buffer.get() != 0);
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putInt(signalIndex)
        .putLong(intendedTimeMicros)
        .put((byte) (isFinal ? 1 : 0))
        .array();
  }
}
