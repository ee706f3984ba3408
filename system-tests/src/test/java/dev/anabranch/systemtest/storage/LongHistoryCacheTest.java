package dev.anabranch.systemtest.storage;

import static dev.anabranch.server.partition.history.HistoryPage.MAX_PAGE_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.protocol.partition.HistoryPageToken;
import dev.anabranch.server.partition.context.DiskCacheDirectory;
import dev.anabranch.server.partition.context.PackingOptions;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.server.partition.history.HistoryTokens;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Histories of several pages in the disk cache. The memory holds only one workflow. */
final class LongHistoryCacheTest extends ThreeSiteFixture {
  private static final String OTHER_WORKFLOW_ID = "other";
  private static final int EVENTS_PER_ACTIVITY = 3;

  private final VirtualDisk disk = east.getNodes().getFirst().getMachine().getDisk();

  LongHistoryCacheTest() {
    super(
        OPTIONS.withPartition(
            PartitionOptions.DEFAULTS
                .withCacheBytes(0)
                .withPacking(new PackingOptions(8 << 10, 16))));
    east.startWorker();
    east.getClient().startWorkflow(OTHER_WORKFLOW_ID, AWAIT_RELEASE);
  }

  @Test
  void replayOfAGrowingHistoryNeedsNoReadOfTheStore() {
    startWorkflow(2 * MAX_PAGE_SIZE);
    List<HistoryEvent> expected = readAfterWakeUp();
    sendSignal(east, "later");
    scenario.runFor(Duration.ofSeconds(5));
    long storeLoadCount = countStoreLoads();
    String pageFile = "pages/" + GroupId.forPartition(0).getNumber();
    disk.overwriteFile(pageFile, 0, new byte[(int) disk.getFileSize(pageFile)]);

    assertThat(readAfterWakeUp())
        .hasSizeGreaterThan(expected.size())
        .isEqualTo(readInReverse(west));
    assertThat(countStoreLoads()).isEqualTo(storeLoadCount);
  }

  /** A reverse read never uses the cache. */
  @Test
  void cachedHistoryEqualsTheStoredOneAcrossTheEndOfAPage() {
    var random = new SplittableRandom(1);
    startWorkflow(MAX_PAGE_SIZE * 4 / 5);
    List<HistoryEvent> events = List.of();
    while (events.size() < MAX_PAGE_SIZE + 50) {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "padded").toBuilder();
        String padding = "x".repeat(1 << random.nextInt(13));
        signal
            .getHeaderBuilder()
            .putFields("padding", TextPayloads.encodeText(padding).getPayloads(0));
        east.getClient().sendSignal(signal.build());
      }
      events = readAfterWakeUp();

      assertThat(events).isEqualTo(readInReverse(east));
    }
    assertThat(east.getCounterTotal("anabranch.partition.disk.cache.errors")).isZero();
  }

  @Test
  void pageOfALosingBranchIsNotServed() {
    startReplicated(createActivities(MAX_PAGE_SIZE - 300), AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(20));
    NetworkFault hold = east.holdReplication();
    while (describeRun(east, "").getHistoryLength() <= MAX_PAGE_SIZE) {
      sendSignal(east, "stranded");
    }
    List<HistoryEvent> losingEvents = readAfterWakeUp();

    central.getClient().failOverByForce();
    central.startWorker();
    while (describeRun(central, "").getHistoryLength() <= MAX_PAGE_SIZE) {
      sendSignal(central, "winning");
    }
    hold.heal();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(readAfterWakeUp().get(MAX_PAGE_SIZE - 1))
        .isNotEqualTo(losingEvents.get(MAX_PAGE_SIZE - 1));
    assertThat(readAfterWakeUp()).isEqualTo(readInReverse(central));
  }

  @Test
  void pageOfAnEarlierRunIsNotServedEvenAfterAForgedToken() {
    String earlierRunId = startWorkflow(MAX_PAGE_SIZE);
    assertThat(readAfterWakeUp()).hasSizeGreaterThan(MAX_PAGE_SIZE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    String runId = startWorkflow(MAX_PAGE_SIZE);
    HistoryPageToken.Builder forgedToken = HistoryTokens.createToken(runId, /* reverse= */ false);
    forgedToken.getPositionIdBuilder();
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, ""));
    east.getClient()
        .call(
            WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
            request.toBuilder().setNextPageToken(forgedToken.build().toByteString()).build());

    assertThat(readAfterWakeUp())
        .isEqualTo(readInReverse(east))
        .isNotEqualTo(east.getClient().getHistory(WORKFLOW_ID, earlierRunId));
  }

  @Test
  void corruptPageIsReplacedFromTheStore() {
    startWorkflow(MAX_PAGE_SIZE);
    List<HistoryEvent> expected = readAfterWakeUp();
    scenario.runFor(Duration.ofSeconds(1));
    for (String path : disk.getFilePaths()) {
      if (path.startsWith(DiskCacheDirectory.NAME)) {
        disk.corruptFile(path, 20);
      }
    }

    assertThat(readAfterWakeUp()).isEqualTo(expected);
    long errorCount = east.getCounterTotal("anabranch.partition.disk.cache.errors");
    assertThat(readAfterWakeUp()).isEqualTo(expected);
    assertThat(east.getCounterTotal("anabranch.partition.disk.cache.errors"))
        .isPositive()
        .isEqualTo(errorCount);
  }

  /** Returns once the run has over {@code minEventCount} events, and waits for a signal. */
  private String startWorkflow(int minEventCount) {
    String runId = startReplicated(createActivities(minEventCount), AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(describeRun(east, runId).getHistoryLength()).isGreaterThan(minEventCount);
    return runId;
  }

  private static Step createActivities(int eventCount) {
    return new Step.RunActivities(eventCount / EVENTS_PER_ACTIVITY, Duration.ZERO, 0, false);
  }

  private List<HistoryEvent> readAfterWakeUp() {
    scenario.runFor(Duration.ofSeconds(1));
    east.getClient().getHistory(OTHER_WORKFLOW_ID, "");
    scenario.runFor(Duration.ofMillis(100));
    return east.getClient().getHistory(WORKFLOW_ID, "");
  }

  private static List<HistoryEvent> readInReverse(SimulatedSite site) {
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(RequestFactory.createExecution(WORKFLOW_ID, ""));
    List<HistoryEvent> events = new ArrayList<>();
    do {
      var page =
          site.getClient()
              .call(
                  WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
                  request.build());
      events.addAll(page.getHistory().getEventsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return events.reversed();
  }

  private long countStoreLoads() {
    return east.getCounterTotal("anabranch.partition.loads")
        - east.getCounterTotal("anabranch.partition.disk.cache.hits");
  }
}
