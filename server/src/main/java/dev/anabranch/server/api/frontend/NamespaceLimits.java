package dev.anabranch.server.api.frontend;

import com.google.common.primitives.Doubles;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.leader.matching.TokenBucket;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One namespace's calls in progress on this node, and the rate limits that an operator has set in
 * the namespace's data. Thread-safe.
 */
final class NamespaceLimits {
  static final String START_RATE_KEY = "anabranch.max-starts-per-second-per-node";
  static final String CALL_RATE_KEY = "anabranch.max-calls-per-second-per-node";

  private static final Logger LOGGER = LoggerFactory.getLogger(NamespaceLimits.class);

  private final AtomicInteger callCount = new AtomicInteger();
  private long revision = -1;
  private @Nullable TokenBucket startLimit;
  private @Nullable TokenBucket callLimit;

  AtomicInteger getCallCount() {
    return callCount;
  }

  /** Throws {@code RESOURCE_EXHAUSTED} above a rate limit. Task results have none. */
  void checkRate(NamespaceRecord namespace, CallPriority priority, long nowNanos) {
    if (priority == CallPriority.TASK_RESULT) {
      return;
    }
    synchronized (this) {
      if (namespace.getRevision() > revision) {
        revision = namespace.getRevision();
        startLimit = parseLimit(namespace, START_RATE_KEY, nowNanos);
        callLimit = parseLimit(namespace, CALL_RATE_KEY, nowNanos);
      }
      if (priority == CallPriority.START) {
        takeToken(startLimit, namespace, START_RATE_KEY, nowNanos);
      }
      takeToken(callLimit, namespace, CALL_RATE_KEY, nowNanos);
    }
  }

  private static void takeToken(
      @Nullable TokenBucket limit, NamespaceRecord namespace, String key, long nowNanos) {
    if (limit != null && limit.takeTokens(1, nowNanos) == 0) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_RPS_LIMIT,
          "Namespace %s exceeds its limit %s=%s"
              .formatted(namespace.getName(), key, namespace.getSettings().getDataMap().get(key)));
    }
  }

  private static @Nullable TokenBucket parseLimit(
      NamespaceRecord namespace, String key, long nowNanos) {
    String value = namespace.getSettings().getDataOrDefault(key, "");
    if (value.isEmpty()) {
      return null;
    }
    Double rate = Doubles.tryParse(value);
    if (rate == null || !(rate >= 0) || rate.isInfinite()) {
      LOGGER.warn(
          "Ignoring {}={} of namespace {}: expected a number of at least 0",
          key,
          value,
          namespace.getName());
      return null;
    }
    return new TokenBucket(rate, nowNanos);
  }
}
