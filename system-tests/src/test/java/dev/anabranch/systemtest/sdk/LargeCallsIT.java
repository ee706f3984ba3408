package dev.anabranch.systemtest.sdk;

import static dev.anabranch.systemtest.sdk.LargeCalls.createPayloads;
import static dev.anabranch.systemtest.sdk.LargeCalls.startCalls;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.LocalCluster;
import io.grpc.Status;
import io.grpc.Status.Code;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payloads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Thousands of concurrent calls at the size limits, against nodes with a heap of 1 GiB. */
@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LargeCallsIT {
  private static final Payloads LARGEST_PAYLOADS = createPayloads(2_000_000);

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static List<String> addresses;

  @AutoClose private final LargeCalls client = new LargeCalls(addresses.getFirst());

  @BeforeAll
  static void startCluster() throws IOException {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(1, 3)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"), options, LocalCluster.Lifetime.THIS_PROCESS);
    addresses = listRunningNodes().stream().map(ClusterStatus.Node::address).toList();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void requireRunningNodes() throws IOException {
    assertThat(listRunningNodes()).hasSameSizeAs(addresses);
  }

  @Test
  void answersConcurrentReadsOfALargeHistory() {
    client.startWorkflow("read", start -> start.setInput(LARGEST_PAYLOADS)).join();

    // The limit on the unread responses of one connection must not be what protects the heap.
    List<LargeCalls> connections =
        IntStream.range(0, 30)
            .mapToObj(index -> new LargeCalls(addresses.get(index % addresses.size())))
            .toList();

    Map<Code, Long> outcomes =
        startCalls(1_000, index -> connections.get(index % connections.size()).readHistory("read"))
            .join();

    connections.forEach(LargeCalls::close);
    assertThat(outcomes).containsOnlyKeys(Code.OK);
  }

  @Test
  void listsRunsWithLargeMemosInOrder() {
    Memo memo = Memo.newBuilder().putFields("data", LARGEST_PAYLOADS.getPayloads(0)).build();
    List<String> expectedIds = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      Memo runMemo = index % 3 == 0 ? Memo.getDefaultInstance() : memo;
      client.startWorkflow("memo-" + index, start -> start.setMemo(runMemo)).join();
      expectedIds.addFirst("memo-" + index);
    }

    List<String> listedIds = new ArrayList<>();
    ByteString pageToken = ByteString.EMPTY;
    do {
      var page = client.listWorkflows("WorkflowId STARTS_WITH 'memo-'", pageToken).join();
      page.getExecutionsList().forEach(run -> listedIds.add(run.getExecution().getWorkflowId()));
      pageToken = page.getNextPageToken();
    } while (!pageToken.isEmpty());

    assertThat(listedIds).isEqualTo(expectedIds);
  }

  @Test
  void deliversEveryQueuedActivityWithALargeInput() throws InterruptedException {
    int activityCount = 200;
    Payloads input = createPayloads(1_000_000);
    for (int index = 0; index < activityCount; index++) {
      client.scheduleActivity("queued-" + index, "queued", input);
    }

    CountDownLatch undelivered = new CountDownLatch(activityCount);
    for (int index = 0; index < 64; index++) {
      pollUntilDelivered(undelivered);
    }

    assertThat(undelivered.await(1, TimeUnit.MINUTES)).as("%s", undelivered).isTrue();
  }

  @Test
  void survivesAMixOfCallsAtTheSizeLimits() {
    int workflowCount = 60;
    for (int index = 0; index < workflowCount; index++) {
      client.scheduleActivity("mix-" + index, "mix", LARGEST_PAYLOADS);
    }

    List<LargeCalls> connections =
        addresses.stream()
            .map(address -> new LargeCalls(address, /* timeoutSeconds= */ 8))
            .toList();
    List<CompletableFuture<Map<Code, Long>>> outcomes = new ArrayList<>();
    for (LargeCalls calls : connections) {
      outcomes.add(
          startCalls(
              1_000,
              _ ->
                  calls
                      .pollActivity("mix")
                      .thenCompose(
                          token ->
                              token.isEmpty()
                                  ? CompletableFuture.completedFuture(true)
                                  : calls
                                      .completeActivity(token, LARGEST_PAYLOADS)
                                      .thenApply(_ -> true))));
      outcomes.add(startCalls(1_000, index -> calls.readHistory("mix-" + index % workflowCount)));
      outcomes.add(startCalls(1_000, _ -> calls.listWorkflows("", ByteString.EMPTY)));
      outcomes.add(
          startCalls(
              workflowCount, index -> calls.queryWorkflow("mix-" + index, LARGEST_PAYLOADS)));
    }

    assertThat(Futures.collectAll(outcomes).join())
        .flatMap(Map::keySet)
        .isSubsetOf(Code.OK, Code.RESOURCE_EXHAUSTED, Code.DEADLINE_EXCEEDED, Code.UNAVAILABLE);
    connections.forEach(LargeCalls::close);
    assertThat(client.readHistory("mix-0").join().getHistory().getEventsList()).isNotEmpty();
  }

  @Tag("external")
  @ParameterizedTest
  @CsvSource({"200, 1000000", "500, 400000"})
  void savesSimultaneousLargeResultsOfAGoWorker(int resultCount, int resultBytes)
      throws IOException {
    try (SdkProcesses processes = new SdkProcesses(directory)) {
      var program = processes.buildGo(Path.of("src/test/workers/go-results"));

      List<String> output =
          processes.runProgram(
              "go",
              program,
              "-address=" + addresses.getFirst(),
              "-count=" + resultCount,
              "-bytes=" + resultBytes);

      assertThat(output).contains("saved " + resultCount + " results");
    }
  }

  private void pollUntilDelivered(CountDownLatch undelivered) {
    Futures.handleOutcome(
        client.pollActivity("queued"),
        (token, failure) -> {
          if (failure == null && !token.isEmpty()) {
            undelivered.countDown();
          }
          boolean canPoll =
              failure == null || Status.fromThrowable(failure).getCode() == Code.RESOURCE_EXHAUSTED;
          if (canPoll && undelivered.getCount() > 0) {
            pollUntilDelivered(undelivered);
          }
        });
  }

  private static List<ClusterStatus.Node> listRunningNodes() throws IOException {
    return cluster.getStatus().sites().getFirst().getRunningNodes();
  }
}
