package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.ObjectStores;
import dev.anabranch.simulator.scenario.VirtualObjectStore;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An index of three levels, complete and with missing or damaged objects. */
class BatchIndexTest {
  private static final int BATCH_COUNT = 4096 + 256 + 2 * 16 + 3;
  private static final int RUNS_PER_BATCH = 2;
  private static final String URL = "s3://bucket";

  private final VirtualObjectStore store = new VirtualObjectStore();
  private final SyntheticArchive synthetic =
      new SyntheticArchive(
          new ObjectStores() {
            @Override
            public ObjectStore openStore(ObjectStoreUrl url) {
              return store.openStore(url);
            }

            @Override
            public Executor getExecutor(ObjectStoreUrl url) {
              return Runnable::run;
            }
          },
          URL);

  BatchIndexTest() {
    IntStream.range(0, BATCH_COUNT)
        .forEach(number -> synthetic.appendBatch(number, RUNS_PER_BATCH));
  }

  @Test
  void searchReadsOneObjectPerBlock() {
    synthetic.writeIndex(BATCH_COUNT);

    for (long run = 0; run < BATCH_COUNT * RUNS_PER_BATCH; run += 5) {
      long earlierCount = store.getCallCount();
      assertThat(synthetic.findBatches(run)).containsExactly(run / RUNS_PER_BATCH);
      // The marker, two listings, the absent next batch and its shard, four shards, three
      // manifests.
      assertThat(store.getCallCount() - earlierCount).isEqualTo(12);
    }
    assertThat(synthetic.findBatches(-1)).isEmpty();
    assertThat(skipBatches(Range.closed(5000L, 5001L))).isEqualTo(2500 / 16 * 16);
    assertThat(skipBatches(Range.atLeast(100_000L))).isEqualTo(BATCH_COUNT - 3);
  }

  @Test
  void missingAndDamagedShardsChangeNoResult() {
    synthetic.writeIndex(BATCH_COUNT);
    Random random = new Random(1);
    Map<String, ByteString> shards = store.getObjects().tailMap(URL + "/id/index/");
    shards.keySet().removeIf(_ -> random.nextInt(3) == 0);
    shards.replaceAll((_, shard) -> random.nextInt(100) == 0 ? shard.substring(1) : shard);

    for (long run = 0; run < BATCH_COUNT * RUNS_PER_BATCH; run += 401) {
      assertThat(synthetic.findBatches(run)).containsExactly(run / RUNS_PER_BATCH);
    }
  }

  @Test
  void batchThatWasDamagedBeforeItsIndexIsACandidateForEveryKey() {
    store.getObjects().remove(URL + "/id/batches/0/000000/000000007.binpb");
    synthetic.writeIndex(BATCH_COUNT);

    assertThat(synthetic.findBatches(100)).containsExactly(7L, 50L);
    assertThat(skipBatches(Range.atLeast(100_000L))).isZero();
  }

  private long skipBatches(Range<Long> closeMillis) {
    return synthetic
        .archive
        .runTask((_, index) -> index.skipBatches(0, BATCH_COUNT, closeMillis))
        .join();
  }
}
