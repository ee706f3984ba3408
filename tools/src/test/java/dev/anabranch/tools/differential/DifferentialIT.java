package dev.anabranch.tools.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.tools.cluster.ClusterOptions;
import dev.anabranch.tools.cluster.LocalCluster;
import dev.anabranch.tools.cluster.Polling;
import dev.anabranch.tools.cluster.Ports;
import io.temporal.client.WorkflowClient;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs seeded random programs through the Java SDK on Temporal's development server and on one
 * Anabranch node, and compares results, error types and events. The system properties {@code
 * differential.firstSeed} and {@code differential.seedCount} select the programs.
 */
@Tag("external")
class DifferentialIT {
  private static final int FIRST_SEED = Integer.getInteger("differential.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("differential.seedCount", 54);
  private static final int CONCURRENT_PROGRAM_COUNT = 26;

  @TempDir private Path directory;
  private final Deque<Runnable> cleanupActions = new ArrayDeque<>();

  @AfterEach
  void stopServers() {
    cleanupActions.forEach(Runnable::run);
  }

  @TestFactory
  Stream<DynamicTest> behavesLikeTemporal() throws IOException {
    List<Future<List<String>>> expected = runPrograms(startTemporal());
    List<Future<List<String>>> actual = runPrograms(startAnabranch());
    return IntStream.range(0, SEED_COUNT)
        .mapToObj(
            index ->
                DynamicTest.dynamicTest(
                    "seed " + (FIRST_SEED + index),
                    () ->
                        compareTranscripts(
                            actual.get(index).get(5, TimeUnit.MINUTES),
                            expected.get(index).get(5, TimeUnit.MINUTES))));
  }

  private static void compareTranscripts(List<String> actual, List<String> expected) {
    for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
      assertThat(actual.get(index))
          .as("line %d of %s", index, expected.getFirst())
          .isEqualTo(expected.get(index));
    }
    assertThat(actual).hasSameSizeAs(expected);
  }

  private String startTemporal() throws IOException {
    int port = Ports.findFreeRange(1);
    Process process =
        new ProcessBuilder(
                "temporal",
                "server",
                "start-dev",
                "--headless",
                "--ip",
                "127.0.0.1",
                "--port",
                String.valueOf(port))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("temporal.log").toFile())
            .start();
    cleanupActions.push(process::destroyForcibly);
    Polling.waitUntil(
        "start of Temporal's server", Duration.ofMinutes(1), this::hasTemporalStarted);
    return Ports.formatAddress(port);
  }

  private boolean hasTemporalStarted() {
    try {
      return Files.readString(directory.resolve("temporal.log")).contains("Metrics:");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String startAnabranch() throws IOException {
    ClusterOptions options = ClusterOptions.newBuilder().setSize(1, 1).setPartitionCount(4).build();
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"), options, LocalCluster.Lifetime.THIS_PROCESS);
    cleanupActions.push(cluster::close);
    return cluster.getAddress("east");
  }

  private List<Future<List<String>>> runPrograms(String address) {
    WorkflowServiceStubs service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder().setTarget(address).build());
    cleanupActions.push(service::shutdownNow);
    WorkflowClient client = WorkflowClient.newInstance(service);
    WorkerFactory factory = WorkerFactory.newInstance(client);
    Worker worker =
        factory.newWorker(
            ProgramClient.TASK_QUEUE,
            WorkerOptions.newBuilder()
                .setStickyQueueScheduleToStartTimeout(Duration.ofMinutes(1))
                .setDefaultDeadlockDetectionTimeout(60_000)
                .build());
    worker.registerWorkflowImplementationTypes(ProgramInterpreter.class);
    worker.registerActivitiesImplementations(new ProgramActivities.Implementation());
    factory.start();
    cleanupActions.push(factory::shutdownNow);
    ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_PROGRAM_COUNT);
    cleanupActions.push(executor::shutdownNow);
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .mapToObj(seed -> executor.submit(() -> new ProgramClient(client, seed).runProgram()))
        .toList();
  }
}
