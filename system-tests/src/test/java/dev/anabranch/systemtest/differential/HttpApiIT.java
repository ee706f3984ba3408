package dev.anabranch.systemtest.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.client.WorkflowClient;
import io.temporal.worker.WorkerFactory;
import io.temporal.workflow.QueryMethod;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.UpdateMethod;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends the same HTTP requests to Temporal's development server and to one Anabranch node. */
@Tag("external")
class HttpApiIT {
  private static final String NAMESPACE = "/api/v1/namespaces/default";
  private static final String PARCEL = NAMESPACE + "/workflows/parcel%201+1";
  private static final String IDLE = "/namespaces/default/workflows/idle";
  private static final String START_BODY =
      """
      {"workflowType": {"name": "Parcel"}, "task_queue": {"name": "%s"}, "input": %s,
       "workflowIdReusePolicy": "RejectDuplicate", "memo": {"fields": {"lane": {"to": "Ōsaka"}}}}\
      """;
  private static final String PAYLOADS =
      """
      [1.5, "<é>", null, {"a": [true]}, {"_protoMessageType": "freight.Leg", "km": 3},
       {"metadata": {"encoding": "anNvbi9wbGFpbg=="}, "data": "Nw=="}]\
      """;
  private static final String STARTED = "/history/events/0/workflowExecutionStartedEventAttributes";

  @AutoClose private final HttpClient client = HttpClient.newHttpClient();
  private final ObjectMapper mapper = new ObjectMapper();

  @WorkflowInterface
  public interface Parcel {
    @WorkflowMethod
    List<String> trackParcel(String origin);

    @SignalMethod
    void addScan(String location);

    @QueryMethod
    List<String> listScans();

    @UpdateMethod
    int deliverParcel(String recipient);
  }

  public static final class ParcelWorkflow implements Parcel {
    private final List<String> scans = new ArrayList<>();
    private boolean isDelivered;

    @Override
    public List<String> trackParcel(String origin) {
      scans.addFirst(origin);
      Workflow.await(() -> isDelivered);
      return scans;
    }

    @Override
    public void addScan(String location) {
      scans.add(location);
    }

    @Override
    public List<String> listScans() {
      return scans;
    }

    @Override
    public int deliverParcel(String recipient) {
      scans.add(recipient);
      isDelivered = true;
      return scans.size();
    }
  }

  @Test
  void answersAreThoseOfTemporal(@TempDir Path directory) throws IOException {
    try (ComparedServers servers = new ComparedServers(directory)) {
      Map<String, List<Object>> expected = recordAnswers(servers, servers.startTemporal());
      Map<String, List<Object>> actual = recordAnswers(servers, servers.startAnabranch());

      assertThat(actual).containsExactlyEntriesOf(expected);
      assertThat(actual.get("result").toString()).contains("[[\"Leeds\",\"Hull\",\"Ada\"]]");
    }
  }

  private Map<String, List<Object>> recordAnswers(ComparedServers servers, String address)
      throws IOException {
    var workers =
        WorkerFactory.newInstance(WorkflowClient.newInstance(servers.connectToServer(address)));
    workers.newWorker("parcels").registerWorkflowImplementationTypes(ParcelWorkflow.class);
    workers.start();
    try {
      var transcript = new Transcript(servers.getHttpAddress(address));
      trackParcel(transcript);
      convertPayloads(transcript);
      sendInvalidRequests(transcript);
      return transcript.answers;
    } finally {
      workers.shutdownNow();
    }
  }

