package dev.anabranch.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.server.node.warmup.SyntheticLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StandbyWarmUpTest {
  private static final int BUSY_COUNT = StandbyWarmUp.MIN_TRANSITIONS_PER_INTERVAL;

  private final AtomicInteger decidedCount = new AtomicInteger();
  private final AtomicInteger sampleCount = new AtomicInteger();
  private volatile int replicatedCountPerSample = BUSY_COUNT;
  private volatile boolean isCatchingUp;
  @TempDir private Path directory;

  @Test
  void runsItsStepsAndLeavesNoFile() throws Exception {
    try (StandbyWarmUp warmUp = startWarmUp(50)) {
      waitUntil(() -> !warmUp.isRunning());

      assertThat(warmUp.getRemainingStepCount()).isZero();
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void stopsWhenTheNodeServesRequests() throws Exception {
    try (StandbyWarmUp warmUp = startWarmUp(Integer.MAX_VALUE)) {
      waitUntil(() -> warmUp.getRemainingStepCount() < Integer.MAX_VALUE);
      replicatedCountPerSample = 0;
      decidedCount.set(100 * BUSY_COUNT);

      waitUntil(() -> !Files.exists(directory.resolve(WarmUpDeployment.NAME)));

      assertThat(warmUp.isRunning()).as("waits to continue as a standby").isTrue();
    }
  }

  @Test
  void skipsANodeThatHasServedAsManyRealSteps() throws Exception {
    decidedCount.set(2 * StandbyWarmUp.STEP_COUNT);
    try (StandbyWarmUp warmUp = startWarmUp(50)) {
      waitUntil(() -> sampleCount.get() > 4 || !warmUp.isRunning());

      assertThat(warmUp.getRemainingStepCount()).isEqualTo(50);
    }
  }

  @Test
  void waitsUntilTheNodeHasCaughtUp() throws Exception {
    isCatchingUp = true;
    try (StandbyWarmUp warmUp = startWarmUp(50)) {
      waitUntil(() -> sampleCount.get() > 4 || !warmUp.isRunning());
      assertThat(warmUp.getRemainingStepCount()).isEqualTo(50);

      isCatchingUp = false;

      waitUntil(() -> warmUp.getRemainingStepCount() == 0);
    }
  }

  @Test
  void idleStandbyOnlyDeletesTheFilesOfAnInterruptedWarmUp() throws Exception {
    Files.createDirectories(directory.resolve(WarmUpDeployment.NAME).resolve("node-1"));
    replicatedCountPerSample = BUSY_COUNT - 1;

    try (StandbyWarmUp warmUp = startWarmUp(50)) {
      waitUntil(() -> sampleCount.get() > 2);

      assertThat(warmUp.getRemainingStepCount()).isEqualTo(50);
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void temporaryNodesRefuseOtherClients() throws IOException {
    try (WarmUpDeployment deployment = new WarmUpDeployment()) {
      deployment.startNodes(directory.resolve(WarmUpDeployment.NAME));
      try (var load = new SyntheticLoad(deployment.getClientAddresses(), "Bearer other")) {
        assertThatThrownBy(() -> load.runBatch(1)).hasMessageContaining("UNAUTHENTICATED");
      }
    }
  }

  private StandbyWarmUp startWarmUp(int stepCount) throws IOException {
    var load =
        new StandbyWarmUp.NodeLoad(
            decidedCount::get,
            () -> (double) sampleCount.incrementAndGet() * replicatedCountPerSample,
            () -> isCatchingUp ? sampleCount.get() : 0,
            () -> 0);
    StandbyWarmUp warmUp = new StandbyWarmUp(directory, load, stepCount);
    warmUp.start();
    return warmUp;
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
