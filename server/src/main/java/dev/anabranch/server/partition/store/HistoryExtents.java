package dev.anabranch.server.partition.store;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.storage.ExtentLayout;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.protocol.transition.Transition;
import java.util.Arrays;

/** Keeps all transitions of a workflow ID in one extent of the node's store. */
public final class HistoryExtents {
  /** An extent holds about 400 steps with payloads of 256 bytes. */
  public static final ExtentLayout LAYOUT =
      new ExtentLayout(
          HistoryExtents::getPrefixLength, 32 << 10, 512 << 10, HistoryExtents::isReplacement);

  /** The group number precedes the table. */
  private static final int TABLE_OFFSET = Short.BYTES;

  private static final byte TABLE_PREFIX = PartitionTable.TRANSITION.startKey().build()[0];

  private static final byte[] REPLACEMENT_SUFFIX =
      Transition.newBuilder().setHeartbeatDetailsRemoved(true).build().toByteArray();

  private HistoryExtents() {}

  private static boolean isReplacement(byte[] row) {
    int offset = Math.max(0, row.length - REPLACEMENT_SUFFIX.length);
    return Arrays.equals(row, offset, row.length, REPLACEMENT_SUFFIX, 0, REPLACEMENT_SUFFIX.length);
  }

  private static int getPrefixLength(byte[] key) {
    if (key.length <= TABLE_OFFSET
        || key[TABLE_OFFSET] != TABLE_PREFIX
        || !GroupId.isPartitionKey(key)) {
      return 0;
    }
    int namespaceEnd = KeyParser.findStringEnd(key, TABLE_OFFSET + 1);
    return namespaceEnd == 0 ? 0 : KeyParser.findStringEnd(key, namespaceEnd + Integer.BYTES);
  }
}
