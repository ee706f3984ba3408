package dev.anabranch.systemtest.differential;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getCountWorkflowExecutionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getListWorkflowExecutionsMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends {@link ListQueries} to Temporal's development server and to one Anabranch node. Each query
 * that Temporal accepts must select the same runs. Anabranch's language is a superset.
 */
@Tag("external")
class ListQueryIT {
  private final Set<String> differences = new ConcurrentSkipListSet<>();

  @Test
  void queriesSelectTheSameRunsAsOnTemporal(@TempDir Path directory) throws IOException {
    try (ComparedServers servers = new ComparedServers(directory)) {
      var temporalSetup = createRuns(servers, servers.startTemporal());
      ProbeClient anabranch = createRuns(servers, servers.startAnabranch()).join();
      ProbeClient temporal = temporalSetup.join();
      Polling.waitUntil(
          "Temporal's index of the last change",
          Duration.ofSeconds(30),
          () ->
              listWorkflowIds(temporal, "TemporalReportedProblems IS NOT NULL")
                  .orElseThrow()
                  .contains("timed-out"));

      List<String> conditions = compareQueries(temporal, anabranch, ListQueries.listConditions());
      List<String> combinations =
          compareQueries(
              temporal, anabranch, ListQueries.combineConditions(conditions, 600, new Random(1)));

      assertThat(String.join("\n", differences)).isEmpty();
      assertThat(conditions).hasSizeGreaterThan(800);
      assertThat(combinations).hasSizeGreaterThan(400);
    }
  }

  private static CompletableFuture<ProbeClient> createRuns(
      ComparedServers servers, String address) {
    Channel channel = servers.connectToServer(address).getRawChannel();
    return CompletableFuture.supplyAsync(
        () -> {
          ListedRuns.registerAttributes(channel);
          ListedRuns.createRuns(channel);
          return new ProbeClient(channel, "");
        },
        Thread::startVirtualThread);
  }

  /** Records the differences, and returns the queries that Temporal accepts. */
  private List<String> compareQueries(
      ProbeClient temporal, ProbeClient anabranch, List<String> queries) {
    return queries.stream()
        .gather(
            Gatherers.mapConcurrent(
                4,
                query -> Optional.of(query).filter(_ -> compareQuery(temporal, anabranch, query))))
        .flatMap(Optional::stream)
        .toList();
  }

  private boolean compareQuery(ProbeClient temporal, ProbeClient anabranch, String query) {
    Optional<List<String>> expectedIds = listWorkflowIds(temporal, query);
    Optional<List<String>> actualIds = listWorkflowIds(anabranch, query);
    if (expectedIds.isEmpty()) {
      return false;
    }
    if (!actualIds.equals(expectedIds)) {
      differences.add("%s: expected %s, got %s".formatted(query, expectedIds, actualIds));
    } else if (countRuns(anabranch, query) != expectedIds.get().size()) {
      differences.add(query + ": the count differs from the list");
    }
    return true;
  }

  /** Returns the sorted IDs, or nothing if the server refuses {@code query} as invalid. */
  private static Optional<List<String>> listWorkflowIds(ProbeClient client, String query) {
    try {
      return Optional.of(
          client
              .callMethod(getListWorkflowExecutionsMethod(), formatQueryField(query))
              .getExecutionsList()
              .stream()
              .map(run -> run.getExecution().getWorkflowId())
              .sorted()
              .toList());
    } catch (StatusRuntimeException failure) {
      assertThat(failure.getStatus().getCode())
          .as("%s: %s", query, failure)
          .isEqualTo(Status.Code.INVALID_ARGUMENT);
      return Optional.empty();
    }
  }

  private static long countRuns(ProbeClient client, String query) {
    return client
        .callMethod(getCountWorkflowExecutionsMethod(), formatQueryField(query))
        .getCount();
  }

  private static String formatQueryField(String query) {
    return "query: '%s'".formatted(TextFormat.escapeBytes(ByteString.copyFromUtf8(query)));
  }
}
