package dev.anabranch.systemtest.differential;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.systemtest.sdk.SdkProcesses;
import dev.anabranch.systemtest.sdk.SdkProcesses.Program;
import io.temporal.client.WorkflowClient;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs seeded random programs through the Java SDK on Temporal's development server and on one
 * Anabranch node, and compares results, error types and events. The system properties {@code
 * differential.firstSeed} and {@code differential.seedCount} select the programs. It also compares
 * scripted {@link Probes}, and clients in Python and Go.
 */
@Tag("external")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DifferentialIT {
  private static final int FIRST_SEED = Integer.getInteger("differential.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("differential.seedCount", 54);
  private static final int CONCURRENT_PROGRAM_COUNT = 26;

  private ComparedServers servers;
  private String temporalAddress;
  private String anabranchAddress;
  private SdkProcesses processes;
  private final Deque<Runnable> cleanupActions = new ArrayDeque<>();

  @BeforeAll
  void startServers(@TempDir Path directory) throws IOException {
    servers = new ComparedServers(directory);
    cleanupActions.push(servers::close);
    temporalAddress = servers.startTemporal();
    anabranchAddress = servers.startAnabranch();
    processes = new SdkProcesses(directory);
    cleanupActions.push(processes::close);
  }

  @AfterAll
  void stopServers() {
    cleanupActions.forEach(Runnable::run);
  }

  @TestFactory
  Stream<DynamicTest> behavesLikeTemporal() {
    List<Future<List<String>>> expected = runPrograms(temporalAddress);
    List<Future<List<String>>> actual = runPrograms(anabranchAddress);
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

  @TestFactory
  Stream<DynamicTest> answersProbesLikeTemporal() {
    Map<String, Future<List<String>>> expected = runProbes(temporalAddress);
    Map<String, Future<List<String>>> actual = runProbes(anabranchAddress);
    return expected.keySet().stream()
        .map(
            name ->
                DynamicTest.dynamicTest(
                    name,
                    () ->
                        compareProbe(
                            name,
                            requireNonNull(actual.get(name)).get(),
                            requireNonNull(expected.get(name)).get())));
  }

  @Test
  void pythonClientObservesTheSameEdgeCases() throws IOException {
    Path script = Path.of("src/test/workers/python/edge_cases.py");
    assertResultsOnBothServers(
        processes.installPython(script, "requirements.txt"),
        "result of zero sleep: 'fired'",
        "result of unset timeouts: 'None None'",
        "result of update without a worker: 'timed out'",
        "result of accepted update: 'timed out'",
        "result of update during a cron wait: 'updated'");
  }

  @Test
  void goClientDescribesAWorkflowWithoutSearchAttributes() throws IOException {
    // The example's module supplies the SDK.
    String source = Path.of("src/test/workers/describe/main.go").toAbsolutePath().toString();
    Program program = new Program(Path.of("../examples/go"), List.of("go", "run", source));
    assertResultsOnBothServers(program, "Running with 0 search attributes");
  }

  private void assertResultsOnBothServers(Program program, String... expectedLines)
      throws IOException {
    assertThat(processes.runProgram("client", program, temporalAddress))
        .as("Temporal")
        .contains(expectedLines);
    assertThat(processes.runProgram("client", program, anabranchAddress))
        .as("Anabranch")
        .contains(expectedLines);
  }

  private Map<String, Future<List<String>>> runProbes(String address) {
    WorkflowServiceStubs service = servers.connectToServer(address);
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    cleanupActions.push(executor::shutdownNow);
    Map<String, Future<List<String>>> transcripts = new TreeMap<>();
    Probes.BY_NAME.forEach(
        (name, probe) -> {
          ProbeClient client = new ProbeClient(service.getRawChannel(), name);
          transcripts.put(
              name, executor.submit(() -> probe.accept(client), client.getTranscript()));
        });
    return transcripts;
  }

  private static void compareProbe(String name, List<String> actual, List<String> expected) {
    assertThat(actual)
        .withFailMessage(
            "%s: only Anabranch has %s; only Temporal has %s",
            name, subtractLines(actual, expected), subtractLines(expected, actual))
        .isEqualTo(expected);
  }

  private static List<String> subtractLines(List<String> lines, List<String> removedLines) {
    List<String> remainingLines = new ArrayList<>(lines);
    removedLines.forEach(remainingLines::remove);
    return remainingLines;
  }

  private static void compareTranscripts(List<String> actual, List<String> expected) {
    for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
      assertThat(actual.get(index))
          .as("line %d of %s", index, expected.getFirst())
          .isEqualTo(expected.get(index));
    }
    assertThat(actual).hasSameSizeAs(expected);
  }

  private List<Future<List<String>>> runPrograms(String address) {
    WorkflowClient client = WorkflowClient.newInstance(servers.connectToServer(address));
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
