package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads of archived runs, and their removal. */
class ArchiveCallsTest extends ArchiveFixture {

  ArchiveCallsTest() {
    super(OPTIONS.withPartitionCount(2));
    setArchive(URL);
  }

  @Test
  void everySiteReadsAnExpiredRunAsItWas() {
    String runId = startReplicatedWithWorker(Step.runActivity(), Step.runActivity());
    east.getClient().awaitResult(WORKFLOW_ID);
    List<HistoryEvent> events = east.getClient().getHistory(WORKFLOW_ID, runId);
    var description = east.getClient().describeRun(WORKFLOW_ID, runId);
    awaitExpiry();

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(site.getClient().describeRun(WORKFLOW_ID, runId)).isEqualTo(description);
      assertThat(site.getClient().getHistory(WORKFLOW_ID, runId)).isEqualTo(events);
    }
    assertThat(readReverse(west, WORKFLOW_ID, runId, 4)).isEqualTo(events.reversed());
    var request =
        createHistoryRequest(runId)
            .setWaitNewEvent(true)
            .setHistoryEventFilterType(
                HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT);
    assertThat(readPage(request).getHistory().getEventsList()).containsExactly(events.getLast());
    assertThat(catchApiException(() -> describeRun(east, "")).getCode()).isEqualTo(Code.NOT_FOUND);
    assertThat(catchApiException(() -> east.getClient().describeRun("other", runId)).getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void pagedReadContinuesInTheArchive() {
    String runId = startReplicatedWithWorker(Step.runActivity());
    east.getClient().awaitResult(WORKFLOW_ID);
    List<HistoryEvent> expected = east.getClient().getHistory(WORKFLOW_ID, runId);
    var request = createHistoryRequest(runId).setMaximumPageSize(3);
    List<HistoryEvent> events = new ArrayList<>();
    do {
      GetWorkflowExecutionHistoryResponse page = readPage(request);
      assertThat(page.getArchived()).isEqualTo(!events.isEmpty());
      events.addAll(page.getHistory().getEventsList());
      request.setNextPageToken(page.getNextPageToken());
      awaitExpiry();
    } while (!request.getNextPageToken().isEmpty());

    assertThat(events).isEqualTo(expected);
  }

  @Test
  void listFindsRunsByIdAndCloseTime() {
    List<String> runIds = new ArrayList<>();
    List<Timestamp> closeTimes = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      String workflowId = "w" + index % 7;
      runIds.add(closeRun(east, workflowId));
      closeTimes.add(
          east.getClient().describeRun(workflowId, "").getWorkflowExecutionInfo().getCloseTime());
      scenario.runFor(Duration.ofSeconds(3));
    }
    awaitExpiry();

    assertThat(objectStore.getObjects().keySet()).anyMatch(key -> key.contains("/index/"));
    assertThat(listArchivedRunIds(west, "")).containsExactlyInAnyOrderElementsOf(runIds);
    assertThat(listArchivedRunIds(west, "WorkflowId = 'w3'"))
        .isEqualTo(IntStream.range(0, 9).mapToObj(index -> runIds.get(3 + 7 * index)).toList());
    assertThat(
            listArchivedRunIds(west, "WorkflowId = 'w1' AND RunId = '%s'".formatted(runIds.get(8))))
        .containsExactly(runIds.get(8));
    for (int index = 0; index < 56; index += 5) {
      String query =
          "CloseTime BETWEEN '%s' AND '%s'"
              .formatted(
                  Timestamps.toString(closeTimes.get(index)),
                  Timestamps.toString(closeTimes.get(index + 4)));
      assertThat(listArchivedRunIds(west, query))
          .containsExactlyInAnyOrderElementsOf(runIds.subList(index, index + 5));
    }
    assertThat(catchApiException(() -> listArchivedRunIds(west, "ParentRunId = 'x'")))
        .hasMessageContaining("the archive has only the attributes");
  }

