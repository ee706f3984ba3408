package dev.anabranch.simulator.client;

import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows the page tokens of a history. */
public final class HistoryPages {
  private HistoryPages() {}

  /** Returns the events of the page that {@code request} names, and of all later pages. */
  public static CompletableFuture<List<HistoryEvent>> readEvents(
      ApiChannel channel, GetWorkflowExecutionHistoryRequest request) {
    return appendPages(channel, request, readPage(channel, request), new ArrayList<>());
  }

  /** Like the other overload, but makes the first attempt on {@code firstChannel}. */
  public static CompletableFuture<List<HistoryEvent>> readEvents(
      ApiChannel firstChannel, ApiChannel channel, GetWorkflowExecutionHistoryRequest request) {
    var firstPage =
        firstChannel
            .call(
                WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
                request,
                ApiChannel.CALL_TIMEOUT)
            .exceptionallyCompose(
                failure ->
                    ApiChannel.isRetryable(failure)
                        ? readPage(channel, request)
                        : CompletableFuture.failedFuture(failure));
    return appendPages(channel, request, firstPage, new ArrayList<>());
  }

  private static CompletableFuture<GetWorkflowExecutionHistoryResponse> readPage(
      ApiChannel channel, GetWorkflowExecutionHistoryRequest request) {
    return channel.callWithRetries(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request);
  }

  private static CompletableFuture<List<HistoryEvent>> appendPages(
      ApiChannel channel,
      GetWorkflowExecutionHistoryRequest request,
      CompletableFuture<GetWorkflowExecutionHistoryResponse> firstPage,
      List<HistoryEvent> events) {
    return firstPage.thenCompose(
        page -> {
          events.addAll(page.getHistory().getEventsList());
          if (page.getNextPageToken().isEmpty()) {
            return CompletableFuture.completedFuture(events);
          }
          var nextRequest = request.toBuilder().setNextPageToken(page.getNextPageToken()).build();
          return appendPages(channel, nextRequest, readPage(channel, nextRequest), events);
        });
  }
}
