package dev.anabranch.server.api.grpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.ClientMessages;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallFilter;
import dev.anabranch.server.api.frontend.ManualClock;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.protobuf.StatusProto;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Headers;
import io.temporal.api.errordetails.v1.NamespaceNotFoundFailure;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.DescribeNamespaceResponse;
import io.temporal.api.workflowservice.v1.GetSystemInfoRequest;
import io.temporal.api.workflowservice.v1.GetSystemInfoResponse;
import io.temporal.api.workflowservice.v1.ListWorkersRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GrpcListenerTest {
  /** Within the initial stream window, so that flow control does not keep it in the client. */
  private static final int INCOMPLETE_REQUEST_BYTES = 60 << 10;

  private final ApiDispatcher dispatcher = new ApiDispatcher(new SimpleMeterRegistry());
  private WorkflowServiceGrpc.WorkflowServiceBlockingStub stub;

  @AutoClose private LoopbackServer server;

  @BeforeEach
  void startListener() throws IOException {
    server = LoopbackServer.startServer(dispatcher, new ManualClock(), 2);
    stub = WorkflowServiceGrpc.newBlockingStub(server.channel());
  }

  @Test
  void closingConnectionsMovesNewCallsAndFinishesOpenOnes() throws Exception {
    var response = new CompletableFuture<DescribeNamespaceResponse>();
    var firstAddress = new CompletableFuture<String>();
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(),
        (_, context) -> {
          firstAddress.complete(String.valueOf(context.getClientAddress()));
          return response;
        });
    dispatcher.register(
        WorkflowServiceGrpc.getGetSystemInfoMethod(),
        (_, context) ->
            CompletableFuture.completedFuture(
                GetSystemInfoResponse.newBuilder()
                    .setServerVersion(String.valueOf(context.getClientAddress()))
                    .build()));
    var openCall =
        WorkflowServiceGrpc.newFutureStub(server.channel())
            .describeNamespace(createRequest("freight"));
    String address = firstAddress.get();

    server.listener().closeConnections();

    while (address.equals(firstAddress.get())) {
      address = stub.getSystemInfo(GetSystemInfoRequest.getDefaultInstance()).getServerVersion();
    }
    response.complete(DescribeNamespaceResponse.getDefaultInstance());
    assertThat(openCall.get()).isEqualTo(response.get());
  }

  @Test
  void clientAcknowledgesProbesBeforeAndAfterItCancelsACall() throws Exception {
    var openContext = new CompletableFuture<CallContext>();
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(),
        (_, context) -> {
          openContext.complete(context);
          return new CompletableFuture<>();
        });
    var call =
        WorkflowServiceGrpc.newFutureStub(server.channel())
            .describeNamespace(createRequest("freight"));
    CallContext context = openContext.get();
    CompletableFuture.allOf(context.probeClient(), context.probeClient(), context.probeClient())
        .get();
    assertThat(context.isCancelled()).isFalse();

    call.cancel(true);
    // The client writes its next call after the cancellation.
    getFailure(() -> stub.listWorkers(ListWorkersRequest.getDefaultInstance()));

    assertThat(context.probeClient().thenApply(_ -> context.isCancelled()).get()).isTrue();
  }

  @Test
  void namesAnUnimplementedMethod() {
    Status status = getFailure(() -> stub.listWorkers(ListWorkersRequest.getDefaultInstance()));

    assertThat(status.getCode()).isEqualTo(Status.Code.UNIMPLEMENTED);
    assertThat(status.getDescription()).contains("ListWorkers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void sendsErrorDetails(String compression) throws IOException {
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(),
        (request, context) -> {
          var detail = NamespaceNotFoundFailure.newBuilder().setNamespace(request.getNamespace());
          throw new ApiException(Code.NOT_FOUND, "unknown", detail.build());
        });

    var failure =
        assertThrows(
            StatusRuntimeException.class,
            () -> stub.withCompression(compression).describeNamespace(createRequest("freight")));

    var detail = StatusProto.fromThrowable(failure).getDetails(0);
    assertThat(detail.unpack(NamespaceNotFoundFailure.class).getNamespace()).isEqualTo("freight");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void refusesAnOversizedRequestInTheWordsThatSdksMatch(String compression) {
    DescribeNamespaceRequest request = createRequest("x".repeat(5_000_000));

    Status status = getFailure(() -> stub.withCompression(compression).describeNamespace(request));

    assertThat(status.getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(status.getDescription())
        .isEqualTo("grpc: received message larger than max (5000005 vs. 4194304)");
  }

  @Test
  void checksTheHeadersBeforeItInflatesARequest() {
    dispatcher.addFilter(
        new CallFilter() {
          @Override
          public void checkCall(
              MethodDescriptor<?, ?> method, Message request, CallContext context) {}

          @Override
          public void checkHeaders(MethodDescriptor<?, ?> method, CallContext context) {
            throw new ApiException(Code.UNAUTHENTICATED, "no credential");
          }
        });
    DescribeNamespaceRequest request = createRequest("x".repeat(5_000_000));

    Status status = getFailure(() -> stub.withCompression("gzip").describeNamespace(request));

    assertThat(status.getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
  }

  @Test
  void requestThatWaitedForMemoryIsNotInflatedByTheThreadThatReleasesIt() throws Exception {
    int admittedCount = 3;
    var response = new CompletableFuture<DescribeNamespaceResponse>();
    BlockingQueue<Thread> handlerThreads = new LinkedBlockingQueue<>();
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(),
        (_, _) -> {
          handlerThreads.add(Thread.currentThread());
          return response;
        });
    var futureStub = WorkflowServiceGrpc.newFutureStub(server.channel()).withCompression("gzip");
    var calls =
        Stream.generate(() -> futureStub.describeNamespace(createRequest("x".repeat(4_000_000))))
            .limit(admittedCount + 1)
            .toList();
    for (int index = 0; index < admittedCount; index++) {
      handlerThreads.take();
    }
    // The node receives this call after the one that waits.
    getFailure(() -> stub.listWorkers(ListWorkersRequest.getDefaultInstance()));

    response.complete(DescribeNamespaceResponse.getDefaultInstance());

    assertThat(handlerThreads.take()).isNotSameAs(Thread.currentThread());
    assertThat(calls.getLast().get()).isEqualTo(response.get());
  }

  @Test
  void refusesAMalformedRequest() {
    var marshaller = ProtoUtils.marshaller(BytesValue.getDefaultInstance());
    var method =
        WorkflowServiceGrpc.getDescribeNamespaceMethod().toBuilder(marshaller, marshaller).build();
    BytesValue invalidUtf8 = BytesValue.of(ByteString.copyFrom(new byte[] {(byte) 0xff}));

    Status status =
        getFailure(
            () ->
                ClientCalls.blockingUnaryCall(
                    server.channel(), method, CallOptions.DEFAULT, invalidUtf8));

    assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(status.getDescription()).startsWith("Malformed request");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "%", "\0", "\u4e2d", "\ud83d\ude00"})
  void fitsAnErrorThatQuotesLongInputIntoDefaultTrailers(String character) {
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(),
        (request, context) -> {
          var detail = NamespaceNotFoundFailure.newBuilder().setNamespace(request.getNamespace());
          throw new ApiException(Code.NOT_FOUND, request.getNamespace(), detail.build());
        });

    for (int length : List.of(600, 1_000, 2_000, 2_100, 100_000)) {
      DescribeNamespaceRequest request = createRequest(character.repeat(length));
      var failure =
          assertThrows(StatusRuntimeException.class, () -> stub.describeNamespace(request));

      assertThat(failure.getStatus().getCode()).isEqualTo(Status.Code.NOT_FOUND);
      assertThat(failure.getStatus().getDescription()).startsWith(character.repeat(100));
      var detail = StatusProto.fromThrowable(failure).getDetails(0);
      assertThat(detail.is(NamespaceNotFoundFailure.class)).isTrue();
    }
  }

  @Test
  void shortensAFailureThatIsTooDeepToStore() {
    List<RespondActivityTaskFailedRequest> requests = new CopyOnWriteArrayList<>();
    dispatcher.register(
        WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(),
        (request, context) -> {
          requests.add(request);
          return completedFuture(RespondActivityTaskFailedResponse.getDefaultInstance());
        });
    var deepest = createNestedFailure(ClientMessages.MAX_NESTING_DEPTH);

    for (var request :
        List.of(
            deepest,
            createNestedFailure(ClientMessages.MAX_NESTING_DEPTH + 1),
            createNestedFailure(500))) {
      assertThat(stub.respondActivityTaskFailed(request).getFailuresList()).isEmpty();
    }

    assertThat(requests.getFirst()).isEqualTo(deepest);
    for (var request : requests.subList(1, 3)) {
      List<Failure> chain =
          Stream.iterate(
                  request.getFailure(),
                  Objects::nonNull,
                  failure -> failure.hasCause() ? failure.getCause() : null)
              .toList();
      assertThat(chain).hasSize(72);
      assertThat(chain.get(70).getMessage()).matches("The server removed (10|429) nested causes.");
      assertThat(chain.getLast().getMessage()).isEqualTo("root");
    }
  }

  @Test
  void acceptsTheLongestCredential() {
    var response = DescribeNamespaceResponse.getDefaultInstance();
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(), (_, _) -> completedFuture(response));
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "x".repeat(16 << 10));
    var caller = stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));

    assertThat(caller.describeNamespace(DescribeNamespaceRequest.getDefaultInstance()))
        .isEqualTo(response);
  }

  @Test
  void refusesAMessageThatIsTooDeepAfterItsFailureWasShortened() {
    dispatcher.register(
        WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(),
        (request, context) ->
            completedFuture(RespondActivityTaskFailedResponse.getDefaultInstance()));
    UnknownFieldSet nestedGroups = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth <= ClientMessages.MAX_NESTING_DEPTH; depth++) {
      var field = UnknownFieldSet.Field.newBuilder().addGroup(nestedGroups).build();
      nestedGroups = UnknownFieldSet.newBuilder().addField(1_000, field).build();
    }
    var request = createNestedFailure(500).toBuilder().setUnknownFields(nestedGroups).build();

    Status status = getFailure(() -> stub.respondActivityTaskFailed(request));

    assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(status.getDescription()).contains("levels of nesting");
  }

  @Test
  void reportsCancellationToTheHandler() {
    CompletableFuture<CallContext> receivedContext = new CompletableFuture<>();
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(),
        (request, context) -> {
          receivedContext.complete(context);
          return new CompletableFuture<DescribeNamespaceResponse>();
        });
    var call =
        WorkflowServiceGrpc.newFutureStub(server.channel()).describeNamespace(createRequest("a"));
    CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
    CallContext context = receivedContext.join();
    context.addCancellationListener(() -> cancelled.complete(context.isCancelled()));

    call.cancel(true);

    assertThat(cancelled.join()).isTrue();
  }

  @Test
  void refusesAConnectionThatDoesNotReadItsResponses() {
    var response = DescribeNamespaceResponse.newBuilder();
    response.getNamespaceInfoBuilder().setDescription("x".repeat(3 << 20));
    var method = WorkflowServiceGrpc.getDescribeNamespaceMethod();
    dispatcher.register(method, (request, context) -> completedFuture(response.build()));
    CompletableFuture<Status> firstStatus = new CompletableFuture<>();
    var statusListener =
        new ClientCall.Listener<DescribeNamespaceResponse>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            firstStatus.complete(status);
          }
        };

    // No call requests its message, so flow control keeps the responses on the server.
    for (long bytes = 0; bytes < 2 * BufferBudget.MAX_CONNECTION_BYTES; bytes += 3 << 20) {
      var call = server.channel().newCall(method, CallOptions.DEFAULT);
      call.start(statusListener, new Metadata());
      call.sendMessage(createRequest("freight"));
      call.halfClose();
    }

    assertThat(firstStatus.join().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(firstStatus.join().getDescription()).contains("has not read");
  }

  @Test
  void boundsTheIncompleteRequestsOfAConnection() {
    try (RawConnection connection = new RawConnection(server.listener().getPort())) {
      var trailers = sendIncompleteRequests(connection, BufferBudget.MAX_CONNECTION_BYTES);

      assertThat(trailers.join().getInt("grpc-status"))
          .isEqualTo(Status.Code.RESOURCE_EXHAUSTED.value());
      assertThat(trailers.join().get("grpc-message").toString()).contains("incomplete requests");
    }
  }

  @Test
  void boundsTheIncompleteRequestsOfANodeAndServesOtherConnections() {
    var method = WorkflowServiceGrpc.getDescribeNamespaceMethod();
    dispatcher.register(
        method,
        (request, context) -> completedFuture(DescribeNamespaceResponse.getDefaultInstance()));
    long bytesPerConnection = BufferBudget.MAX_CONNECTION_BYTES / 2;
    List<RawConnection> connections = new ArrayList<>();
    List<CompletableFuture<Http2Headers>> refusals = new ArrayList<>();
    for (long bytes = 0; bytes < BufferBudget.MAX_NODE_BYTES; bytes += bytesPerConnection) {
      connections.add(new RawConnection(server.listener().getPort()));
      refusals.add(sendIncompleteRequests(connections.getLast(), bytesPerConnection));
    }

    CompletableFuture.anyOf(refusals.toArray(CompletableFuture[]::new)).join();
    assertThat(stub.describeNamespace(createRequest("freight"))).isNotNull();

    connections.forEach(RawConnection::close);
    while (!isAccepted(createRequest("x".repeat(2 << 20)))) {
      Thread.onSpinWait();
    }
  }

  @Test
  void readsAndRefusesDataThatFollowsTheRequest() {
    var method = WorkflowServiceGrpc.getDescribeNamespaceMethod();
    dispatcher.register(method, (request, context) -> new CompletableFuture<>());
    try (RawConnection connection = new RawConnection(server.listener().getPort())) {
      var twoEmptyMessages = Unpooled.buffer().writeZero(10);

      var trailers = connection.sendBody(method.getFullMethodName(), twoEmptyMessages).join();

      assertThat(trailers.getInt("grpc-status")).isEqualTo(Status.Code.INVALID_ARGUMENT.value());
    }
  }

  @Test
  void reportsHealthPerService() {
    var health = HealthGrpc.newBlockingStub(server.channel());
    var request =
        HealthCheckRequest.newBuilder().setService(WorkflowServiceGrpc.SERVICE_NAME).build();
    assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.NOT_SERVING);

    server.listener().setServing(true);

    assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.SERVING);

    server.listener().setReadinessCheck(() -> false);

    assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
  }

  /** Sends more than {@code minBytes}. Completes with the trailers of the first call that ends. */
  private static CompletableFuture<Http2Headers> sendIncompleteRequests(
      RawConnection connection, long minBytes) {
    String methodName = WorkflowServiceGrpc.getDescribeNamespaceMethod().getFullMethodName();
    CompletableFuture<Http2Headers> firstTrailers = new CompletableFuture<>();
    for (long bytes = 0;
        bytes <= minBytes + 2 * INCOMPLETE_REQUEST_BYTES;
        bytes += INCOMPLETE_REQUEST_BYTES) {
      Futures.handleSuccess(
          connection.sendBody(
              methodName, RawConnection.createIncompleteMessage(INCOMPLETE_REQUEST_BYTES)),
          firstTrailers::complete);
    }
    return firstTrailers;
  }

  private boolean isAccepted(DescribeNamespaceRequest request) {
    try {
      stub.describeNamespace(request);
      return true;
    } catch (StatusRuntimeException refusal) {
      assertThat(refusal.getStatus().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
      return false;
    }
  }

  private static DescribeNamespaceRequest createRequest(String namespace) {
    return DescribeNamespaceRequest.newBuilder().setNamespace(namespace).build();
  }

  private static RespondActivityTaskFailedRequest createNestedFailure(int depth) {
    Failure failure = Failure.newBuilder().setMessage("root").build();
    for (int level = 1; level < depth; level++) {
      failure = Failure.newBuilder().setCause(failure).build();
    }
    return RespondActivityTaskFailedRequest.newBuilder().setFailure(failure).build();
  }

  private static Status getFailure(Runnable call) {
    return assertThrows(StatusRuntimeException.class, call::run).getStatus();
  }
}
