package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.protocol.matching.QueueDescription;
import dev.anabranch.protocol.matching.QueueId;
import dev.anabranch.protocol.matching.TaskOffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The task queues for which this node acts as a rendezvous node. Thread-safe. */
final class Rendezvous {
  private static final int QUEUE_OVERHEAD_BYTES = 600;

  private final MatchingContext context;
  private final List<LoopQueues> queuesByLoop = new ArrayList<>();

  /** The versions of a queue have the same loop, and share its limits. */
  private final Map<QueueKey, QueueLimiter> limiters = new ConcurrentHashMap<>();

  Rendezvous(MatchingContext context) {
    this.context = context;
    int loopCount = context.runtime().getDataLoops().size();
    for (int index = 0; index < loopCount; index++) {
      queuesByLoop.add(new LoopQueues(context.runtime().getHeapBytes() / loopCount));
    }
    context
        .runtime()
        .getMeterRegistry()
        .gauge(
            "anabranch.matching.offer.bytes",
            queuesByLoop,
            loops -> loops.stream().mapToLong(each -> each.hintMemory.getByteCount()).sum());
    context
        .transport()
        .subscribe(MatchingMethods.OFFER_TASKS, (source, offer) -> receiveOffer(offer));
    context
        .transport()
        .register(
            MatchingMethods.FETCH_TASKS,
            (source, request) ->
                callQueue(request.getQueue(), queue -> queue.fetchTasks(source, request)));
  }

  /** Adds the age of the queue's backlog to {@code description}. */
  CompletableFuture<QueueDescription> describeBacklog(
      QueueId queueId, QueueDescription.Builder description) {
    return callQueue(
        queueId,
        queue -> {
          queue.describeBacklog(description);
          return description.build();
        });
  }

  private void receiveOffer(TaskOffer offer) {
    QueueKey key = QueueKey.fromProto(offer.getQueue());
    context.getLoop(key).execute(() -> getQueue(key).receiveOffer(offer));
  }

  private <R> CompletableFuture<R> callQueue(QueueId queueId, Function<RendezvousQueue, R> call) {
    QueueKey key = QueueKey.fromProto(queueId);
    CompletableFuture<R> result = new CompletableFuture<>();
    context.getLoop(key).execute(() -> result.complete(call.apply(getQueue(key))));
    return result;
  }

  private RendezvousQueue getQueue(QueueKey key) {
    return queuesByLoop.get(context.getLoopIndex(key)).getQueue(key);
  }

  private QueueLimiter getLimiter(QueueKey key) {
    return limiters.computeIfAbsent(key.removeVersion(), queue -> new QueueLimiter(context, queue));
  }

  /** The queues of one loop. An evicted queue costs one announcement when it is next used. */
  private final class LoopQueues {
    private final SequencedMap<QueueKey, RendezvousQueue> queues =
        BoundedMap.createLruMap(Integer.MAX_VALUE);
    private final HintMemory hintMemory;
    private long freeBytes;

    LoopQueues(long heapBytes) {
      hintMemory = new HintMemory(heapBytes / 8);
      freeBytes = heapBytes / 16;
    }

    RendezvousQueue getQueue(QueueKey key) {
      RendezvousQueue queue = queues.get(key);
      if (queue == null) {
        freeBytes -= estimateBytes(key);
        while (freeBytes < 0) {
          freeBytes += estimateBytes(queues.pollFirstEntry().getKey());
        }
        queue = new RendezvousQueue(context, key, hintMemory, () -> getLimiter(key));
        queues.put(key, queue);
      }
      return queue;
    }

    private static int estimateBytes(QueueKey key) {
      return QUEUE_OVERHEAD_BYTES
          + PollRequest.estimateBytes(key.name())
          + PollRequest.estimateBytes(key.versionId());
    }
  }
}
