package dev.anabranch.testkit.check.workload;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;

/** The runs that any site has named, in the order of their first mention. Thread-safe. */
final class RunIndex {
  private final SetMultimap<String, String> runIdsByWorkflowId = LinkedHashMultimap.create();

  synchronized void addRun(String workflowId, String runId) {
    if (!runId.isEmpty()) {
      runIdsByWorkflowId.put(workflowId, runId);
    }
  }

  synchronized List<String> getWorkflowIds() {
    return List.copyOf(runIdsByWorkflowId.keySet());
  }

  synchronized List<String> getRunIds(String workflowId) {
    return List.copyOf(runIdsByWorkflowId.get(workflowId));
  }
}
