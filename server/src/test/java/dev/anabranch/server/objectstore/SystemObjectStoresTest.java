package dev.anabranch.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.config.NodeConfig;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SystemObjectStoresTest {
  private static final ObjectStoreUrl STALLED_URL = ObjectStoreUrl.parseUrl("file:///stalled");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final ObjectStores stores =
      new SystemObjectStores(new NodeConfig.S3(null, null, null, false));

  /** A file operation would block the carrier of a virtual thread, which other work needs. */
  @Test
  void storeCallRunsOnAPlatformThread() {
    assertThat(stores.callStore(STALLED_URL, _ -> Thread.currentThread().isVirtual()))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(false);
  }

  @Test
  void stalledStoreHoldsABoundedNumberOfCallsAndDelaysNoOtherStore() {
    var recovery = new CompletableFuture<Boolean>();
    int maxCallCount = SystemObjectStores.THREAD_COUNT + SystemObjectStores.MAX_WAITING_CALL_COUNT;
    try {
      for (int index = 0; index < maxCallCount; index++) {
        assertThat(stores.callStore(STALLED_URL, _ -> recovery.join())).isNotDone();
      }

      Throwable refusal = stores.callStore(STALLED_URL, _ -> true).exceptionNow();
      assertThat(ApiException.fromFailure(refusal).getCode()).isEqualTo(Code.UNAVAILABLE);
      assertThat(stores.callStore(ObjectStoreUrl.parseUrl("file:///other"), _ -> true))
          .succeedsWithin(TIMEOUT);
    } finally {
      recovery.complete(true);
    }
  }
}
