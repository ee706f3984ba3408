package dev.anabranch.server.multisite.replication.standby;

import com.google.common.collect.Lists;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.transition.Transition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Starts the reads for received transitions one chunk ahead of the transition being stored. Reads
 * for a whole backlog at once would bypass the pacer, and evict each other from the cache.
 */
final class Lookahead {
  private static final int MAX_BATCH_COUNT = 32;

  private final BiConsumer<String, List<Transition>> readStarter;
  private final Deque<Batch> batches = new ArrayDeque<>();

  private static final class Batch {
    final String namespaceId;
    final List<List<Transition>> chunks;
    int startedIndex;

    Batch(String namespaceId, List<List<Transition>> chunks) {
      this.namespaceId = namespaceId;
      this.chunks = chunks;
    }
  }

  /** {@code readStarter} takes a namespace ID and a chunk. */
  Lookahead(BiConsumer<String, List<Transition>> readStarter) {
    this.readStarter = readStarter;
  }

  /** Takes transitions that will be stored in this order, unless their sender gives up. */
  void addTransitions(String namespaceId, List<Transition> transitions, int chunkSize) {
    List<List<Transition>> chunks = Lists.partition(transitions, chunkSize);
    if (!chunks.isEmpty()) {
      readStarter.accept(namespaceId, chunks.getFirst());
    }
    if (chunks.size() > 1) {
      batches.addLast(new Batch(namespaceId, chunks));
    }
    if (batches.size() > MAX_BATCH_COUNT) {
      batches.removeFirst();
    }
  }

  /**
   * Starts the next chunk of each batch whose last started chunk {@code transition} has reached.
   */
  void advanceTo(Transition transition) {
    for (Iterator<Batch> iterator = batches.iterator(); iterator.hasNext(); ) {
      Batch batch = iterator.next();
      if (TransitionIds.isSame(
          batch.chunks.get(batch.startedIndex).getFirst().getId(), transition.getId())) {
        batch.startedIndex++;
        if (batch.startedIndex == batch.chunks.size() - 1) {
          iterator.remove();
        }
        readStarter.accept(batch.namespaceId, batch.chunks.get(batch.startedIndex));
      }
    }
  }
}
