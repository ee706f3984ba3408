package dev.anabranch.server.matching;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskHint;
import io.micrometer.core.instrument.Counter;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Makes a worker drop a cached run, and then starts the run's task for that same worker. The leader
 * asks for this by returning an eviction task instead of starting the real one. Thread-safe.
 *
 * <p>The worker confirms by failing the eviction task. Older SDKs send nothing if they had not
 * cached the run, and a confirmation can reach another node, so the wait has a timeout. Silence can
 * also mean that the task was lost on its way, so only repeated silence counts as an eviction.
 */
final class CacheEvictions {
  private static final ByteString TOKEN_PREFIX = ByteString.copyFromUtf8("evict/");
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_POLL_CHECK_COUNT = 25;
  private static final int MAX_UNCONFIRMED_ATTEMPTS = 3;

  /** A forgotten stamp costs one more eviction. */
  private static final int MAX_STAMP_COUNT = 20_000;

  private final MatchingContext context;
  private final BiConsumer<PollClaim, TaskHint> taskStarter;
  private final Map<ByteString, Eviction> unconfirmedEvictions = new ConcurrentHashMap<>();
  private final SequencedMap<CachedWorkflow, Stamp> stamps = new LinkedHashMap<>();
  private final Counter evictionCount;

  CacheEvictions(MatchingContext context, BiConsumer<PollClaim, TaskHint> taskStarter) {
    this.context = context;
    this.taskStarter = taskStarter;
    this.evictionCount =
        context.runtime().getMeterRegistry().counter("anabranch.matching.evictions");
  }

  /** Returns the stamp of the worker's last eviction of {@code workflowId}, or the empty string. */
  String getStamp(Poller poller, String workflowId) {
    if (poller.getCacheKey().isEmpty()) {
      return "";
    }
    synchronized (stamps) {
      Stamp stamp = stamps.get(new CachedWorkflow(poller.getCacheKey(), workflowId));
      return stamp != null && stamp.remainingAttempts() <= 0 ? stamp.value() : "";
    }
  }

  void beginEviction(PollClaim claim, TaskHint hint, StartedTask evictionTask) {
    ByteString token = TOKEN_PREFIX.concat(claim.getPoller().getClaimIdBytes());
    // Concatenated protobuf messages parse as their merge.
    ByteString tokenField =
        PollWorkflowTaskQueueResponse.newBuilder().setTaskToken(token).build().toByteString();
    StartedTask.Builder task =
        evictionTask.toBuilder().setResponse(tokenField.concat(evictionTask.getResponse()));
    unconfirmedEvictions.put(token, new Eviction(claim, hint, evictionTask.getEvictionStamp()));
    if (claim.offerTask(task.build())) {
      evictionCount.increment();
      getLoop(claim).schedule(CONFIRMATION_TIMEOUT, () -> finishAttempt(token, false));
    } else {
      unconfirmedEvictions.remove(token);
    }
  }

  /** Returns false if {@code token} does not belong to an eviction task. */
  boolean confirmEviction(ByteString token) {
    finishAttempt(token, true);
    return token.startsWith(TOKEN_PREFIX);
  }

  /** Offers the task again. The leader repeats the eviction unless the stamp is now final. */
  private void finishAttempt(ByteString token, boolean isConfirmed) {
    Eviction eviction = unconfirmedEvictions.remove(token);
    if (eviction == null) {
      return;
    }
    var workflow =
        new CachedWorkflow(
            eviction.claim().getPoller().getCacheKey(), eviction.hint().getWorkflowId());
    synchronized (stamps) {
      Stamp previous = stamps.get(workflow);
      int remainingAttempts =
          previous != null && previous.value().equals(eviction.stamp())
              ? previous.remainingAttempts()
              : MAX_UNCONFIRMED_ATTEMPTS;
      stamps.putLast(
          workflow, new Stamp(eviction.stamp(), isConfirmed ? 0 : remainingAttempts - 1));
      if (stamps.size() > MAX_STAMP_COUNT) {
        stamps.pollFirstEntry();
      }
    }
    startTask(eviction, 1);
  }

  /** If the worker does not poll again, the leader's next offer finds another worker. */
  private void startTask(Eviction eviction, int checkCount) {
    PollClaim nextClaim = eviction.claim().claimPollOfSameWorker();
    if (nextClaim != null) {
      taskStarter.accept(nextClaim, eviction.hint());
    } else if (checkCount < MAX_POLL_CHECK_COUNT) {
      getLoop(eviction.claim())
          .schedule(POLL_CHECK_INTERVAL, () -> startTask(eviction, checkCount + 1));
    }
  }

  private EventLoop getLoop(PollClaim claim) {
    return context.getLoop(claim.getPoll().getRequest().queue());
  }

  private record Eviction(PollClaim claim, TaskHint hint, String stamp) {}

  private record Stamp(String value, int remainingAttempts) {}

  private record CachedWorkflow(String cacheKey, String workflowId) {}
}
