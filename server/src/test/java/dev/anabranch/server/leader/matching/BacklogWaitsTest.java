package dev.anabranch.server.leader.matching;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.matching.StartTaskRequest;
import dev.anabranch.server.api.frontend.ManualClock;
import org.junit.jupiter.api.Test;

class BacklogWaitsTest {
  private static final QueueKey QUEUE = QueueKey.forWorkflowTasks("namespace", "shipments");
  private static final QueueKey STICKY_QUEUE = QueueKey.forWorkflowTasks("namespace", "sticky");

  private final ManualClock clock = new ManualClock();
  private boolean isSaturated;
  private final BacklogWaits waits = new BacklogWaits(clock, () -> isSaturated);

  @Test
  void countsWaitOnlyIfEitherNodeIsSaturated() {
    recordWaits(QUEUE, 10, 400, /* isSenderSaturated= */ false);
    assertThat(finishInterval(QUEUE)).isZero();

    recordWaits(QUEUE, 10, 400, /* isSenderSaturated= */ true);
    assertThat(finishInterval(QUEUE)).isEqualTo(400);

    isSaturated = true;
    recordWaits(QUEUE, 10, 300, /* isSenderSaturated= */ false);
    assertThat(finishInterval(QUEUE)).isEqualTo(300);

    clock.advanceTime(IntervalMean.MAX_INTERVAL);
    assertThat(finishInterval(QUEUE)).isZero();
  }

  @Test
  void fastStickyTasksDoNotHideWaitOfNewWorkflows() {
    recordWaits(STICKY_QUEUE, 500, 20, /* isSenderSaturated= */ true);
    recordWaits(QUEUE, 10, 400, /* isSenderSaturated= */ true);

    assertThat(finishInterval(QUEUE)).isEqualTo(400);
  }

  @Test
  void stickyBacklogCountsOnlyForItsNormalQueue() {
    recordWaits(STICKY_QUEUE, 10, 400, /* isSenderSaturated= */ true);

    assertThat(finishInterval(QUEUE)).isEqualTo(400);
    assertThat(waits.getWaitMillis(QueueKey.forWorkflowTasks("namespace", "billing"))).isZero();
  }

  @Test
  void signalsFollowTheWaitOfAllTasksOfTheirOwnQueue() {
    recordWaits(QUEUE, 10, 1_000, /* isSenderSaturated= */ true);
    for (int index = 0; index < 90; index++) {
      waits.recordImmediateStart(QUEUE.namespaceId(), QUEUE.name());
    }
    clock.advanceTime(IntervalMean.INTERVAL);

    assertThat(recordSignals(QUEUE.name())).isEqualTo(100);
    assertThat(recordSignals("billing")).isZero();
  }

  @Test
  void nodeWhoseWorkersAreBehindExpectsTheLongerWait() {
    recordWaits(STICKY_QUEUE, 10, 200, /* isSenderSaturated= */ true);
    clock.advanceTime(IntervalMean.INTERVAL);
    assertThat(waits.getWaitMillisForLocalPolls(QUEUE)).isEqualTo(100);

    recordWaits(STICKY_QUEUE, 10, 200, /* isSenderSaturated= */ true);
    for (int index = 0; index < 10; index++) {
      waits.recordWaitForLocalPoll(createRequest(STICKY_QUEUE, 300, /* isSenderSaturated= */ true));
    }

    assertThat(finishInterval(QUEUE)).isEqualTo(200);
    assertThat(waits.getWaitMillisForLocalPolls(QUEUE)).isEqualTo(250);
  }

  private double recordSignals(String queueName) {
    for (int index = 0; index < 10; index++) {
      waits.recordSignal(QUEUE.namespaceId(), queueName);
    }
    clock.advanceTime(IntervalMean.INTERVAL);
    return waits.getSignaledWaitMillis(QUEUE.namespaceId());
  }

  private void recordWaits(
      QueueKey polledQueue, int taskCount, long waitMillis, boolean isSenderSaturated) {
    for (int index = 0; index < taskCount; index++) {
      waits.recordWait(createRequest(polledQueue, waitMillis, isSenderSaturated));
    }
  }

  private StartTaskRequest createRequest(
      QueueKey polledQueue, long waitMillis, boolean isSenderSaturated) {
    StartTaskRequest.Builder request =
        StartTaskRequest.newBuilder().setIsSenderSaturated(isSenderSaturated);
    request.getPollerBuilder().setQueue(polledQueue.toProto());
    request
        .getHintBuilder()
        .setNormalQueue(QUEUE.name())
        .setReadyTimeMillis(clock.getWallClockMillis() - waitMillis);
    return request.build();
  }

  private double finishInterval(QueueKey queue) {
    clock.advanceTime(IntervalMean.INTERVAL);
    return waits.getWaitMillis(queue);
  }
}
