package dev.anabranch.tools.simulation.client;

import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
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
    return appendPages(channel, request, new ArrayList<>());
  }

  private static CompletableFuture<List<HistoryEvent>> appendPages(
      ApiChannel channel, GetWorkflowExecutionHistoryRequest request, List<HistoryEvent> events) {
    return channel
        .callWithRetries(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request)
        .thenCompose(
            page -> {
              events.addAll(page.getHistory().getEventsList());
              if (page.getNextPageToken().isEmpty()) {
                return CompletableFuture.completedFuture(events);
              }
              return appendPages(
                  channel,
                  request.toBuilder().setNextPageToken(page.getNextPageToken()).build(),
                  events);
            });
  }
}
