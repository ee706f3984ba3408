package dev.anabranch.server.multisite.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StatusCacheTest {
  private static final Duration SCAN_DURATION = Duration.ofMillis(10);

  private long nowNanos;
  private int storedInputCount;
  private final GroupReader reader = Reflection.newProxy(GroupReader.class, (_, _, _) -> null);
  private final StatusCache cache =
      new StatusCache(
          Reflection.newProxy(NodeClock.class, (_, _, _) -> nowNanos),
          (_, _) -> {
            nowNanos += SCAN_DURATION.toNanos();
            return ReconciliationStatus.newBuilder().setPendingInputCount(storedInputCount).build();
          });

  @Test
  void statusWithUnfinishedWorkIsReusedForItsNamespaceUntilItExpires() {
    assertThat(readInputCount("first", 5)).isEqualTo(5);
    assertThat(readInputCount("first", 4)).isEqualTo(5);

    nowNanos += SCAN_DURATION.multipliedBy(100).toNanos();
    assertThat(readInputCount("first", 3)).isEqualTo(3);
    assertThat(readInputCount("second", 2)).isEqualTo(2);
  }

  @Test
  void statusWithoutUnfinishedWorkIsNotReused() {
    assertThat(readInputCount("first", 0)).isZero();
    assertThat(readInputCount("first", 1)).isEqualTo(1);
  }

  private long readInputCount(String namespaceId, int newStoredInputCount) {
    storedInputCount = newStoredInputCount;
    return cache.readStatus(reader, namespaceId).getPendingInputCount();
  }
}
