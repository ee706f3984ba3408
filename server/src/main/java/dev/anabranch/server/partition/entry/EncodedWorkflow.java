package dev.anabranch.server.partition.entry;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.server.partition.history.EncodedEvents;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A sealed workflow in a {@code DiskCache}. The encoding starts with the events, so that a step
 * changes only its end: the events, the head row, the head's key, the lengths of those two, and the
 * number of events.
 *
 * @param earlierEvents all events of the current run's last page that {@code headRow} lacks
 */
public record EncodedWorkflow(WorkflowKey key, EncodedEvents earlierEvents, ByteString headRow) {
  private static final int TRAILER_BYTES = 3 * Integer.BYTES;

  /** Returns nothing if {@code value} is another workflow whose key has the same hash. */
  public static Optional<EncodedWorkflow> decode(WorkflowKey key, ByteString value) {
    int keyEnd = value.size() - TRAILER_BYTES;
    ByteBuffer trailer = value.substring(keyEnd).asReadOnlyByteBuffer();
    int headEnd = keyEnd - trailer.getInt();
    int eventsEnd = headEnd - trailer.getInt();
    if (!value.substring(headEnd, keyEnd).equals(encodeKey(key))) {
      return Optional.empty();
    }
    var events = new EncodedEvents(value.substring(0, eventsEnd), trailer.getInt());
    return Optional.of(new EncodedWorkflow(key, events, value.substring(eventsEnd, headEnd)));
  }

  public static long computeKeyHash(WorkflowKey key) {
    return Hashing.farmHashFingerprint64().hashBytes(WorkflowRows.getHeadKey(key)).asLong();
  }

  public ByteString encode() {
    ByteString encodedKey = encodeKey(key);
    ByteBuffer suffix = ByteBuffer.allocate(headRow.size() + encodedKey.size() + TRAILER_BYTES);
    headRow.copyTo(suffix);
    encodedKey.copyTo(suffix);
    suffix.putInt(encodedKey.size()).putInt(headRow.size()).putInt(earlierEvents.count());
    return earlierEvents.bytes().concat(UnsafeByteOperations.unsafeWrap(suffix.array()));
  }

  public WorkflowEntry createEntry() {
    byte[] row = headRow.toByteArray();
    WorkflowEntry entry = new WorkflowEntry(key, StoredRows.parseRow(WorkflowHead.parser(), row));
    entry.countHeadElements(row);
    entry.setEarlierEvents(earlierEvents);
    return entry;
  }

  private static ByteString encodeKey(WorkflowKey key) {
    return UnsafeByteOperations.unsafeWrap(WorkflowRows.getHeadKey(key));
  }
}
