package dev.anabranch.server.api.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.temporal.api.workflowservice.v1.ListSchedulesRequest;
import io.temporal.api.workflowservice.v1.ListSchedulesResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScanLimiterTest {
  private final ManualClock clock = new ManualClock();
  private final ApiDispatcher dispatcher = new ApiDispatcher(new SimpleMeterRegistry());
  private final CompletableFuture<ListWorkflowExecutionsResponse> response =
      new CompletableFuture<>();
  private int startedCount;

  @BeforeEach
  void registerHandler() {
    dispatcher.register(
        WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
        (_, _) -> {
          startedCount++;
          return response;
        });
  }

  @Test
  void refusesExcessListsAtOnceAndServesTheRest() {
    var calls = startLists(5_000);

    assertThat(startedCount).isEqualTo(8);
    assertThat(calls)
        .filteredOn(CompletableFuture::isDone)
        .hasSize(5_000 - 520)
        .extracting(call -> ApiException.fromFailure(call.exceptionNow()).getCode())
        .containsOnly(Code.RESOURCE_EXHAUSTED);

    response.complete(ListWorkflowExecutionsResponse.getDefaultInstance());

    assertThat(startedCount).isEqualTo(520);
    assertThat(calls).allMatch(CompletableFuture::isDone);
  }

  @Test
  void doesNotStartListsThatExpiredWhileTheyWaited() {
    var calls = startLists(100);

    clock.advanceTime(Duration.ofSeconds(11));
    response.complete(ListWorkflowExecutionsResponse.getDefaultInstance());

    assertThat(startedCount).isEqualTo(8);
    assertThat(calls).allMatch(CompletableFuture::isDone);
  }

  @Test
  void listsThatCallAnotherListDoNotWaitForEachOther() {
    CompletableFuture<Void> allAdmitted = new CompletableFuture<>();
    dispatcher.register(
        WorkflowServiceGrpc.getListSchedulesMethod(),
        (_, _) ->
            allAdmitted
                .thenCompose(_ -> listAsServer())
                .thenApply(_ -> ListSchedulesResponse.getDefaultInstance()));
    var calls =
        Stream.generate(
                () ->
                    dispatcher.call(
                        WorkflowServiceGrpc.getListSchedulesMethod(),
                        ListSchedulesRequest.getDefaultInstance(),
                        createContext()))
            .limit(100)
            .toList();

    allAdmitted.complete(null);
    assertThat(startedCount).isEqualTo(8);
    response.complete(ListWorkflowExecutionsResponse.getDefaultInstance());

    assertThat(calls).allMatch(call -> call.state() == Future.State.SUCCESS);
  }

  private CompletableFuture<ListWorkflowExecutionsResponse> listAsServer() {
    CallContext context = createContext();
    context.markServerCall(ServerCallOptions.NONE);
    return dispatcher.callAsServer(
        WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
        ListWorkflowExecutionsRequest.getDefaultInstance(),
        context);
  }

  private CallContext createContext() {
    return new CallContext(clock, Duration.ofSeconds(10), CallHeaders.JAVA_SDK);
  }

  private List<CompletableFuture<ListWorkflowExecutionsResponse>> startLists(int callCount) {
    return Stream.generate(this::createContext)
        .limit(callCount)
        .map(
            context ->
                dispatcher.call(
                    WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
                    ListWorkflowExecutionsRequest.getDefaultInstance(),
                    context))
        .toList();
  }
}
