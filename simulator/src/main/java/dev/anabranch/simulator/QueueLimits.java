package dev.anabranch.simulator;

import dev.anabranch.protocol.admin.UpdateTaskQueueRequest;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest.RateLimitUpdate;
import java.util.random.RandomGenerator;

/**
 * All limits of the activity queue. Each is {@link #UNLIMITED} or not negative.
 *
 * @param rate starts per second
 * @param firstKeyConcurrency replaces {@code keyConcurrency} for {@link #FIRST_KEY}
 */
record QueueLimits(
    int rate, int keyRate, int concurrency, int keyConcurrency, int firstKeyConcurrency) {
  static final int UNLIMITED = -1;
  static final String FIRST_KEY = "first";
  static final QueueLimits NONE =
      new QueueLimits(UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED);
  static final QueueLimits SUSPENDED =
      new QueueLimits(0, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED);
  static final QueueLimits FINAL = new QueueLimits(UNLIMITED, UNLIMITED, 16, 12, 1);

  static QueueLimits drawLimits(RandomGenerator random) {
    return new QueueLimits(
        drawLimit(random, 10),
        drawLimit(random, 6),
        drawLimit(random, 6),
        drawLimit(random, 4),
        drawLimit(random, 2));
  }

  boolean hasConcurrencyLimit() {
    return concurrency != UNLIMITED
        || keyConcurrency != UNLIMITED
        || firstKeyConcurrency != UNLIMITED;
  }

  boolean hasQueueLimit() {
    return rate != UNLIMITED || concurrency != UNLIMITED;
  }

  boolean hasKeyLimit(String fairnessKey) {
    return keyRate != UNLIMITED || getKeyConcurrency(fairnessKey) != UNLIMITED;
  }

  int getKeyConcurrency(String fairnessKey) {
    return fairnessKey.equals(FIRST_KEY) && firstKeyConcurrency != UNLIMITED
        ? firstKeyConcurrency
        : keyConcurrency;
  }

  /** The request sets or removes every limit. */
  UpdateTaskQueueRequest toRequest() {
    var request = UpdateTaskQueueRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    var concurrencyUpdate =
        request
            .getUpdateBuilder()
            .setTaskQueue(RequestFactory.TASK_QUEUE.getName())
            .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY)
            .setUpdateQueueRateLimit(createRateUpdate(rate))
            .setUpdateFairnessKeyRateLimitDefault(createRateUpdate(keyRate))
            .getUpdateQueueConcurrencyLimitBuilder();
    if (concurrency != UNLIMITED) {
      concurrencyUpdate.getConcurrencyLimitBuilder().setConcurrentTasks(concurrency);
    }
    var keyUpdate = request.getKeyConcurrencyBuilder();
    if (keyConcurrency == UNLIMITED) {
      keyUpdate.setUnsetDefault(true);
    } else {
      keyUpdate.setSetDefault(keyConcurrency);
    }
    if (firstKeyConcurrency == UNLIMITED) {
      keyUpdate.addUnsetKeys(FIRST_KEY);
    } else {
      keyUpdate.putSetLimits(FIRST_KEY, firstKeyConcurrency);
    }
    return request.build();
  }

  private static RateLimitUpdate createRateUpdate(int rate) {
    RateLimitUpdate.Builder update = RateLimitUpdate.newBuilder();
    if (rate != UNLIMITED) {
      update.getRateLimitBuilder().setRequestsPerSecond(rate);
    }
    return update.build();
  }

  private static int drawLimit(RandomGenerator random, int bound) {
    return random.nextInt(3) == 0 ? random.nextInt(bound) : UNLIMITED;
  }
}
