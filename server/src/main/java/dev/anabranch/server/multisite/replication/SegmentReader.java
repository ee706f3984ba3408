package dev.anabranch.server.multisite.replication;

import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Concatenates consecutive segments of one origin log, up to a size. Used once, by one thread. */
final class SegmentReader {
  private static final int MAX_RECENT_WORKFLOW_COUNT = 16;

  private final LogSegment.Builder merged = LogSegment.newBuilder();

  /** A step has several transitions close together in the log, and a block read serves them all. */
  private final Map<WorkflowKey, WorkflowRows> recentRows =
      BoundedMap.createFifoMap(MAX_RECENT_WORKFLOW_COUNT);

  private long remainingBytes;
  private @Nullable Watermark unreadableThrough;

  SegmentReader(int maxBytes) {
    this.remainingBytes = maxBytes;
  }

  /** Adds a segment with whole entries. Returns whether there is room for another. */
  boolean addSegment(LogSegment segment) {
    merged.addAllEntries(segment.getEntriesList()).setEnd(segment.getEnd());
    remainingBytes -= segment.getSerializedSize();
    return remainingBytes > 0;
  }

  /** Adds a stored segment, with the transitions that it refers to. Returns whether to continue. */
  boolean addStoredSegment(GroupReader reader, String namespaceId, LogSegment stored) {
    LogSegment.Builder segment = LogSegment.newBuilder().setEnd(stored.getEnd());
    TransitionId.Builder id =
        TransitionId.newBuilder().setFailoverVersion(stored.getEnd().getFailoverVersion());
    long sequence = OriginLog.getFirstSequence(stored);
    for (LogEntry entry : stored.getEntriesList()) {
      id.setOriginSequence(sequence++);
      if (!entry.hasWorkflowId()) {
        segment.addEntries(entry);
        continue;
      }
      WorkflowKey workflow = new WorkflowKey(namespaceId, entry.getWorkflowId());
      byte[] transition =
          recentRows
              .computeIfAbsent(workflow, _ -> new WorkflowRows(reader, workflow))
              .findTransitionRow(id.build());
      if (transition == null) {
        unreadableThrough = stored.getEnd();
        return false;
      }
      segment.addEntries(
          entry.toBuilder().setTransition(UnsafeByteOperations.unsafeWrap(transition)));
    }
    return addSegment(segment.build());
  }

  LogSegment buildSegment() {
    return merged.build();
  }

  /** Returns the end of the segment that stopped the read because a transition has been purged. */
  @Nullable Watermark getUnreadableThrough() {
    return unreadableThrough;
  }
}
