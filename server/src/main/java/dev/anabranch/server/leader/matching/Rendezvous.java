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
  /** An evicted queue costs one announcement when it is next used. */
  private static final int MAX_QUEUES_PER_LOOP = 50_000;

  private final MatchingContext context;
  private final List<SequencedMap<QueueKey, RendezvousQueue>> queuesByLoop = new ArrayList<>();

  /** The versions of a queue have the same loop, and share its limits. */
  private final Map<QueueKey, QueueLimiter> limiters = new ConcurrentHashMap<>();

  Rendezvous(MatchingContext context) {
    this.context = context;
    for (int index = 0; index < context.runtime().getDataLoops().size(); index++) {
      queuesByLoop.add(BoundedMap.createLruMap(MAX_QUEUES_PER_LOOP));
    }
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
    SequencedMap<QueueKey, RendezvousQueue> queues = queuesByLoop.get(context.getLoopIndex(key));
    return queues.computeIfAbsent(
        key, _ -> new RendezvousQueue(context, key, () -> getLimiter(key)));
  }

  private QueueLimiter getLimiter(QueueKey key) {
    return limiters.computeIfAbsent(key.removeVersion(), queue -> new QueueLimiter(context, queue));
  }
}
