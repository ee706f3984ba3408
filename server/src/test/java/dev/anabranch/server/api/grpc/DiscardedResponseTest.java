package dev.anabranch.server.api.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.ManualClock;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task is released if, and only if, its response cannot have reached the worker. */
class DiscardedResponseTest {
  /** Above the client's flow control window. */
  private static final int RESPONSE_BYTES = 3 << 20;

  private static final PollActivityTaskQueueRequest REQUEST =
      PollActivityTaskQueueRequest.getDefaultInstance();

  private final CompletableFuture<Boolean> discard = new CompletableFuture<>();

  @AutoClose private LoopbackServer server;

  @BeforeEach
  void startListener() throws IOException {
    ApiDispatcher dispatcher = new ApiDispatcher(new SimpleMeterRegistry());
    dispatcher.register(
        WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
        (_, context) -> {
          context.setDiscardHandler(() -> discard.complete(true));
          return CompletableFuture.completedFuture(
              PollActivityTaskQueueResponse.newBuilder()
                  .setTaskToken(ByteString.copyFrom(new byte[RESPONSE_BYTES]))
                  .build());
        });
    server = LoopbackServer.startServer(dispatcher, new ManualClock(), 1);
  }

  @Test
  void responseIsDiscardedIfItsCallIsCancelledBeforeTheTrailers() {
    var call =
        server
            .channel()
            .newCall(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), CallOptions.DEFAULT);
    var responseHeaders = new CompletableFuture<Metadata>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onHeaders(Metadata headers) {
            responseHeaders.complete(headers);
          }
        },
        new Metadata());
    call.sendMessage(REQUEST);
    call.halfClose();
    assertThat(responseHeaders).succeedsWithin(Duration.ofSeconds(30));

    call.cancel("The deadline has passed.", null);

    assertThat(discard).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void receivedResponseIsNotDiscardedWhenItsConnectionCloses() {
    WorkflowServiceGrpc.newBlockingStub(server.channel()).pollActivityTaskQueue(REQUEST);

    server.channel().shutdownNow();
    server.listener().close();

    assertThat(discard).isNotDone();
  }

  @Test
  void stoppingListenerWaitsForAWorkerThatReadsItsTaskSlowly() throws Exception {
    try (var worker = new FrameClient(server.listener().getPort())) {
      String method = WorkflowServiceGrpc.getPollActivityTaskQueueMethod().getFullMethodName();
      worker.writeCall(1, FrameClient.createHeaders(method), FrameClient.encodeMessage(REQUEST));
      worker.readFrame(Http2FrameTypes.DATA);

      var stop = CompletableFuture.runAsync(() -> server.listener().close(Duration.ofMinutes(1)));
      // A listener gives other calls 4 s.
      assertThat(stop).failsWithin(Duration.ofSeconds(5));
      worker.writeIntegerFrame(Http2FrameTypes.WINDOW_UPDATE, 0, RESPONSE_BYTES);
      worker.writeIntegerFrame(Http2FrameTypes.WINDOW_UPDATE, 1, RESPONSE_BYTES);

      var trailers = worker.readUntil(FrameClient.Frame::endsStream).getLast().headers();
      assertThat(trailers.get("grpc-status")).hasToString("0");
      assertThat(discard).isNotDone();
    }
  }
}
