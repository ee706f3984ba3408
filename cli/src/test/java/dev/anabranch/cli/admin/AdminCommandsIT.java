package dev.anabranch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import dev.anabranch.cli.CommandResult;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.link.LinkFault;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's commands against three sites of one process each. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AdminCommandsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(3, 1)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    cluster = LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void namespaceIsCreatedUpdatedAndMovedGracefully() throws IOException {
    runAt("central", "namespace", "create", "billing", "--automatic-failover=false")
        .requireOutput();

    JsonNode updated =
        runAt("east", "namespace", "update", "billing", "--forward-writes", "--json").requireJson();
    String moved =
        runAt("east", "namespace", "failover", "billing", "--to", "west", "--timeout", "60s")
            .requireOutput();

    assertThat(updated.at("/settings/forwardWrites").asBoolean()).isTrue();
    assertThat(
            runAt(
                    "east",
                    "namespace",
                    "update",
                    "billing",
                    "--salvage-by-input-activity-types=Charge,Refund")
                .requireOutput())
        .containsPattern("Salvage by input +Charge, Refund");
    assertThat(
            runAt("east", "namespace", "update", "billing", "--salvage-by-input-activity-types", "")
                .requireOutput())
        .doesNotContain("Salvage by input");
    assertThat(
            runAt("east", "namespace", "update", "billing", "--multi-site-activity-types=Charge")
                .requireOutput())
        .containsPattern("Multi-site +Charge");
    assertThat(
            runAt("east", "namespace", "update", "billing", "--durability=multi-site")
                .requireOutput())
        .containsPattern("Multi-site +every write");
    assertThat(runAt("east", "namespace", "update", "billing", "--durability=global").errorOutput())
        .contains("expected single-site or multi-site");
    assertThat(moved).contains("moved from central to west").contains("graceful");
    assertThat(runAt("east", "namespace", "list").requireOutput())
        .containsPattern("billing +west +12");
    assertThat(runAt("east", "namespace", "failover", "billing", "--to", "north").errorOutput())
        .contains("Site 'north' does not store namespace billing");
  }

  @Test
  void shorterRetentionPrintsWhatItDeletes() throws IOException {
    runAt("east", "namespace", "create", "archive", "--retention=7y").requireOutput();

    assertThat(runAt("east", "namespace", "update", "archive", "--retention=84m").requireOutput())
        .contains(
            "84 minutes",
            "all sites delete the runs with CloseTime <=",
            "archive --retention 2555d",
            "Runs that match now: 0");
    assertThat(runAt("east", "namespace", "update", "archive", "--retention=2w").requireOutput())
        .containsPattern("Retention +14d\n")
        .doesNotContain("delete");
  }

  @Test
  void forcedFailoverIsReportedWithItsRollbacksBranchesAndLateSignals() throws IOException {
    runAt("east", "namespace", "create", "freight", "--automatic-failover=false").requireOutput();
    try (SiteClient east = new SiteClient(cluster.getAddress("east"), "freight");
        SiteClient west = new SiteClient(cluster.getAddress("west"), "freight")) {
      for (String workflowId : List.of("open", "closed")) {
        WorkflowOptions options =
            WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue("none").build();
        east.getWorkflowClient().newUntypedWorkflowStub("Shipment", options).start();
        awaitOutput("winning", "west", "workflow", "branches", workflowId, "-n", "freight");
      }
      cluster.holdReplication("east");
      getWorkflow(east, "open").signal("departed");
      getWorkflow(east, "closed").signal("delayed");

      runAt("west", "namespace", "failover", "freight", "--to", "west", "--force").requireOutput();
      getWorkflow(west, "open").signal("cleared");
      getWorkflow(west, "closed").terminate("test");
      assertThat(runAt("west", "rollback", "list", "-n", "freight").requireOutput())
          .contains("INCOMPLETE: this site still awaits what east wrote")
          .doesNotContain("No rollbacks.");
      assertThat(runAt("west", "namespace", "describe", "freight").requireOutput())
          .containsPattern("Stranded tail +awaited from east");
      CommandResult csv = runAt("west", "rollback", "steps", "-n", "freight", "--csv");
      assertThat(csv.requireOutput()).startsWith("workflow_id,").hasLineCount(1);
      assertThat(csv.errorOutput()).startsWith("INCOMPLETE");
      cluster.heal();
    }

    awaitOutput("delayed", "west", "rollback", "late-signals", "-n", "freight");
    assertThat(runAt("west", "rollback", "late-signals").requireOutput())
        .containsSubsequence("freight", "closed", "delayed");
    JsonNode allRollbacks = runAt("west", "rollback", "list", "--json").requireJson();
    assertThat(allRollbacks.get("rollbacks").findValuesAsText("namespace")).contains("freight");
    assertThat(
            runAt("west", "rollback", "list", "--cursor", allRollbacks.get("cursor").asText())
                .requireOutput())
        .contains("No rollbacks");
    assertSinceSelectsRollback("freight  closed");
    awaitOutput(
        ": reinjected", "west", "rollback", "list", "-n", "freight", "--workflow-id", "open");
    assertThat(runAt("west", "workflow", "branches", "open", "-n", "freight").requireOutput())
        .containsSubsequence(
            "version 10: events 1-2", "|-- version 10", "rolled back", "`-- version 12", "winning");
    JsonNode tip =
        runAt("west", "rollback", "list", "-n", "freight", "--workflow-id", "open", "--json")
            .requireJson()
            .at("/rollbacks/0/losingTipId");
    String losingTip =
        tip.get("failoverVersion").asText() + ":" + tip.get("originSequence").asText();
    assertThat(
            runAt("west", "workflow", "branches", "open", "-n", "freight", "--show", losingTip)
                .requireOutput())
        .containsOnlyOnce("workflow-execution-signaled");
    assertThat(runAt("west", "namespace", "describe", "freight", "--partitions").requireOutput())
        .contains(
            "Failover from east to west: forced, completed",
            "2 stranded events have arrived",
            "1 late signals");
    assertThat(
            runAt("west", "workflow", "retry-steps", "-n", "freight", "--started-at", "east")
                .requireOutput())
        .contains("Retried 0 steps");
    assertThat(runAt("west", "rollback", "dropped-inputs").requireOutput())
        .contains("No dropped inputs");
    assertAlertMetric("AnabranchLateSignals", "freight", 1);
    assertAlertMetric("AnabranchInputsDropped", "freight", 0);
    assertAlertMetric("AnabranchRunsReopened", "freight", 0);
  }

  private static void assertSinceSelectsRollback(String expectedText) throws IOException {
    assertThat(runAt("west", "rollback", "list", "--since", "1h").requireOutput())
        .contains(expectedText);
    assertThat(runAt("west", "rollback", "list", "--since", "1ms").requireOutput())
        .doesNotContain(expectedText);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void operationThatADeclaredLossRollsBackIsListedAndCounted() throws IOException {
    runAt("east", "namespace", "create", "customs").requireOutput();
    try (SiteClient east = new SiteClient(cluster.getAddress("east"), "customs");
        SiteClient west = new SiteClient(cluster.getAddress("west"), "customs")) {
      WorkflowOptions options =
          WorkflowOptions.newBuilder().setWorkflowId("filing").setTaskQueue("none").build();
      east.getWorkflowClient().newUntypedWorkflowStub("Shipment", options).start();
      awaitOutput("winning", "west", "workflow", "branches", "filing", "-n", "customs");
      cluster.addFaults(new LinkFault(LinkFault.Kind.HELD_REPLICATION, LinkFault.OTHERS, "west"));
      getWorkflow(east, "filing").cancel();
      cluster.killSite("east");
      cluster.killSite("central");

      Polling.waitUntil(
          "the declaration",
          TIMEOUT,
          () ->
              runAt("west", "namespace", "declare-lost", "east", "central", "--yes").exitCode()
                  == 0);
      getWorkflow(west, "filing").signal("cleared");
    }
    cluster.heal();
    cluster.restartSite("east");
    cluster.restartSite("central");

    awaitOutput("cancel/", "west", "rollback", "dropped-inputs", "-n", "customs");
    assertThat(runAt("west", "rollback", "dropped-inputs").requireOutput())
        .containsPattern("customs +filing +cancel/\\S+ +workflow-execution-cancel-requested");
    assertAlertMetric("AnabranchInputsDropped", "customs", 1);
  }

  /** Checks at west the counter that the Prometheus rule {@code alertName} evaluates. */
  private static void assertAlertMetric(String alertName, String namespace, double expectedValue)
      throws IOException {
    Matcher rule =
        Pattern.compile("alert: " + alertName + "\\s+expr: .*?(anabranch_\\w+)")
            .matcher(Files.readString(Path.of("../deploy/prometheus/alerts.yaml")));
    assertThat(rule.find()).as("the rule %s exists", alertName).isTrue();
    ClusterStatus.Site site =
        cluster.getStatus().sites().stream()
            .filter(each -> each.name().equals("west"))
            .findFirst()
            .orElseThrow();
    URI metricsUri = URI.create("http://" + site.nodes().getFirst().httpAddress() + "/metrics");
    assertThat(Resources.readLines(metricsUri.toURL(), StandardCharsets.UTF_8))
        .filteredOn(
            line ->
                line.startsWith(rule.group(1)) && line.contains("namespace=\"" + namespace + "\""))
        .singleElement()
        .asString()
        .endsWith(" " + expectedValue);
  }

  private static WorkflowStub getWorkflow(SiteClient site, String workflowId) {
    return site.getWorkflowClient().newUntypedWorkflowStub(workflowId);
  }

  private static void awaitOutput(String expectedText, String site, String... arguments)
      throws IOException {
    Polling.waitUntil(
        expectedText, TIMEOUT, () -> runAt(site, arguments).output().contains(expectedText));
  }

  private static CommandResult runAt(String site, String... arguments) throws IOException {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--address", cluster.getAddress(site)))
            .toArray());
  }
}
