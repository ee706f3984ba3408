package dev.anabranch.server.api.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.frontend.FindWorkersRequest;
import dev.anabranch.protocol.frontend.StoreHeartbeatRequest;
import org.junit.jupiter.api.Test;

final class HeartbeatStoreTest {
  @Test
  void tinyHeartbeatsAreChargedTheirEntries() {
    HeartbeatStore store = new HeartbeatStore(new ManualClock());
    int workerCount = 250_000;
    for (int index = 0; index < workerCount; index++) {
      var request = StoreHeartbeatRequest.newBuilder().setNamespaceId("namespace");
      request.getHeartbeatBuilder().setWorkerInstanceKey(Integer.toString(index));
      store.storeHeartbeat(request.build());
    }

    var request =
        FindWorkersRequest.newBuilder().setNamespaceId("namespace").setMaxCount(workerCount);

    assertThat(store.findWorkers(request.build()).getHeartbeatsCount()).isBetween(100_000, 200_000);
  }
}