  private static void trackParcel(Transcript transcript) throws IOException {
    String start = START_BODY.formatted("parcels", "[\"Leeds\"]");
    transcript.recordAnswer("start", PARCEL, start, "/started", "/status");
    transcript.recordAnswer("second start", PARCEL, start, "/details/0/@type");
    transcript.recordAnswer("signal", PARCEL + "/signal/addScan", "{\"input\": [\"Hull\"]}");
    transcript.recordAnswer("query", PARCEL + "/query/listScans", "{}", "");
    transcript.recordAnswer("unknown query", PARCEL + "/query/other", "{}", "/details/0/@type");
    transcript.recordAnswer(
        "describe",
        PARCEL,
        "",
        "/workflowExecutionInfo/execution/workflowId",
        "/workflowExecutionInfo/memo",
        "/workflowExecutionInfo/status");
    transcript.recordAnswer(
        "update",
        PARCEL + "/update/deliverParcel",
        """
        {"request": {"meta": {"updateId": "1"}, "input": {"args": ["Ada"]}},
         "waitPolicy": {"lifecycleStage": "UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED"}}\
        """,
        "/outcome",
        "/stage");
    transcript.recordAnswer(
        "result",
        PARCEL + "/history?waitNewEvent=true&history_event_filter_type=2",
        "",
        "/history/events/0/workflowExecutionCompletedEventAttributes/result");
    String list = NAMESPACE + "/workflows?pageSize=5&query=ExecutionStatus+%3D+'Completed'";
    Polling.waitUntil(
        "the index of the closed run",
        Duration.ofSeconds(30),
        () -> transcript.sendRequest(list, "").body().contains("executions"));
    transcript.recordAnswer("list", list, "", "/executions/0/type", "/executions/0/memo");
    transcript.recordAnswer("closed signal", PARCEL + "/signal/addScan", "{}");
  }

  private static void convertPayloads(Transcript transcript) {
    transcript.recordAnswer("idle start", IDLE, START_BODY.formatted("idle", PAYLOADS));
    transcript.recordAnswer("shorthand", IDLE + "/history?pretty", "", STARTED + "/input");
    transcript.recordAnswer(
        "full form",
        IDLE + "/history?noPayloadShorthand",
        "",
        STARTED + "/input/payloads/0",
        STARTED + "/input/payloads/2",
        STARTED + "/input/payloads/3",
        STARTED + "/input/payloads/4",
        STARTED + "/memo");
    transcript.recordAnswer(
        "signal-with-start",
        IDLE + "/signal-with-start/wake",
        "{\"workflowType\": {\"name\": \"Parcel\"}, \"taskQueue\": {\"name\": \"idle\"}}",
        "/started");
    transcript.recordAnswer("cancel", IDLE + "/cancel", "{}", "");
    transcript.recordAnswer("terminate", IDLE + "/terminate", "{\"details\": null}", "");
    transcript.recordAnswer(
        "attributes", NAMESPACE + "/search-attributes", "", "/systemAttributes/WorkflowId");
  }

  private static void sendInvalidRequests(Transcript transcript) {
    for (String body :
        List.of("{", "[]", "{\"other\": 1}", "{\"input\": 1}", "{\"identity\": []}")) {
      transcript.recordAnswer(body, IDLE + "/signal/wake", body);
    }
    for (String path :
        List.of(
            IDLE + "/signal/wake",
            IDLE + "?execution.runId=1",
            IDLE + "?other=1",
            NAMESPACE + "/other",
            NAMESPACE + "/workflows/other",
            NAMESPACE + "/workflows?pageSize=many",
            NAMESPACE + "/workflows?pageSize=1&pageSize=2",
            NAMESPACE + "/workflows?query=%3D")) {
      transcript.recordAnswer(path, path, "");
    }
    transcript.recordAnswer("unknown namespace", "/cluster/namespaces/other", "", "/details");
    transcript.recordAnswer("start without a queue", NAMESPACE + "/workflows/other", "{}");
  }

  /** The HTTP status, the gRPC code and selected values of each answer of one server. */
  private final class Transcript {
    final Map<String, List<Object>> answers = new LinkedHashMap<>();
    private final String address;

    Transcript(String address) {
      this.address = address;
    }

    /** An empty {@code body} makes a GET request. Each of {@code pointers} selects a value. */
    void recordAnswer(String name, String path, String body, String... pointers) {
      HttpResponse<String> response = sendRequest(path, body);
      JsonNode json;
      try {
        json = mapper.readValue(response.body(), ObjectNode.class);
      } catch (IOException failure) {
        throw new AssertionError(path + " has answered " + response.body(), failure);
      }
      List<Object> values = new ArrayList<>(List.of(response.statusCode(), json.path("code")));
      for (String pointer : pointers) {
        values.add(json.at(pointer));
      }
      answers.put(name, values);
    }

    HttpResponse<String> sendRequest(String path, String body) {
      var request = HttpRequest.newBuilder(URI.create("http://" + address + path));
      if (!body.isEmpty()) {
        request.POST(HttpRequest.BodyPublishers.ofString(body));
      }
      return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    }
  }
}
