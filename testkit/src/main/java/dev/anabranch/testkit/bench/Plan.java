package dev.anabranch.testkit.bench;

import java.nio.ByteBuffer;

/**
 * The input of a {@link Script}: its stages, in order. 0 or false omits a stage.
 *
 * @param workflowIndex identifies the workflow to the {@link StepLedger}
 * @param dueTimeMillis the wall-clock time until which to sleep before one more step
 * @param waitsForSignals whether to run a step for each signal but the final one
 */
record Plan(
    int workflowIndex,
    int sequentialStepCount,
    int parallelStepCount,
    long dueTimeMillis,
    boolean waitsForSignals) {
  static final int ENCODED_BYTES = 21;

  static Plan decodeFrom(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Plan(
        buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getLong(), buffer.get() != 0);
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putInt(workflowIndex)
        .putInt(sequentialStepCount)
        .putInt(parallelStepCount)
        .putLong(dueTimeMillis)
        .put((byte) (waitsForSignals ? 1 : 0))
        .array();
  }
}
