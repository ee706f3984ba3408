package dev.anabranch.testkit.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The input or result of a step: these fields, then incompressible bytes derived from the indexes.
 *
 * @param triggerTimeMicros in an input, the wall-clock time from which to measure the step's
 *     latency, or 0 for the start of the workflow; in a result, when the step returned
 * @param endsSequence in a result, whether the workflow is to omit its remaining sequential steps
 */
record StepPayload(int workflowIndex, int stepIndex, long triggerTimeMicros, boolean endsSequence) {
  private static final int PAYLOAD_BYTES = 256;
  private static final int HEADER_BYTES = 17;

  /** Throws IllegalStateException if any byte after the fields has changed. */
  static StepPayload decodeFrom(byte[] bytes, boolean isResult) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    StepPayload payload =
        new StepPayload(buffer.getInt(), buffer.getInt(), buffer.getLong(), buffer.get() != 0);
    if (!Arrays.equals(bytes, payload.toBytes(isResult))) {
      throw new IllegalStateException("the payload of " + payload + " is corrupt");
    }
    return payload;
  }

  byte[] toBytes(boolean isResult) {
    byte[] bytes = new byte[PAYLOAD_BYTES];
    new SplittableRandom(computeChecksum() + (isResult ? 1 : 0)).nextBytes(bytes);
    ByteBuffer.wrap(bytes, 0, HEADER_BYTES)
        .putInt(workflowIndex)
        .putInt(stepIndex)
        .putLong(triggerTimeMicros)
        .put((byte) (endsSequence ? 1 : 0));
    return bytes;
  }

  /** Returns a hash of the two indexes. */
  long computeChecksum() {
    return new SplittableRandom((long) workflowIndex << 32 | stepIndex).nextLong();
  }
}
