package dev.anabranch.simulator.worker;

import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.util.List;

/** Observes what workflow code has acted on, which the calls of a worker do not show. */
public interface WorkerListener {
  /** The server has accepted the completion of {@code task}, decided from {@code events}. */
  void observeDecision(PollWorkflowTaskQueueResponse task, List<HistoryEvent> events);

  /** A worker that ignores a refused reply has cached the history of the query {@code task}. */
  void observeCachedQuery(PollWorkflowTaskQueueResponse task);
}
