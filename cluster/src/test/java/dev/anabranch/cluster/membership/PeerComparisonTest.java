package dev.anabranch.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.membership.NodePerformance;
import dev.anabranch.protocol.membership.SlowResource;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerComparisonTest {
  private static final NodePerformance NORMAL =
      NodePerformance.newBuilder()
          .setRoundTripMicros(200)
          .setSchedulingDelayMicros(100)
          .setQueueDelayMicros(500)
          .setSyncMicros(1_000)
          .setCallsPerSecond(1_000)
          .setUtilization(0.4)
          .build();
  private static final NodePerformance QUEUED =
      NORMAL.toBuilder().setQueueDelayMicros(200_000).build();

  @Test
  void longQueueAtTheLoadOfIdlePeersIsASlowCpu() {
    assertThat(compareWith(QUEUED, NORMAL).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_CPU);
  }

  @Test
  void nodeWithAHotPartitionIsNotSlow() {
    NodePerformance hot = QUEUED.toBuilder().setCallsPerSecond(2_000).build();

    assertThat(compareWith(hot, NORMAL).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_NONE);
  }

  @Test
  void bottleneckOfAnOverloadedSiteIsNotSlow() {
    NodePerformance busy = NORMAL.toBuilder().setUtilization(0.65).build();
    NodePerformance full = NORMAL.toBuilder().setUtilization(0.95).build();
    NodePerformance late =
        QUEUED.toBuilder().setSchedulingDelayMicros(50_000).setRoundTripMicros(50_000).build();

    assertThat(compareWith(QUEUED, busy).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_NONE);
    assertThat(compareWith(late, full).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_NONE);
  }

  @Test
  void nodeWhoseProcessorsOtherProcessesTakeIsSlowUntilTheyEnd() {
    NodePerformance busy =
        NORMAL.toBuilder().setUtilization(0.65).setForeignUtilization(0.3).build();
    NodePerformance contended =
        NORMAL.toBuilder().setUtilization(1).setForeignUtilization(0.7).build();
    NodePerformance queued = contended.toBuilder().setQueueDelayMicros(15_000).build();
    NodePerformance overloaded = queued.toBuilder().setForeignUtilization(0.55).build();

    assertThat(compareWith(queued, busy).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_CPU);
    assertThat(compareWith(overloaded, busy).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_NONE);
    assertThat(compareWith(contended, busy).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_NONE);
    assertThat(compareWith(contended, busy).hasRecovered(SlowResource.SLOW_RESOURCE_CPU)).isFalse();
  }

  @Test
  void idleNodeOnSharedProcessorsReturnsAfterAnEvictionForAnotherResource() {
    NodePerformance peer = NORMAL.toBuilder().setUtilization(1).setForeignUtilization(0.55).build();
    NodePerformance idle = peer.toBuilder().setForeignUtilization(0.92).build();

    assertThat(compareWith(idle, peer).hasRecovered(SlowResource.SLOW_RESOURCE_NETWORK)).isTrue();
    assertThat(compareWith(idle, peer).hasRecovered(SlowResource.SLOW_RESOURCE_DISK)).isTrue();
  }

  @Test
  void idleNodeOnSharedProcessorsReturnsAfterAnEvictionForItsCpu() {
    NodePerformance peer = NORMAL.toBuilder().setUtilization(1).setForeignUtilization(0.55).build();
    NodePerformance idle = peer.toBuilder().setForeignUtilization(0.92).build();

    assertThat(compareWith(idle, peer).hasRecovered(SlowResource.SLOW_RESOURCE_CPU)).isTrue();
  }

  @Test
  void starvedNodeOnOvercommittedProcessorsIsSlow() {
    NodePerformance peer = NORMAL.toBuilder().setUtilization(1).setForeignUtilization(0.55).build();
    NodePerformance starved =
        peer.toBuilder().setForeignUtilization(0.98).setSchedulingDelayMicros(500_000).build();

    assertThat(compareWith(starved, peer).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_CPU);
  }

  @Test
  void starvedSiteEvictsOnlyForALatencyBeyondItsQueues() {
    NodePerformance peer = QUEUED.toBuilder().setUtilization(1).setRoundTripMicros(6_600).build();
    NodePerformance late =
        peer.toBuilder().setRoundTripMicros(28_800).setSyncMicros(30_000).build();
    NodePerformance slow = peer.toBuilder().setRoundTripMicros(300_000).build();

    assertThat(compareWith(late, peer).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_NONE);
    assertThat(compareWith(slow, peer).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_NETWORK);
  }

  @Test
  void busySiteEvictsOnlyForALongSchedulingDelay() {
    NodePerformance busy = NORMAL.toBuilder().setUtilization(0.75).build();
    NodePerformance collecting = busy.toBuilder().setSchedulingDelayMicros(24_000).build();
    NodePerformance throttled = busy.toBuilder().setSchedulingDelayMicros(60_000).build();

    assertThat(compareWith(collecting, busy).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_NONE);
    assertThat(compareWith(throttled, busy).findSlowResource())
        .isEqualTo(SlowResource.SLOW_RESOURCE_CPU);
  }

  @Test
  void latencyBetweenTheThresholdsChangesNoState() {
    PeerComparison comparison =
        compareWith(NORMAL.toBuilder().setSyncMicros(15_000).build(), NORMAL);

    assertThat(comparison.findSlowResource()).isEqualTo(SlowResource.SLOW_RESOURCE_NONE);
    assertThat(comparison.hasRecovered(SlowResource.SLOW_RESOURCE_DISK)).isFalse();
  }

  @Test
  void otherResourceDelaysAReturnOnlyIfItWouldEvictTheNode() {
    NodePerformance full = NORMAL.toBuilder().setUtilization(1).build();
    NodePerformance delayed = QUEUED.toBuilder().setSchedulingDelayMicros(15_000).build();

    assertThat(compareWith(delayed, full).hasRecovered(SlowResource.SLOW_RESOURCE_DISK)).isTrue();
    assertThat(compareWith(delayed, full).hasRecovered(SlowResource.SLOW_RESOURCE_NETWORK))
        .isTrue();
    assertThat(compareWith(delayed, full).hasRecovered(SlowResource.SLOW_RESOURCE_CPU)).isFalse();
    assertThat(compareWith(delayed, NORMAL).hasRecovered(SlowResource.SLOW_RESOURCE_DISK))
        .isFalse();
  }

  private static PeerComparison compareWith(NodePerformance node, NodePerformance peer) {
    return new PeerComparison(node, List.of(peer, peer));
  }
}
