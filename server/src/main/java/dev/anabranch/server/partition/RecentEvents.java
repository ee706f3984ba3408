package dev.anabranch.server.partition;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.EncodedTransition.EncodedEvent;
import dev.anabranch.server.replication.SerializedTransition;
import java.util.ArrayList;
import java.util.List;

/**
 * The serialized events of the current run since its last completed workflow task: the history that
 * a sticky task carries. They are consecutive and end at the run's last event. Immutable.
 */
record RecentEvents(ImmutableList<ByteString> events, int byteCount) {
  static final RecentEvents EMPTY = new RecentEvents(ImmutableList.of(), 0);

  private static final int MAX_EVENT_COUNT = 256;
  private static final int MAX_BYTE_COUNT = 256 << 10;

  /** Returns {@link #EMPTY} if {@code events} are too many or too large. */
  static RecentEvents copyEvents(List<ByteString> events) {
    int byteCount = 0;
    for (ByteString event : events) {
      byteCount += event.size();
    }
    return events.size() > MAX_EVENT_COUNT || byteCount > MAX_BYTE_COUNT
        ? EMPTY
        : new RecentEvents(ImmutableList.copyOf(events), byteCount);
  }

  /** Returns the recent events after {@code transition}, which leaves {@code run} current. */
  RecentEvents addTransition(SerializedTransition transition, RunState run) {
    if (run.getRunId().isEmpty()) {
      return EMPTY;
    }
    List<ByteString> candidates = new ArrayList<>(events.size() + 4);
    if (run.getRunId().equals(transition.message().getRunId())) {
      candidates.addAll(events);
    }
    for (EncodedEvent event : new EncodedTransition(transition.bytes(), run).getEvents()) {
      // A slice would keep the whole transition in the cache.
      candidates.add(ByteString.copyFrom(event.bytes().asReadOnlyByteBuffer()));
    }
    long unseenCount = run.getNextEventId() - 1 - run.getPreviousStartedEventId();
    int firstIndex = (int) Math.max(0, candidates.size() - unseenCount);
    return copyEvents(candidates.subList(firstIndex, candidates.size()));
  }
}
