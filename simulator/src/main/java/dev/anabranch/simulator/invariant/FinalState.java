package dev.anabranch.simulator.invariant;

import com.google.common.collect.SetMultimap;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.util.List;
import java.util.Map;

/**
 * What a converged deployment reports about one namespace.
 *
 * @param trees the workflow IDs of the namespace
 * @param sites the reports of the sites that store the namespace
 */
public record FinalState(List<WorkflowTree> trees, List<SiteState> sites) {
  /**
   * What one site reports.
   *
   * @param description includes the status of every partition
   * @param histories by run ID, for every run of any branch that the site finds
   * @param descriptions by run ID, for the same runs
   * @param stores the rows of each node
   */
  public record SiteState(
      String name,
      DescribeNamespaceResponse description,
      Map<String, List<HistoryEvent>> histories,
      Map<String, DescribeWorkflowExecutionResponse> descriptions,
      List<WorkflowExecutionInfo> listedRuns,
      long runCount,
      List<RollbackRecord> rollbacks,
      List<RepeatedStep> repeatedSteps,
      SetMultimap<String, String> lateSignalIdsByWorkflowId,
      Map<NodeId, KeyValueReader> stores) {}
}
