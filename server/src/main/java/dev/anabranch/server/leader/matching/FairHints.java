package dev.anabranch.server.leader.matching;

import dev.anabranch.protocol.matching.TaskHint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The hints of one queue at its rendezvous node. Not thread-safe.
 *
 * <p>The hints of one priority and fairness key form a lane, oldest first. The lanes of a priority
 * take turns by self-clocked fair queueing: a turn moves its lane back by 1 / weight in virtual
 * time, and a new lane starts that far behind the last turn.
 */
final class FairHints {
  private static final int MAX_LANE_SIZE = 16_384;

  /** The lanes share this many hints equally, and each has at least two. */
  private static final int MAX_HINT_COUNT = 65_536;

  private static final int MAX_LANE_COUNT = MAX_HINT_COUNT / 2;

  /** A leader renews a hint well within this time for as long as its task waits. */
  private static final Duration HINT_LIFETIME = Duration.ofSeconds(20);

  /** A leader with many lanes renews their hints only by a scan. */
  private static final Duration KEYED_HINT_LIFETIME = Duration.ofMinutes(5);

  /** The objects of a hint, of its entry and of its lane. */
  private static final int HINT_OVERHEAD_BYTES = 400;

  private static final Comparator<Lane> TURN_ORDER =
      Comparator.<Lane>comparingDouble(lane -> lane.turnTime)
          .thenComparingLong(lane -> lane.sequence);

  private final ToDoubleFunction<TaskHint> weights;
  private final NavigableMap<Integer, Level> levelsByPriority = new TreeMap<>();
  private final HintMemory memory;
  private int hintCount;
  private long byteCount;
  private int laneCount;
  private long nextSequence;

  private record Offer(long timeNanos, int byteCount) {}

  private static final class Level {
    final Map<String, Lane> lanesByKey = new LinkedHashMap<>();

    /** The lanes that are not blocked. */
    final NavigableSet<Lane> turns = new TreeSet<>(TURN_ORDER);

    double virtualTime;
  }

  private static final class Lane {
    final NavigableMap<TaskHint, Offer> offersByHint = new TreeMap<>(TaskHints.ORDER);
    double turnTime;

    /** The distance of turnTime from the lane's previous turn. */
    double stride;

    long sequence;
  }

  FairHints(ToDoubleFunction<TaskHint> weights, HintMemory memory) {
    this.weights = weights;
    this.memory = memory;
  }

  long getByteCount() {
    return byteCount;
  }

  int getCount() {
    return hintCount;
  }

  boolean isEmpty() {
    return hintCount == 0;
  }

  /** Returns false if there are too many lanes for that of {@code hint}. */
  boolean addHint(TaskHint hint, long nowNanos) {
    return insertHint(hint, nowNanos, /* restoresTurn= */ false);
  }

  /** Adds a hint of {@link #takeHint} again, and gives its lane the turn back. */
  void returnHint(TaskHint hint, long nowNanos) {
    insertHint(hint, nowNanos, /* restoresTurn= */ true);
  }

  /**
   * Removes and returns the next hint that {@code gate} accepts. A lane whose first hint it refuses
   * is blocked until {@link #unblockKey} or {@link #unblockAllKeys}.
   */
  @Nullable TaskHint takeHint(Predicate<TaskHint> gate) {
    for (Level level : levelsByPriority.values()) {
      for (Lane lane = level.turns.pollFirst(); lane != null; lane = level.turns.pollFirst()) {
        TaskHint hint = lane.offersByHint.firstKey();
        if (gate.test(hint)) {
          endTurn(level, lane, hint);
          return hint;
        }
      }
    }
    return null;
  }

  void unblockKey(String fairnessKey) {
    for (Level level : levelsByPriority.values()) {
      Lane lane = level.lanesByKey.get(fairnessKey);
      if (lane != null) {
        unblockLane(level, lane);
      }
    }
  }

  void unblockAllKeys() {
    for (Level level : levelsByPriority.values()) {
      level.lanesByKey.values().forEach(lane -> unblockLane(level, lane));
    }
  }

  /** Moves the next turn of each lane whose weight has changed, and unblocks all lanes. */
  void updateWeights() {
    for (Level level : levelsByPriority.values()) {
      for (Lane lane : level.lanesByKey.values()) {
        double stride = getStride(lane.offersByHint.firstKey());
        if (stride != lane.stride) {
          level.turns.remove(lane);
          lane.turnTime += stride - lane.stride;
          lane.stride = stride;
        }
        unblockLane(level, lane);
      }
    }
  }

  void removeHint(TaskHint hint) {
    Level level = levelsByPriority.get(hint.getPriority());
    Lane lane = level == null ? null : level.lanesByKey.get(hint.getFairnessKey());
    if (level != null && lane != null) {
      releaseOffer(lane.offersByHint.remove(hint));
      if (lane.offersByHint.isEmpty()) {
        removeLane(level, lane, hint);
      }
    }
  }

  /** Also trims the lanes that have grown beyond their share. Returns how many hints it removed. */
  int removeExpiredHints(long nowNanos) {
    int previousCount = hintCount;
    removeFromLanes(
        lane -> {
          Duration lifetime =
              lane.offersByHint.firstKey().getFairnessKey().isEmpty()
                  ? HINT_LIFETIME
                  : KEYED_HINT_LIFETIME;
          removeOffers(lane, (_, offer) -> nowNanos - offer.timeNanos() > lifetime.toNanos());
          trimLane(lane);
        });
    return previousCount - hintCount;
  }

