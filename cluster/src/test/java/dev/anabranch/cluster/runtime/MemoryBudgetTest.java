package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget(10);

  @Test
  void grantsInOrderAndGrantsAnOversizedReservationAlone() {
    var first = budget.reserveBytes(5);
    var oversized = budget.reserveBytes(20);
    var small = budget.reserveBytes(1);

    first.releaseBytes();
    first.releaseBytes();

    assertThat(oversized.getGrant()).isCompletedWithValue(true);
    assertThat(small.getGrant()).isNotDone();
    assertThat(budget.getReservedBytes()).isEqualTo(20);
  }

  @Test
  void releasedWaiterUnblocksTheNextOne() {
    budget.chargeBytes(5);
    var cancelled = budget.reserveBytes(10);
    var next = budget.reserveBytes(5);

    cancelled.releaseBytes();

    assertThat(cancelled.getGrant()).isCompletedWithValue(false);
    assertThat(next.getGrant()).isCompletedWithValue(true);
  }

  @Test
  void grantsALongQueueWithoutRecursion() {
    var first = budget.reserveBytes(10);
    for (int index = 0; index < 100_000; index++) {
      var reservation = budget.reserveBytes(10);
      Futures.runOnSuccess(reservation.getGrant(), reservation::releaseBytes);
    }

    first.releaseBytes();

    assertThat(budget.getWaitingCount()).isZero();
    assertThat(budget.getReservedBytes()).isZero();
  }
}