  @Test
  void failedOrDamagedStoreIsNeverReportedAsNotFound() {
    String runId = closeRun(east, WORKFLOW_ID);
    awaitExpiry();
    Runnable read =
        () ->
            east.getClient()
                .callOnce(
                    WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
                    createHistoryRequest(runId).build());
    objectStore.setReachable(false);
    assertThat(catchApiException(read)).hasMessageContainingAll(URL, "unreachable");
    objectStore.setReachable(true);
    objectStore.setExtraDelay(Duration.ofMinutes(5));
    assertThat(catchApiException(read)).hasMessageContaining("has not answered");
    objectStore.setExtraDelay(Duration.ZERO);

    String url =
        objectStore.getObjects().keySet().stream()
            .filter(key -> key.endsWith(".binpb"))
            .findFirst()
            .orElseThrow();
    ByteString batch = objectStore.getObjects().get(url);
    for (int offset : List.of(0, 4, 30, batch.size() - 1)) {
      byte[] bytes = batch.toByteArray();
      bytes[offset] ^= 8;
      objectStore.getObjects().put(url, ByteString.copyFrom(bytes));
      assertThat(catchApiException(read))
          .returns(Code.DATA_LOSS, ApiException::getCode)
          .hasMessageContaining(url);
    }
  }

  @Test
  void removalErasesOneWorkflowAndKeepsTheOthers() {
    String workflowId = "secret-customer";
    List<String> runIds = List.of(closeRun(east, workflowId), closeRun(east, workflowId));
    List<String> otherRunIds =
        IntStream.range(0, 6).mapToObj(index -> closeRun(east, "w" + index)).toList();
    scenario.runFor(ROUNDS);
    assertThat(catchApiException(() -> removeRuns(east, workflowId, "")))
        .hasMessageContaining("still stores");
    deleteRun(east, workflowId, runIds.getLast());
    assertThat(catchApiException(() -> removeRuns(east, workflowId, "")))
        .hasMessageContaining(runIds.getFirst());
    awaitExpiry();
    assertThat(catchApiException(() -> removeRuns(west, workflowId, "")))
        .hasMessageContaining("Call site east");

    assertThat(removeRuns(east, workflowId, runIds.getFirst())).containsExactly(runIds.getFirst());
    assertThat(listArchivedRunIds(west, "WorkflowId = 'secret-customer'"))
        .containsExactly(runIds.getLast());
    assertThat(removeRuns(east, workflowId, "")).containsExactly(runIds.getLast());
    assertThat(objectStore.getObjects().values())
        .noneMatch(object -> object.toStringUtf8().contains(workflowId));
    assertThat(
            catchApiException(() -> west.getClient().describeRun(workflowId, runIds.getLast()))
                .getCode())
        .isEqualTo(Code.NOT_FOUND);
    Feed feed = readFeed();
    assertThat(feed.removedRunIds).isEqualTo(runIds);
    assertThat(feed.listRunIds()).containsExactlyInAnyOrderElementsOf(otherRunIds);
    feed.runs.forEach(
        run ->
            assertThat(west.getClient().getHistory(run.workflowId(), run.runId()))
                .isEqualTo(run.events()));
    String laterRunId = closeRun(east, workflowId);
    awaitExpiry();
    assertThat(feed.readNewBatches().listRunIds()).endsWith(laterRunId);
  }

  @Test
  void uploadInProgressCannotUndoARemoval() {
    scenario.runFor(ROUNDS);
    objectStore.setExtraDelay(Duration.ofSeconds(10));
    scenario.runFor(Duration.ofSeconds(3));
    String runId = closeRun(east, WORKFLOW_ID);
    // The round's first call has ended by then, and its upload has begun.
    scenario.runFor(Duration.ofSeconds(10));
    objectStore.setExtraDelay(Duration.ZERO);
    deleteRun(east, runId);

    assertThat(removeRuns(east, WORKFLOW_ID, "")).isEmpty();
    scenario.runFor(RETENTION);
    assertThat(readFeed().runs).isEmpty();
  }

  private GetWorkflowExecutionHistoryRequest.Builder createHistoryRequest(String runId) {
    return GetWorkflowExecutionHistoryRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setExecution(RequestFactory.createExecution(WORKFLOW_ID, runId));
  }

  private GetWorkflowExecutionHistoryResponse readPage(
      GetWorkflowExecutionHistoryRequest.Builder request) {
    return east.getClient()
        .call(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request.build());
  }
}
