package dev.anabranch.cli.tool;

import static dev.anabranch.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.anabranch.cli.CommandResult;
import dev.anabranch.examples.shipment.Receipt;
import dev.anabranch.examples.shipment.Shipment;
import dev.anabranch.examples.shipment.ShipmentMain;
import dev.anabranch.examples.shipment.ShipmentWorkflow;
import dev.anabranch.examples.shipment.TrackingEvent;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.ManagedProcess;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers, the load generator and Temporal's CLI against one site of three processes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalClusterIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalCluster cluster;
  private static String address;
  private static SiteClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(1, 3)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    cluster = LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
    address = cluster.getAddress("east");
    client = new SiteClient(address, LocalCluster.NAMESPACE);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    client.close();
    JsonNode status = runCommand("cluster", "down", "--dir", directory, "--json").requireJson();
    assertThat(status.findValuesAsText("state")).containsOnly("STOPPED");
    cluster.close();
  }

  @Test
  void killedWorkerRepeatsOnlyTheStepThatWasNotSaved() throws IOException {
    ManagedProcess worker = new ManagedProcess(directory.resolve("worker"));
    Shipment shipment = new Shipment("worker-crash", "Busan", "Leeds", 500);
    try {
      startWorker(worker, "bookCarrier");
      ShipmentWorkflow workflow = ShipmentMain.startShipment(client.getWorkflowClient(), shipment);
      Polling.waitUntil("the booking", TIMEOUT, () -> readSteps(worker).contains("bookCarrier"));
      worker.kill();
      worker.waitForExit();
      workflow.reportTracking(new TrackingEvent("Leeds", true));
      startWorker(worker, "none");

      assertThat(WorkflowStub.fromTyped(workflow).getResult(Receipt.class).route())
          .containsExactly("Leeds");
      assertThat(readSteps(worker))
          .containsExactly(
              "holdPayment",
              "fileCustoms",
              "bookCarrier",
              "bookCarrier",
              "notifyCustomer",
              "capturePayment");
    } finally {
      worker.kill();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "warm, 16, sdk",
    "signals, 10, sdk",
    "timers, 10, autoscaling",
    "cold, 10, protocol",
    "burst, 50, protocol",
    "fanout, 20, protocol",
    "long-history, 60, protocol"
  })
  void benchChecksEveryResult(String workload, int size, String driver) throws IOException {
    Path chart = directory.resolve(workload + ".svg");
    JsonNode report =
        runCommand(
                "bench",
                "--dir=" + directory,
                "--workload=" + workload,
                "--size=" + size,
                "--driver=" + driver,
                "--rate=20",
                "--pollers=2",
                "--warm-up=0",
                "--duration=200ms",
                "--chart=" + chart,
                "--json")
            .requireJson();

    assertThat(report.get("checkedWorkflowCount").asInt()).isPositive();
    assertThat(report.at("/phases/0/cpuMicrosPerStep/active").isNumber()).isTrue();
    assertThat(chart).content().contains("<polyline");
  }

  @Test
  void benchContinuesWithWorkflowsOfEarlierRun() throws IOException {
    Path population = directory.resolve("population");
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      boolean isLastRun = runIndex == 2;
      JsonNode report =
          runCommand(
                  "bench",
                  "--open-workflows=" + 10 * (runIndex + 1),
                  "--complete-population=" + isLastRun,
                  "--dir=" + directory,
                  "--workload=cold",
                  "--size=10",
                  "--history-events=20",
                  "--population=" + population,
                  "--driver=protocol",
                  "--rate=50",
                  "--warm-up=0",
                  "--duration=200ms",
                  "--phases=2",
                  "--json")
              .requireJson();

      assertThat(report.get("phases")).hasSize(2);
      assertThat(report.get("repeatedStepCount").asInt()).isZero();
      if (isLastRun) {
        assertThat(report.get("checkedWorkflowCount").asInt()).isGreaterThanOrEqualTo(10);
        assertThat(population).doesNotExist();
      } else {
        assertThat(population).isNotEmptyFile();
      }
    }
  }

  @Test
  void benchChecksResultsOnSharedQueue() throws IOException {
    JsonNode report =
        runCommand(
                "bench",
                "--dir=" + directory,
                "--shared-queue=shared",
                "--workers=4",
                "--size=8",
                "--rate=20",
                "--warm-up=0",
                "--duration=200ms",
                "--json")
            .requireJson();

    assertThat(report.get("checkedWorkflowCount").asInt()).isPositive();
    assertThat(report.get("failureCount").asInt()).isZero();
  }

  @Test
  void slowdownIsListedUntilHeal() throws IOException {
    JsonNode slowed =
        runCommand("cluster", "slow", "east-1", "--delay=1ms", "--dir", directory, "--json")
            .requireJson();
    JsonNode healed = runCommand("cluster", "heal", "--dir", directory, "--json").requireJson();

    assertThat(slowed.at("/slowdowns/0/node").asText()).isEqualTo("east-1");
    assertThat(healed.get("slowdowns")).isEmpty();
    cluster.waitUntilReady("east-1");
  }

  @ParameterizedTest
  @CsvSource({
    "--resource=network, --relay-node-links",
    "--resource=disk, --emulate-disks",
    "--delay=0, the delay is 0 ms"
  })
  void refusesSlowdownThatItCannotInject(String option, String expectedText) {
    CommandResult result = runCommand("cluster", "slow", "east-1", option, "--dir", directory);

    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput()).contains(expectedText);
  }

  @Test
  void refusesToCutNodeWhoseLinksAreNotRelayed() {
    CommandResult result = runCommand("cluster", "isolate", "east-1", "--dir", directory);
    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput()).contains("--relay-node-links");
  }

  @Test
  @Tag("external")
  void temporalCliStartsSignalsQueriesDescribesAndShows() throws Exception {
    ManagedProcess worker = new ManagedProcess(directory.resolve("cli-worker"));
    try {
      startWorker(worker, "none");
      runTemporalCli(
          "start",
          "--type=ShipmentWorkflow",
          "--task-queue=" + ShipmentWorkflow.TASK_QUEUE,
          "--input={\"id\":\"cli\",\"origin\":\"Busan\",\"destination\":\"Leeds\",\"priceCents\":7}");
      assertThat(runTemporalCli("describe")).contains("ShipmentWorkflow");
      runTemporalCli(
          "signal", "--name=reportTracking", "--input={\"location\":\"Leeds\",\"delivered\":true}");
      assertThat(runTemporalCli("result")).contains("booking/customs/cli");
      assertThat(runTemporalCli("query", "--type=getRoute")).contains("[\"Leeds\"]");
      assertThat(runTemporalCli("show")).contains("WorkflowExecutionSignaled", "COMPLETED");
    } finally {
      worker.kill();
    }
  }

  private static String runTemporalCli(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("temporal", "workflow"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--address=" + address, "--workflow-id=cli"));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static void startWorker(ManagedProcess worker, String blockingStep) throws IOException {
    worker.start(
        ClusterOptions.SHORT_RUN_JVM_OPTIONS,
        LoggingWorkerMain.class.getName(),
        List.of(address, blockingStep));
  }

  private static List<String> readSteps(ManagedProcess worker) throws IOException {
    return Files.readAllLines(worker.getLogFile()).stream()
        .filter(line -> line.startsWith(LoggingWorkerMain.PREFIX))
        .map(line -> line.substring(LoggingWorkerMain.PREFIX.length()))
        .toList();
  }
}
