package dev.anabranch.testkit.bench;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.temporal.api.history.v1.History;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts, for either kind of worker, the workflow tasks and the histories that are replayed for
 * them. It observes only the responses on a connection. Thread-safe.
 */
final class CacheMissCounter implements ClientInterceptor {
  private final LongAdder taskCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAdder replayedEventCount = new LongAdder();

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onMessage(R response) {
                countResponse(response);
                super.onMessage(response);
              }
            },
            headers);
      }
    };
  }

  /** Returns the figures since the previous call. */
  BenchReport.WorkerCache takeSummary() {
    long misses = missCount.sumThenReset();
    return new BenchReport.WorkerCache(
        (double) misses / Math.max(1, taskCount.sumThenReset()),
        (double) replayedEventCount.sumThenReset() / Math.max(1, misses));
  }

  private void countResponse(Object response) {
    if (response instanceof PollWorkflowTaskQueueResponse task && task.hasHistory()) {
      taskCount.increment();
      if (task.getPreviousStartedEventId() > 0 && isFirstPage(task.getHistory())) {
        countPage(task.getHistory());
      }
    } else if (response instanceof GetWorkflowExecutionHistoryResponse page
        && (isFirstPage(page.getHistory()) || page.getHistory().getEventsCount() > 1)) {
      // A response with one later event is the result of a workflow.
      countPage(page.getHistory());
    }
  }

  private void countPage(History page) {
    missCount.add(isFirstPage(page) ? 1 : 0);
    replayedEventCount.add(page.getEventsCount());
  }

  private static boolean isFirstPage(History page) {
    return page.getEventsCount() > 0 && page.getEvents(0).getEventId() == 1;
  }
}
