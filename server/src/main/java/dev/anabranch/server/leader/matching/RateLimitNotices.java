package dev.anabranch.server.leader.matching;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells every node of the site which queues have a rate limit at this node. Only a rendezvous node
 * enforces a limit, so no partition leader may start an eager task of such a queue. Thread-safe.
 */
final class RateLimitNotices {
  /** Shorter than the time from a node's start until it leads a partition. */
  private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(1);

  /** How long a limit outlasts the timeout of its last poll, and then its last notice. */
  private static final Duration LIFETIME = Duration.ofSeconds(30);

  private final MatchingContext context;
  private final Map<QueueKey, Long> expiryNanosByQueue = new ConcurrentHashMap<>();

  RateLimitNotices(MatchingContext context) {
    this.context = context;
    context
        .transport()
        .subscribe(
            MatchingMethods.REPORT_RATE_LIMIT,
            (_, queue) -> context.overdueQueues().markOverdue(QueueKey.fromProto(queue), LIFETIME));
  }

  void recordPoll(PollRequest request) {
    if (request.maxTasksPerSecond().isEmpty()) {
      return;
    }
    long expiryNanos = context.getNowNanos() + request.timeout().plus(LIFETIME).toNanos();
    if (expiryNanosByQueue.put(request.queue(), expiryNanos) == null) {
      sendNotices(request.queue());
    }
  }

  private void sendNotices(QueueKey queue) {
    long nowNanos = context.getNowNanos();
    Long expiryNanos =
        expiryNanosByQueue.computeIfPresent(
            queue, (_, nanos) -> nanos - nowNanos > 0 ? nanos : null);
    if (expiryNanos == null) {
      return;
    }
    context.sendToSite(MatchingMethods.REPORT_RATE_LIMIT, queue.toProto());
    context.getLoop(queue).schedule(NOTICE_INTERVAL, () -> sendNotices(queue));
  }
}
