package dev.anabranch.simulator.invariant;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.PartitionRows;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.DeleteScheduleResponse;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleResponse;
import io.temporal.api.workflowservice.v1.QueryWorkflowResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationResponse;
import io.temporal.api.workflowservice.v1.UpdateScheduleResponse;
import java.util.HashSet;
import java.util.Set;

/** Counts calls and rows that leave no trace in a history tree. It checks nothing. */
public final class EventCounter implements Invariant {
  private final RelayLog relays;
  private final Multiset<String> counts = TreeMultiset.create();
  private final Set<String> workflowIdsWithDeleteRequest = new HashSet<>();

  EventCounter(RelayLog relays) {
    this.relays = relays;
  }

  private boolean hasBatchDeletion;

  public Multiset<String> getCounts() {
    return counts;
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.request() instanceof DeleteWorkflowExecutionRequest request) {
      workflowIdsWithDeleteRequest.add(request.getWorkflowExecution().getWorkflowId());
    }
    if (call.request() instanceof RespondActivityTaskCompletedByIdRequest) {
      counts.add("calls.reports-by-id");
    }
    if (call.request() instanceof StartBatchOperationRequest request) {
      hasBatchDeletion |= request.hasDeletionOperation();
    }
    switch (call.response()) {
      case QueryWorkflowResponse _ -> counts.add("calls.queries");
      case ExecuteMultiOperationResponse _ -> counts.add("calls.updates-with-start");
      case StartBatchOperationResponse _ -> counts.add("calls.batches");
      case UpdateScheduleResponse _, PatchScheduleResponse _, DeleteScheduleResponse _ ->
          counts.add("calls.schedule-changes");
      case null, default -> {}
    }
    if (call.response() != null) {
      countRelay(call);
    }
  }

  private void countRelay(CallRecord call) {
    WorkflowExecution readExecution =
        switch (call.request()) {
          case GetWorkflowExecutionHistoryRequest request -> request.getExecution();
          case DescribeWorkflowExecutionRequest request -> request.getExecution();
          default -> null;
        };
    if (relays.listAnsweringSites(call).size() > 1
        || (readExecution != null && relays.listLookupSites(call, readExecution).size() > 1)) {
      counts.add(readExecution == null ? "calls.relayed-others" : "calls.relayed-reads");
    }
  }

  @Override
  public void observeRow(String site, byte[] key, byte[] value) {
    if (PartitionRows.isInTable(key, PartitionTable.CHECKPOINT)) {
      counts.add("server.checkpoints");
    }
  }

  /** Returns whether a client has asked to delete a run of {@code workflowId}. */
  public boolean hasDeleteRequest(String workflowId) {
    return workflowIdsWithDeleteRequest.contains(workflowId);
  }

  /** Returns whether a client has asked for a batch operation that deletes runs. */
  public boolean hasBatchDeletion() {
    return hasBatchDeletion;
  }
}
