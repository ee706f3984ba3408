package dev.anabranch.server.api.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.server.api.grpc.LoopbackServer;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.temporal.api.workflowservice.v1.ListWorkersRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node that stops finishes the waits that their SDKs would not repeat. */
@Timeout(60)
class ShutdownWaitTest {
  private final ManualClock clock = new ManualClock();
  private final BlockingQueue<CompletableFuture<QueryWorkflowResponse>> pendingResponses =
      new LinkedBlockingQueue<>();
  private final List<CompletableFuture<QueryWorkflowResponse>> responses = new ArrayList<>();

  @AutoClose private LoopbackServer server;

  @BeforeEach
  void startListener() throws IOException {
    ApiDispatcher dispatcher = new ApiDispatcher(new SimpleMeterRegistry());
    dispatcher.register(
        WorkflowServiceGrpc.getQueryWorkflowMethod(),
        (_, context) -> {
          context.markLongPoll();
          var response = new CompletableFuture<QueryWorkflowResponse>();
          pendingResponses.add(response);
          return response;
        });
    server = LoopbackServer.startServer(dispatcher, clock, 1);
  }

  @Test
  void oldPythonQueryIsAnsweredAndOtherWaitsAreRetried() throws Exception {
    Future<QueryWorkflowResponse> oldQuery = sendQuery("temporal-python");
    CompletableFuture<QueryWorkflowResponse> response = responses.getFirst();
    Future<QueryWorkflowResponse> goQuery = sendQuery("temporal-go");
    clock.advanceTime(Duration.ofSeconds(11));
    Future<QueryWorkflowResponse> newQuery = sendQuery("temporal-python");

    CompletableFuture<Void> drain = server.listener().drainOldWaits();

    assertThatThrownBy(goQuery::get).hasMessageContaining("UNAVAILABLE");
    assertThatThrownBy(newQuery::get).hasMessageContaining("UNAVAILABLE");
    assertThat(drain).isNotDone();
    response.complete(QueryWorkflowResponse.getDefaultInstance());
    assertThat(oldQuery.get()).isEqualTo(response.get());
    drain.get();
  }

  @Test
  void newQueryDoesNotDelayTheShutdown() throws InterruptedException {
    Future<QueryWorkflowResponse> query = sendQuery("temporal-python");

    assertThat(server.listener().drainOldWaits()).isCompleted();
    assertThat(query).isNotDone();
  }

  /** Returns once the listener tracks the call: its one loop has then answered a later one. */
  private Future<QueryWorkflowResponse> sendQuery(String sdkName) throws InterruptedException {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("client-name", Metadata.ASCII_STRING_MARSHALLER), sdkName);
    Future<QueryWorkflowResponse> query =
        WorkflowServiceGrpc.newFutureStub(server.channel())
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
            .queryWorkflow(QueryWorkflowRequest.getDefaultInstance());
    responses.add(pendingResponses.take());
    assertThatThrownBy(
            () ->
                WorkflowServiceGrpc.newBlockingStub(server.channel())
                    .listWorkers(ListWorkersRequest.getDefaultInstance()))
        .hasMessageContaining("UNIMPLEMENTED");
    return query;
  }
}
