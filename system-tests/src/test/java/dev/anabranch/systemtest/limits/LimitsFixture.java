package dev.anabranch.systemtest.limits;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getListWorkflowExecutionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRegisterNamespaceMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.operatorservice.v1.AddSearchAttributesRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RegisterNamespaceRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three sites of one node with a heap of 1 GiB, which each test must leave healthy. */
@Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class LimitsFixture {
  static final String NAMESPACE = LocalCluster.NAMESPACE;
  static final int MIB = 1 << 20;
  static final int PARTITION_COUNT = 4;
  static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
  static final RequestFactory REQUESTS = new RequestFactory(NAMESPACE);
  static final RequestFactory OTHER_REQUESTS = new RequestFactory("other");

  private static final Pattern OVERLOAD_MESSAGE = Pattern.compile("refused while|\\d ms");

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static List<ClusterStatus.Node> nodes;

  @AutoClose final GrpcApiClient grpc = connectByGrpc();
  @AutoClose final HttpApiClient http = connectByHttp();

  private long initialLeaseExpiryCount;

  enum Transport {
    GRPC,
    HTTP
  }

  @BeforeAll
  static void startCluster() throws IOException {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(3, 1)
            .setPartitionCount(PARTITION_COUNT)
            .addJvmOptions(List.of("-XX:TieredStopAtLevel=1"))
            .build();
    cluster = LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
    nodes = listRunningNodes();
    registerNamespace("other");
  }

  static String registerNamespace(String name) {
    try (ApiClient client = connectByGrpc()) {
      var request = RegisterNamespaceRequest.newBuilder().setNamespace(name);
      client.callMethod(getRegisterNamespaceMethod(), request.build());
      var start = new RequestFactory(name).createStart("first", Payloads.getDefaultInstance());
      waitUntil(
          "the first start",
          () -> client.getStatus(getStartWorkflowExecutionMethod(), start).join().isOk());
    }
    return name;
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void recordLeaseExpiryCount() throws IOException {
    initialLeaseExpiryCount = countLeaseExpiries();
  }

  /** The termination needs the lease, and a standby's confirmation. */
  @AfterEach
  void assertHealthyDeployment() throws IOException {
    assertThat(listRunningNodes()).isEqualTo(nodes);
    for (ClusterStatus.Node node : nodes) {
      try (HttpApiClient client = new HttpApiClient(node.httpAddress(), Map.of())) {
        assertThat(client.getStatusCode("/health")).isEqualTo(200);
      }
    }
    try (ApiClient client = connectByGrpc()) {
      String workflowId = createId();
      var start = createStart(workflowId).setNamespace("other").build();
      assertOk(callUntilAdmitted(client, getStartWorkflowExecutionMethod(), start));
      var resultRequest =
          OTHER_REQUESTS
              .createHistoryRequest(RequestFactory.createExecution(workflowId, ""))
              .toBuilder()
              .setWaitNewEvent(true)
              .setHistoryEventFilterType(
                  HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT);
      var result = client.getStatus(getGetWorkflowExecutionHistoryMethod(), resultRequest.build());
      var poll =
          PollWorkflowTaskQueueRequest.newBuilder()
              .setNamespace("other")
              .setTaskQueue(start.getTaskQueue());
      client.callMethod(getPollWorkflowTaskQueueMethod(), poll.build());
      client.callMethod(getListWorkflowExecutionsMethod(), OTHER_REQUESTS.createList());
      client.callMethod(
          getTerminateWorkflowExecutionMethod(), OTHER_REQUESTS.createTerminate(workflowId));
      assertOk(result.join());
    }
    assertThat(countLeaseExpiries()).as("lease expiries").isEqualTo(initialLeaseExpiryCount);
  }

  ApiClient getClient(Transport transport) {
    return transport == Transport.GRPC ? grpc : http;
  }

  static GrpcApiClient connectByGrpc() {
    return new GrpcApiClient(nodes.getFirst().address(), ApiClient.DEFAULT_HEADERS);
  }

  static HttpApiClient connectByHttp() {
    return new HttpApiClient(getHttpAddress(), ApiClient.DEFAULT_HEADERS);
  }

  static ApiClient connectWithHeaders(Transport transport, Map<String, String> headers) {
    return transport == Transport.GRPC
        ? new GrpcApiClient(nodes.getFirst().address(), headers)
        : new HttpApiClient(getHttpAddress(), headers);
  }

  static Socket openHttpSocket() throws IOException {
    HostAndPort address = HostAndPort.fromString(getHttpAddress());
    return new Socket(address.getHost(), address.getPort());
  }

  static LocalCluster getCluster() {
    return cluster;
  }

  /** Returns the configuration file of the node that the clients call. */
  static Path getConfigFile() {
    return directory.resolve(nodes.getFirst().name()).resolve("node.yaml");
  }

  /** Registers the keywords {@code Key0} to {@code Key100}. */
  static void registerSearchAttributes() {
    var request = AddSearchAttributesRequest.newBuilder().setNamespace(NAMESPACE);
    for (int index = 0; index <= 100; index++) {
      request.putSearchAttributes("Key" + index, IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD);
    }
    try (ApiClient client = connectByGrpc()) {
      client.callMethod(OperatorServiceGrpc.getAddSearchAttributesMethod(), request.build());
    }
  }

  static String getHttpAddress() {
    return nodes.getFirst().httpAddress();
  }

  static String createId() {
    return UUID.randomUUID().toString();
  }

  /** The workflow gets a task queue with the name of its ID. */
  static StartWorkflowExecutionRequest.Builder createStart(String workflowId) {
    return REQUESTS.createStart(workflowId, Payloads.getDefaultInstance()).toBuilder()
        .setTaskQueue(TaskQueue.newBuilder().setName(workflowId))
        .setWorkflowTaskTimeout(Durations.fromMinutes(2));
  }

  String startWorkflow() {
    String workflowId = createId();
    startWorkflow(workflowId);
    return workflowId;
  }

  void startWorkflow(String workflowId) {
    var start = createStart(workflowId).build();
    assertOk(callUntilAdmitted(grpc, getStartWorkflowExecutionMethod(), start));
  }

  /** Returns payloads whose serialized size is {@code byteCount}, from 16 KiB to 2 MiB + 4. */
  static Payloads createPayloads(int byteCount) {
    Payload.Builder payload =
        Payload.newBuilder().setData(ByteString.copyFrom(new byte[byteCount - 8]));
    return Payloads.newBuilder().addPayloads(payload).build();
  }

  /** Repeats a call while the node sheds load, as an SDK does. */
  static <Q> Status callUntilAdmitted(ApiClient client, MethodDescriptor<Q, ?> method, Q request) {
    return repeatUntilAdmitted(() -> client.getStatus(method, request));
  }

  static Status repeatUntilAdmitted(Supplier<CompletableFuture<Status>> call) {
    AtomicReference<Status> status = new AtomicReference<>();
    waitUntil("admission", () -> !isOverload(status.updateAndGet(_ -> call.get().join())));
    return status.get();
  }

  static void waitUntil(String description, Polling.Condition condition) {
    try {
      Polling.waitUntil(description, WAIT_TIMEOUT, condition);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the payload of a search attribute whose value has {@code length} characters. */
  static Payload createKeyword(int length) {
    return Payload.newBuilder()
        .putMetadata("encoding", ByteString.copyFromUtf8("json/plain"))
        .setData(ByteString.copyFromUtf8('"' + createName(length) + '"'))
        .build();
  }

  static String createName(int length) {
    return (createId() + "a".repeat(length)).substring(0, length);
  }

  static void assertOk(Status status) {
    assertThat(status.getCode()).as("%s", status).isEqualTo(Status.Code.OK);
  }

  static void assertRefusal(Status status, Status.Code expectedCode, Object limit) {
    assertThat(status.getCode()).as("%s", status).isEqualTo(expectedCode);
    assertThat(status.getDescription()).contains(limit.toString());
  }

  private static boolean isOverload(Status status) {
    return status.getCode() == Status.Code.RESOURCE_EXHAUSTED
        && OVERLOAD_MESSAGE.matcher(status.getDescription()).find();
  }

  private static List<ClusterStatus.Node> listRunningNodes() throws IOException {
    return cluster.getStatus().sites().stream()
        .flatMap(site -> site.getRunningNodes().stream())
        .toList();
  }

  private static long countLeaseExpiries() throws IOException {
    long count = 0;
    for (ClusterStatus.Node node : nodes) {
      List<String> lines = Files.readAllLines(cluster.getProcess(node.name()).getLogFile());
      count += lines.stream().filter(line -> line.contains("lease has expired")).count();
    }
    return count;
  }
}