  /**
   * Drops hints until at most {@code maxBytes} remain, and returns their number. Lower priorities
   * go first. Within one, the lanes are shortened, and then those with the latest turns are
   * removed.
   */
  int dropHintsAbove(long maxBytes) {
    int previousCount = hintCount;
    for (Level level : List.copyOf(levelsByPriority.reversed().values())) {
      if (byteCount <= maxBytes) {
        break;
      }
      List<Lane> lanes = new ArrayList<>(level.lanesByKey.values());
      // A blocked lane can start no task, however early its turn is.
      lanes.sort(
          Comparator.<Lane, Boolean>comparing(level.turns::contains)
              .thenComparing(TURN_ORDER.reversed()));
      for (int laneSize = MAX_LANE_SIZE / 2; laneSize > 0 && byteCount > maxBytes; laneSize /= 2) {
        for (Lane lane : lanes) {
          while (lane.offersByHint.size() > laneSize && byteCount > maxBytes) {
            releaseOffer(lane.offersByHint.pollLastEntry().getValue());
          }
        }
      }
      for (int index = 0; index < lanes.size() && byteCount > maxBytes; index++) {
        removeHint(lanes.get(index).offersByHint.firstKey());
      }
    }
    return previousCount - hintCount;
  }

  /** Removes and returns the hints that match {@code filter}. */
  List<TaskHint> removeHints(Predicate<TaskHint> filter) {
    List<TaskHint> hints = new ArrayList<>();
    removeFromLanes(lane -> removeOffers(lane, (hint, _) -> filter.test(hint) && hints.add(hint)));
    return hints;
  }

  /** Returns the ready time of the oldest hint of each priority, in dispatch order. */
  SequencedMap<Integer, Long> getOldestReadyTimes() {
    SequencedMap<Integer, Long> times = new TreeMap<>();
    levelsByPriority.forEach(
        (priority, level) -> {
          for (Lane lane : level.lanesByKey.values()) {
            times.merge(priority, lane.offersByHint.firstKey().getReadyTimeMillis(), Math::min);
          }
        });
    return times;
  }

  private boolean insertHint(TaskHint hint, long nowNanos, boolean restoresTurn) {
    Level level = levelsByPriority.get(hint.getPriority());
    Lane lane = level == null ? null : level.lanesByKey.get(hint.getFairnessKey());
    if (level == null || lane == null) {
      if (laneCount >= MAX_LANE_COUNT) {
        return false;
      }
      level = levelsByPriority.computeIfAbsent(hint.getPriority(), _ -> new Level());
      lane = new Lane();
      level.lanesByKey.put(hint.getFairnessKey(), lane);
      laneCount++;
      lane.stride = getStride(hint);
      scheduleTurn(level, lane, level.virtualTime + lane.stride);
    }
    if (restoresTurn) {
      level.turns.remove(lane);
      scheduleTurn(level, lane, lane.turnTime - getStride(hint));
    }
    // A string takes up to two bytes per character.
    var offer = new Offer(nowNanos, HINT_OVERHEAD_BYTES + 2 * hint.getSerializedSize());
    hintCount++;
    addBytes(offer.byteCount());
    releaseOffer(lane.offersByHint.put(hint, offer));
    trimLane(lane);
    return true;
  }

  private void removeOffers(Lane lane, BiPredicate<TaskHint, Offer> filter) {
    for (var entries = lane.offersByHint.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<TaskHint, Offer> entry = entries.next();
      if (filter.test(entry.getKey(), entry.getValue())) {
        releaseOffer(entry.getValue());
        entries.remove();
      }
    }
  }

  private void releaseOffer(@Nullable Offer offer) {
    if (offer != null) {
      hintCount--;
      addBytes(-offer.byteCount());
    }
  }

  private void addBytes(long delta) {
    byteCount += delta;
    memory.addBytes(delta);
  }

  private void endTurn(Level level, Lane lane, TaskHint hint) {
    releaseOffer(lane.offersByHint.pollFirstEntry().getValue());
    level.virtualTime = Math.max(level.virtualTime, lane.turnTime);
    if (!lane.offersByHint.isEmpty()) {
      lane.stride = getStride(lane.offersByHint.firstKey());
      scheduleTurn(level, lane, lane.turnTime + lane.stride);
      return;
    }
    removeLane(level, lane, hint);
  }

  private void removeLane(Level level, Lane lane, TaskHint hint) {
    laneCount--;
    level.turns.remove(lane);
    level.lanesByKey.remove(hint.getFairnessKey());
    if (level.lanesByKey.isEmpty()) {
      levelsByPriority.remove(hint.getPriority());
    }
  }

  /** A blocked lane saves up no turns. */
  private void unblockLane(Level level, Lane lane) {
    if (!level.turns.contains(lane)) {
      scheduleTurn(level, lane, Math.max(lane.turnTime, level.virtualTime));
    }
  }

  private void scheduleTurn(Level level, Lane lane, double turnTime) {
    lane.turnTime = turnTime;
    lane.sequence = nextSequence++;
    level.turns.add(lane);
  }

  private double getStride(TaskHint hint) {
    return 1 / weights.applyAsDouble(hint);
  }

  private void trimLane(Lane lane) {
    while (lane.offersByHint.size() > Math.min(MAX_LANE_SIZE, MAX_HINT_COUNT / laneCount)) {
      releaseOffer(lane.offersByHint.pollLastEntry().getValue());
    }
  }

  private void removeFromLanes(Consumer<Lane> removal) {
    for (Level level : levelsByPriority.values()) {
      for (Iterator<Lane> lanes = level.lanesByKey.values().iterator(); lanes.hasNext(); ) {
        Lane lane = lanes.next();
        removal.accept(lane);
        if (lane.offersByHint.isEmpty()) {
          lanes.remove();
          level.turns.remove(lane);
          laneCount--;
        }
      }
    }
    levelsByPriority.values().removeIf(level -> level.lanesByKey.isEmpty());
  }
}
