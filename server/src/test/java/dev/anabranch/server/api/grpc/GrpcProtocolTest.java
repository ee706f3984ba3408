package dev.anabranch.server.api.grpc;

import static dev.anabranch.server.api.grpc.FrameClient.createHeaders;
import static dev.anabranch.server.api.grpc.FrameClient.encodeMessage;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.GO_AWAY;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.ManualClock;
import dev.anabranch.server.api.grpc.FrameClient.Frame;
import io.grpc.CallOptions;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import io.grpc.stub.ClientCalls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.DescribeNamespaceResponse;
import io.temporal.api.workflowservice.v1.GetSystemInfoResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The listener's conformance to gRPC over HTTP/2, as a client sees it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class GrpcProtocolTest {
  /** Responds with the request's namespace, repeated as often as its ID says. */
  private static final String ECHO_METHOD =
      WorkflowServiceGrpc.getDescribeNamespaceMethod().getFullMethodName();

  /** Responds when {@link #heldResponse} completes. */
  private static final String HELD_METHOD =
      WorkflowServiceGrpc.getGetSystemInfoMethod().getFullMethodName();

  private final BlockingQueue<CallContext> heldContexts = new LinkedBlockingQueue<>();
  private final CompletableFuture<GetSystemInfoResponse> heldResponse = new CompletableFuture<>();
  private FrameClient client;

  @AutoClose private LoopbackServer server;

  @BeforeEach
  void startListener() throws Exception {
    var dispatcher = new ApiDispatcher(new SimpleMeterRegistry());
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(),
        (request, _) -> completedFuture(createResponse(request)));
    dispatcher.register(
        WorkflowServiceGrpc.getGetSystemInfoMethod(),
        (_, context) -> {
          heldContexts.add(context);
          return heldResponse;
        });
    server = LoopbackServer.startServer(dispatcher, new ManualClock(), 1);
    client = new FrameClient(server.listener().getPort());
  }

  @AfterEach
  void stopListener() throws Exception {
    client.close();
  }

  @Test
  void assemblesARequestFromPaddedFramesOfOneByte() throws Exception {
    var request = createRequest("freight", 1);
    ByteBuf body = encodeMessage(request);
    client.writeHeaders(1, createHeaders(ECHO_METHOD));
    while (body.isReadable()) {
      ByteBuf payload = Unpooled.buffer().writeByte(3).writeBytes(body, 1).writeZero(3);
      var flags = new Http2Flags().paddingPresent(true).endOfStream(!body.isReadable());
      client.writeFrame(DATA, flags, 1, payload);
    }

    List<Frame> frames = client.readUntil(Frame::endsStream);

    assertThat(joinData(frames, 1)).isEqualTo(encodeMessage(createResponse(request)));
    assertThat(frames.getLast().headers().getInt("grpc-status")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void servesConcurrentMessagesAroundEachFrameAndWindowSize(String compression) throws Exception {
    var stub = WorkflowServiceGrpc.newFutureStub(server.channel()).withCompression(compression);
    List<DescribeNamespaceRequest> requests =
        IntStream.of(20, 8 << 10, 16 << 10, 64 << 10, 1 << 20)
            .flatMap(size -> IntStream.range(size - 20, size + 2))
            .mapToObj(size -> createRequest("x".repeat(size), 1))
            .toList();

    var responses = requests.stream().map(stub::describeNamespace).toList();

    for (int index = 0; index < requests.size(); index++) {
      assertThat(responses.get(index).get()).isEqualTo(createResponse(requests.get(index)));
    }
  }

  @Test
  void sendsNoMoreThanEachWindowAndServesOtherStreamsMeanwhile() throws Exception {
    var large = createRequest("x", 3 * DEFAULT_WINDOW_SIZE);
    var small = createRequest("y", 1);
    client.writeCall(1, createHeaders(ECHO_METHOD), encodeMessage(large));
    ByteBuf body = Unpooled.buffer();
    while (body.readableBytes() < DEFAULT_WINDOW_SIZE) {
      body.writeBytes(client.readFrame(DATA).payload());
    }
    client.writeCall(3, createHeaders(ECHO_METHOD), encodeMessage(small));
    assertThat(client.readUntil(frame -> frame.type() == HEADERS)).noneMatch(this::isData);
    assertThat(client.readUntilPingAcknowledgement()).noneMatch(this::isData);

    client.writeIntegerFrame(WINDOW_UPDATE, 0, 1 << 20);
    List<Frame> frames = client.readUntil(Frame::endsStream);

    assertThat(joinData(frames, 1).readableBytes()).isZero();
    assertThat(joinData(frames, 3)).isEqualTo(encodeMessage(createResponse(small)));
    client.writeIntegerFrame(WINDOW_UPDATE, 1, 1 << 20);
    body.writeBytes(joinData(client.readUntil(Frame::endsStream), 1));
    assertThat(body).isEqualTo(encodeMessage(createResponse(large)));
  }

  @Test
  void resumesAResponseThatHasFilledTheSocket() throws Exception {
    var request = createRequest("x", 24 << 20);
    client.writeIntegerFrame(WINDOW_UPDATE, 0, 1 << 30);
    client.writeCall(1, createHeaders(ECHO_METHOD), encodeMessage(request));
    client.writeIntegerFrame(WINDOW_UPDATE, 1, 1 << 30);
    // The listener's one loop has then filled the socket.
    client.writeCall(3, createHeaders(HELD_METHOD), createEmptyMessage());
    assertThat(heldContexts.take().isCancelled()).isFalse();

    ByteBuf body = joinData(client.readUntil(Frame::endsStream), 1);

    assertThat(body).isEqualTo(encodeMessage(createResponse(request)));
  }

  @ParameterizedTest
  @CsvSource({"2M, PT2M", "30S, PT30S", "45000m, PT45S", "20000000u, PT20S", "99999999H, PT10M"})
  void passesTheTimeoutToTheHandler(String header, Duration expectedTimeout) throws Exception {
    client.writeCall(
        1, createHeaders(HELD_METHOD).add("grpc-timeout", header), createEmptyMessage());

    assertThat(heldContexts.take().getRemainingTime())
        .isBetween(expectedTimeout.minusSeconds(10), expectedTimeout);
  }

  @Test
  void deadlineCancelsOnlyItsOwnCall() throws Exception {
    client.writeCall(1, createHeaders(HELD_METHOD).add("grpc-timeout", "1M"), createEmptyMessage());
    CallContext longCall = heldContexts.take();
    client.writeCall(3, createHeaders(HELD_METHOD).add("grpc-timeout", "1S"), createEmptyMessage());

    awaitCancellation(heldContexts.take());

    Frame end =
        client.readUntil(frame -> frame.type() == RST_STREAM || frame.endsStream()).getLast();
    assertThat(end.streamId()).isEqualTo(3);
    assertThat(longCall.isCancelled()).isFalse();
  }

  @Test
  void disconnectionCancelsTheOpenCalls() throws Exception {
    client.writeCall(1, createHeaders(HELD_METHOD), createEmptyMessage());
    CallContext context = heldContexts.take();

    client.close();

    awaitCancellation(context);
    assertThat(context.isCancelled()).isTrue();
  }

  @Test
  void connectionSurvivesTheCancellationOfAWorkersPolls() throws Exception {
    int streamId = 1;
    for (; streamId < 4_000; streamId += 2) {
      client.writeCall(streamId, createHeaders(HELD_METHOD), createEmptyMessage());
      client.writeIntegerFrame(RST_STREAM, streamId, Http2Error.CANCEL.code());
    }

    client.writeCall(streamId, createHeaders(ECHO_METHOD), encodeMessage(createRequest("x", 1)));

    assertThat(readStatus()).isEqualTo(Status.Code.OK);
    assertThat(heldContexts).allMatch(CallContext::isCancelled);
  }

  @Test
  void refusesTheStreamAboveTheLimit() throws Exception {
    for (int streamId = 1; streamId <= 20_001; streamId += 2) {
      client.writeHeaders(streamId, createHeaders(HELD_METHOD));
    }

    Frame reset = client.readFrame(RST_STREAM);

    assertThat(reset.streamId()).isEqualTo(20_001);
    assertThat(reset.payload().getUnsignedInt(0)).isEqualTo(Http2Error.REFUSED_STREAM.code());
  }

  @ParameterizedTest
  @CsvSource({
    ":method, GET, 405, INTERNAL",
    "content-type, application/json, 415, INTERNAL",
    ":path, /unknown.Service/Method, 200, UNIMPLEMENTED",
    "grpc-encoding, snappy, 200, UNIMPLEMENTED"
  })
  void refusesACallByItsHeaders(String name, String value, int httpStatus, Status.Code code)
      throws Exception {
    client.writeCall(1, createHeaders(ECHO_METHOD).set(name, value), createEmptyMessage());

    Http2Headers headers = client.readFrame(HEADERS).headers();

    assertThat(headers.getInt(":status")).isEqualTo(httpStatus);
    assertThat(headers.getInt("grpc-status")).isEqualTo(code.value());
    assertThat(headers.get("grpc-message").toString()).contains(value.substring(1));
  }

  @Test
  void closesAConnectionThatPingsTooOften() throws Exception {
    for (int index = 0; index < 4; index++) {
      client.writeFrame(PING, new Http2Flags(), 0, Unpooled.copyLong(index));
    }

    ByteBuf goAway = client.readFrame(GO_AWAY).payload();

    assertThat(goAway.getUnsignedInt(4)).isEqualTo(Http2Error.ENHANCE_YOUR_CALM.code());
    assertThat(goAway.skipBytes(8).toString(US_ASCII)).isEqualTo("too_many_pings");
  }

  @Test
  void acceptsAPingAfterEachResponse() throws Exception {
    for (int streamId = 1; streamId < 20; streamId += 2) {
      client.writeCall(streamId, createHeaders(ECHO_METHOD), encodeMessage(createRequest("x", 1)));
      assertThat(readStatus()).isEqualTo(Status.Code.OK);
      assertThat(client.readUntilPingAcknowledgement()).isEmpty();
    }
  }

  @Test
  void shutdownServesACallThatCrossesItsGoAway() throws Exception {
    client.readUntilPingAcknowledgement();
    server.listener().stopAccepting();
    assertThat(client.readFrame(GO_AWAY).payload().getInt(0)).isEqualTo(Integer.MAX_VALUE);
    Frame ping = client.readFrame(PING);

    client.writeCall(1, createHeaders(HELD_METHOD), createEmptyMessage());
    client.writeFrame(PING, new Http2Flags().ack(true), 0, ping.payload());

    assertThat(client.readFrame(GO_AWAY).payload().getInt(0)).isEqualTo(1);
    heldResponse.complete(GetSystemInfoResponse.getDefaultInstance());
    assertThat(readStatus()).isEqualTo(Status.Code.OK);
    client.writeFrame(PING, new Http2Flags().ack(true), 0, client.readFrame(PING).payload());
    assertThatIOException().isThrownBy(() -> client.readUntil(_ -> false));
  }

  @Test
  void closeTellsTheClientsOfOpenCallsToRetry() throws Exception {
    client.writeCall(1, createHeaders(HELD_METHOD), createEmptyMessage());
    assertThat(heldContexts.take().isCancelled()).isFalse();

    CompletableFuture<Void> closure = CompletableFuture.runAsync(server.listener()::close);

    assertThat(readStatus()).isEqualTo(Status.Code.UNAVAILABLE);
    client.close();
    closure.get();
  }

  @Test
  void healthWatchReportsEachChange() {
    var statuses =
        HealthGrpc.newBlockingStub(server.channel()).watch(HealthCheckRequest.getDefaultInstance());
    assertThat(statuses.next().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);

    server.listener().setServing(true);
    assertThat(statuses.next().getStatus()).isEqualTo(ServingStatus.SERVING);

    server.listener().stopAccepting();
    assertThat(statuses.next().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1", "v1alpha"})
  void reflectionDescribesTheServicesOnOneStream(String version) throws Exception {
    var method =
        ServerReflectionGrpc.getServerReflectionInfoMethod().toBuilder()
            .setFullMethodName(
                "grpc.reflection." + version + ".ServerReflection/ServerReflectionInfo")
            .build();
    var call = ClientCalls.blockingBidiStreamingCall(server.channel(), method, CallOptions.DEFAULT);
    var request = ServerReflectionRequest.newBuilder();

    assertThat(call.write(request.setListServices("").build())).isTrue();
    assertThat(call.read().getListServicesResponse().getServiceList())
        .extracting(ServiceResponse::getName)
        .contains(WorkflowServiceGrpc.SERVICE_NAME, HealthGrpc.SERVICE_NAME);
    request.setFileContainingSymbol(WorkflowServiceGrpc.SERVICE_NAME);
    assertThat(call.write(request.build())).isTrue();
    var file = call.read().getFileDescriptorResponse().getFileDescriptorProto(0);
    assertThat(FileDescriptorProto.parseFrom(file).getService(0).getName())
        .isEqualTo("WorkflowService");
    call.halfClose();
    assertThat(call.hasNext()).isFalse();
  }

  private Status.Code readStatus() throws Exception {
    Http2Headers trailers = client.readUntil(Frame::endsStream).getLast().headers();
    return Status.fromCodeValue(trailers.getInt("grpc-status", -1)).getCode();
  }

  private boolean isData(Frame frame) {
    return frame.type() == DATA;
  }

  private ByteBuf joinData(List<Frame> frames, int streamId) {
    ByteBuf body = Unpooled.buffer();
    frames.stream()
        .filter(frame -> isData(frame) && frame.streamId() == streamId)
        .forEach(frame -> body.writeBytes(frame.payload()));
    return body;
  }

  private static void awaitCancellation(CallContext context) {
    var cancellation = new CompletableFuture<Boolean>();
    context.addCancellationListener(() -> cancellation.complete(true));
    cancellation.join();
  }

  private static ByteBuf createEmptyMessage() {
    return encodeMessage(DescribeNamespaceRequest.getDefaultInstance());
  }

  private static DescribeNamespaceRequest createRequest(String text, int repeatCount) {
    return DescribeNamespaceRequest.newBuilder()
        .setNamespace(text)
        .setId(Integer.toString(repeatCount))
        .build();
  }

  private static DescribeNamespaceResponse createResponse(DescribeNamespaceRequest request) {
    var response = DescribeNamespaceResponse.newBuilder();
    response
        .getNamespaceInfoBuilder()
        .setDescription(request.getNamespace().repeat(Integer.parseInt(request.getId())));
    return response.build();
  }
}
