package dev.anabranch.systemtest.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.systemtest.sdk.SdkProcesses.Program;
import dev.anabranch.testkit.cluster.LocalCluster;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the Go, Python and TypeScript examples, as clients and as workers at east and central. Each
 * has one shipment, whose ID is the name of the language.
 */
@Tag("external")
@Timeout(value = 8, unit = TimeUnit.MINUTES)
class ShipmentExampleIT {
  private static final Path EXAMPLES = Path.of("../examples");
  private static final List<String> WORKER_SITES = List.of("east", "central");

  @TempDir private Path directory;
  private final Map<String, Program> programsById = new LinkedHashMap<>();
  private SdkProcesses processes;
  private ThreeSites sites;

  @BeforeEach
  void startWorkers() throws IOException {
    processes = new SdkProcesses(directory);
    sites = new ThreeSites(directory.resolve("cluster"));
    programsById.put("go", processes.buildGo(EXAMPLES.resolve("go")));
    programsById.put(
        "python", processes.installPython(EXAMPLES.resolve("python/main.py"), "requirements.txt"));
    programsById.put(
        "typescript", processes.installTypeScript(EXAMPLES.resolve("typescript/main.ts")));
    for (String id : programsById.keySet()) {
      for (String site : WORKER_SITES) {
        processes.startProgram(id + "-" + site, getProgram(id, site), "worker");
      }
    }
  }

  @AfterEach
  void stopProcesses() {
    processes.close();
    sites.close();
  }

  @Test
  void deliversShipmentsThroughGracefulAndForcedFailovers() throws IOException {
    for (String id : programsById.keySet()) {
      processes.runProgram(id, getProgram(id, "east"), "start", id);
    }
    trackShipments("east", List.of("Singapore"));
    sites.failOver("central", /* force= */ false);
    trackShipments("central", List.of("Singapore", "Colombo"));
    sites.waitUntilReplicated("central");

    sites.getCluster().holdReplication("central");
    strandTracking("central", "Suez", /* expectedStepCount= */ 6);
    sites.failOver("east", /* force= */ true);
    trackShipments("east", List.of("Singapore", "Colombo", "Rotterdam"));
    sites.getCluster().heal();
    waitForRoute("east", List.of("Singapore", "Colombo", "Rotterdam", "Suez"));

    // The workers at central still have the losing branch in their caches.
    sites.failOver("central", /* force= */ false);
    for (String id : programsById.keySet()) {
      checkReceipt(id, processes.runProgram(id, getProgram(id, "central"), "deliver", id, "Leeds"));
      checkRollback(id);
      checkRequests(id);
    }
  }

  private Program getProgram(String id, String site) throws IOException {
    return programsById
        .get(id)
        .withVariable("TEMPORAL_ADDRESS", sites.getCluster().getAddress(site));
  }

  /** Reports the last location of {@code expectedRoute}. */
  private void trackShipments(String site, List<String> expectedRoute) throws IOException {
    for (String id : programsById.keySet()) {
      processes.runProgram(id, getProgram(id, site), "track", id, expectedRoute.getLast());
    }
    waitForRoute(site, expectedRoute);
  }

  /** Reads the history, because a query of these workflows waits while replication is held. */
  private void strandTracking(String site, String location, int expectedStepCount)
      throws IOException {
    for (String id : programsById.keySet()) {
      processes.runProgram(id, getProgram(id, site), "track", id, location);
      sites.waitUntil(
          "the notice of %s for %s".formatted(location, id),
          () -> {
            List<HistoryEvent> history = sites.getSiteClient(site).readHistory(id, "");
            return history.stream()
                        .filter(HistoryEvent::hasActivityTaskCompletedEventAttributes)
                        .count()
                    == expectedStepCount
                && history.getLast().hasWorkflowTaskCompletedEventAttributes();
          });
    }
  }

  private void waitForRoute(String site, List<String> expectedRoute) throws IOException {
    for (String id : programsById.keySet()) {
      var workflow = sites.getClient(site).newUntypedWorkflowStub(id);
      sites.waitUntil(
          "route %s of %s".formatted(expectedRoute, id),
          () -> workflow.query("getRoute", List.class).equals(expectedRoute));
    }
  }

  /** The field names follow the conventions of each language, so only the values are compared. */
  private static void checkReceipt(String id, List<String> output) throws IOException {
    JsonNode receipt = new ObjectMapper().readTree(output.getLast());
    assertThat(ImmutableList.copyOf(receipt.elements()))
        .extracting(value -> value.isArray() ? value.toString() : value.asText())
        .containsExactlyInAnyOrder(
            "customs/" + id,
            "booking/customs/" + id,
            "184000",
            "[\"Singapore\",\"Colombo\",\"Rotterdam\",\"Suez\",\"Leeds\"]");
  }

  private void checkRollback(String id) {
    var request =
        ListRollbacksRequest.newBuilder().setNamespace(LocalCluster.NAMESPACE).setWorkflowId(id);
    List<RollbackRecord> rollbacks =
        sites
            .getSiteClient("central")
            .getAdminService()
            .listRollbacks(request.build())
            .getRollbacksList();
    assertThat(rollbacks).flatMap(RollbackRecord::getStepsList).hasSize(1);
    assertThat(rollbacks).flatMap(RollbackRecord::getInputsList).hasSize(1);
  }

  /** Only the step that was rolled back runs twice. */
  private void checkRequests(String id) throws IOException {
    List<String> output = new ArrayList<>();
    for (String site : WORKER_SITES) {
      output.addAll(processes.readLog(id + "-" + site));
    }
    assertThat(output)
        .filteredOn(line -> line.startsWith("request "))
        .extracting(line -> line.replace("request ", "").replace("/" + id, ""))
        .containsExactlyInAnyOrder(
            "hold",
            "customs",
            "booking/customs",
            "notice/Singapore",
            "notice/Colombo",
            "notice/Suez",
            "notice/Rotterdam",
            "notice/Suez",
            "notice/Leeds",
            "capture/hold");
  }
}
