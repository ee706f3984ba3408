package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.matching.TaskHint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The hints that a node has fetched for one queue and not yet given to a poll. Not thread-safe. */
final class FetchedHints {
  /** After this time a hint goes back, because another node can have an idle poll. */
  static final Duration TIMEOUT = Duration.ofMillis(50);

  private final Deque<FetchedHint> hints = new ArrayDeque<>();

  int getCount() {
    return hints.size();
  }

  void addHints(NodeId source, List<TaskHint> newHints, long nowNanos) {
    newHints.forEach(hint -> hints.add(new FetchedHint(source, hint, nowNanos)));
  }

  List<FetchedHint> takeHints(int count) {
    List<FetchedHint> takenHints = new ArrayList<>(count);
    while (takenHints.size() < count) {
      takenHints.add(hints.removeFirst());
    }
    return takenHints;
  }

  /** Removes the hints that have waited for {@link #TIMEOUT}, and returns them by their source. */
  Map<NodeId, List<TaskHint>> takeExpiredHints(long nowNanos) {
    Map<NodeId, List<TaskHint>> hintsBySource = new LinkedHashMap<>();
    while (!hints.isEmpty() && nowNanos - hints.getFirst().fetchNanos() >= TIMEOUT.toNanos()) {
      FetchedHint expired = hints.removeFirst();
      hintsBySource.computeIfAbsent(expired.source(), _ -> new ArrayList<>()).add(expired.hint());
    }
    return hintsBySource;
  }

  record FetchedHint(NodeId source, TaskHint hint, long fetchNanos) {}
}
