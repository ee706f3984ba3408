package dev.anabranch.testkit.bench;

import java.nio.ByteBuffer;

/**
 * The result of a {@link Script}.
 *
 * @param stepChecksum the sum of the checksums of the step results that it received
 * @param signalChecksum the sum of the squares of {@code signalIndex + 1} over its signals
 */
record ScriptResult(int stepCount, long stepChecksum, long signalChecksum) {
  private static final int ENCODED_BYTES = 20;

  static ScriptResult computeExpected(int workflowIndex, int stepCount, int signalCount) {
    long stepChecksum = 0;
    for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
      stepChecksum += new StepPayload(workflowIndex, stepIndex, 0, false).computeChecksum();
    }
    long count = signalCount;
    return new ScriptResult(stepCount, stepChecksum, count * (count + 1) * (2 * count + 1) / 6);
  }

  static ScriptResult decodeFrom(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new ScriptResult(buffer.getInt(), buffer.getLong(), buffer.getLong());
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putInt(stepCount)
        .putLong(stepChecksum)
        .putLong(signalChecksum)
        .array();
  }
}
