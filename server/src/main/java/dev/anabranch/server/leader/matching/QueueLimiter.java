package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.namespace.TaskQueueSettings;
import dev.anabranch.server.namespace.TaskQueueLimits;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the configured limits of a task queue to the hints of all its versions, at their
 * rendezvous node. Confined to the queue's loop.
 */
final class QueueLimiter implements SlotLedger.Listener {
  /** A key that is forgotten gets another burst. */
  private static final int MAX_KEY_RATE_COUNT = 65_536;

  private final MatchingContext context;
  private final QueueKey queue;
  private final SlotLedger ledger;

  /** The versions that have hints. */
  private final Set<RendezvousQueue> waitingQueues = new LinkedHashSet<>();

  private final Map<String, TokenBucket> ratesByKey = BoundedMap.createLruMap(MAX_KEY_RATE_COUNT);
  private final Set<String> refillingKeys = new HashSet<>();
  private TaskQueueSettings settings = TaskQueueSettings.getDefaultInstance();
  private @Nullable TokenBucket queueRate;
  private boolean isRefilling;
  private boolean isResumeScheduled;

  QueueLimiter(MatchingContext context, QueueKey queue) {
    this.context = context;
    this.queue = queue;
    this.ledger = new SlotLedger(context, queue, this);
  }

  void updateSettings(TaskQueueSettings newSettings) {
    settings = newSettings;
    OptionalDouble rate = TaskQueueLimits.findRate(settings.getConfig().getQueueRateLimit());
    queueRate = TokenBucket.updateRate(queueRate, rate, context.getNowNanos());
  }

  /** Returns whether this limiter replaces the rate that workers declare. */
  boolean hasQueueRate() {
    return queueRate != null;
  }

  boolean isRateLimited() {
    return isRefilling || !refillingKeys.isEmpty();
  }

  /** Takes the next hint that the limits permit. Without one, {@code source} is resumed later. */
  @Nullable TaskHint takeHint(RendezvousQueue source, FairHints hints) {
    waitingQueues.add(source);
    boolean needsPermit = TaskQueueLimits.hasConcurrencyLimit(settings);
    if (needsPermit
        && (!ledger.prepareGrant()
            || ledger.getSlotCount() >= TaskQueueLimits.getQueueConcurrency(settings))) {
      return null;
    }
    if (queueRate != null && queueRate.takeTokens(1, context.getNowNanos()) == 0) {
      scheduleQueueRefill(queueRate);
      return null;
    }
    TaskHint hint = hints.takeHint(this::admitKey);
    if (hint == null) {
      returnQueueToken();
      return null;
    }
    return hint.toBuilder()
        .setIsMetered(true)
        .setPermitId(needsPermit ? ledger.grantPermit(hint) : 0)
        .build();
  }

  /** Undoes {@link #takeHint} for a hint that has started nothing, and never will. */
  void refundHint(TaskHint hint) {
    returnQueueToken();
    TokenBucket keyRate = ratesByKey.get(hint.getFairnessKey());
    if (keyRate != null) {
      keyRate.returnTokens(1);
      resumeKey(hint.getFairnessKey());
    }
    ledger.freePermit(hint.getPermitId());
  }

  void freePermit(long permitId) {
    ledger.freePermit(permitId);
  }

  @Override
  public void handleFreedSlot(String fairnessKey) {
    resumeKey(fairnessKey);
  }

  @Override
  public void handleActivation() {
    waitingQueues.forEach(source -> source.getHints().unblockAllKeys());
    scheduleResume();
  }

  @Override
  public boolean hasWaitingTasks() {
    waitingQueues.removeIf(source -> source.getHints().isEmpty());
    return !waitingQueues.isEmpty();
  }

  private boolean admitKey(TaskHint hint) {
    String key = hint.getFairnessKey();
    if (ledger.getSlotCount(key) >= TaskQueueLimits.getKeyConcurrency(settings, key)) {
      return false;
    }
    OptionalDouble defaultRate =
        TaskQueueLimits.findRate(settings.getConfig().getFairnessKeysRateLimitDefault());
    if (defaultRate.isEmpty()) {
      return true;
    }
    double rate =
        defaultRate.getAsDouble()
            * TaskQueueLimits.getWeight(settings, key, hint.getFairnessWeight());
    TokenBucket keyRate =
        ratesByKey.computeIfAbsent(key, _ -> new TokenBucket(rate, context.getNowNanos()));
    keyRate.setRate(rate);
    if (keyRate.takeTokens(1, context.getNowNanos()) > 0) {
      return true;
    }
    if (refillingKeys.add(key)) {
      context
          .getLoop(queue)
          .schedule(
              keyRate.getRefillDelay(),
              () -> {
                refillingKeys.remove(key);
                resumeKey(key);
              });
    }
    return false;
  }

  private void returnQueueToken() {
    if (queueRate != null) {
      queueRate.returnTokens(1);
    }
  }

  private void scheduleQueueRefill(TokenBucket rate) {
    if (!isRefilling) {
      isRefilling = true;
      context
          .getLoop(queue)
          .schedule(
              rate.getRefillDelay(),
              () -> {
                isRefilling = false;
                resumeQueues();
              });
    }
  }

  private void resumeKey(String fairnessKey) {
    waitingQueues.forEach(source -> source.getHints().unblockKey(fairnessKey));
    scheduleResume();
  }

  private void scheduleResume() {
    if (!isResumeScheduled) {
      isResumeScheduled = true;
      context.getLoop(queue).execute(this::resumeQueues);
    }
  }

  /** The versions take turns at being first. */
  private void resumeQueues() {
    isResumeScheduled = false;
    if (hasWaitingTasks()) {
      List<RendezvousQueue> sources = List.copyOf(waitingQueues);
      waitingQueues.remove(sources.getFirst());
      waitingQueues.add(sources.getFirst());
      sources.forEach(RendezvousQueue::assignTasks);
    }
  }
}
