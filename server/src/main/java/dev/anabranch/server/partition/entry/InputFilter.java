package dev.anabranch.server.partition.entry;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Shorts;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.partition.WorkflowHeadOrBuilder;
import java.nio.ByteBuffer;

/**
 * The hashes of a workflow's input IDs, in its head. A new signal then needs no read to show that
 * it is not a retry. The hash function is part of the disk format.
 */
public final class InputFilter {
  /** At this size, one new input in 64 is looked up. Beyond it, every input is. */
  private static final int MAX_HASH_COUNT = 1024;

  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  private InputFilter() {}

  /** Returns false only if the workflow has no row for {@code inputId}, staged or committed. */
  public static boolean mayContain(WorkflowHeadOrBuilder head, String inputId) {
    return getMaxRowCount(head, inputId) > 0;
  }

  /** Returns an upper bound of the rows for {@code inputId}: each row has added a hash. */
  public static int getMaxRowCount(WorkflowHeadOrBuilder head, String inputId) {
    if (!head.hasInputHashes()) {
      return Integer.MAX_VALUE;
    }
    short hash = computeHash(inputId);
    ByteBuffer hashes = head.getInputHashes().asReadOnlyByteBuffer();
    int matchCount = 0;
    while (hashes.hasRemaining()) {
      if (hashes.getShort() == hash) {
        matchCount++;
      }
    }
    return matchCount;
  }

  public static void addInput(WorkflowHead.Builder head, String inputId) {
    if (head.getInputHashes().size() >= MAX_HASH_COUNT * Short.BYTES) {
      head.clearInputHashes();
    } else if (head.hasInputHashes()) {
      head.setInputHashes(
          UnsafeByteOperations.unsafeWrap(
              Bytes.concat(
                  head.getInputHashes().toByteArray(), Shorts.toByteArray(computeHash(inputId)))));
    }
  }

  private static short computeHash(String inputId) {
    return (short) ((inputId.hashCode() * HASH_MULTIPLIER) >>> Short.SIZE);
  }
}
