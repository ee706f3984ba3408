package dev.anabranch.server.workflow;

import static dev.anabranch.server.attribute.SearchAttributeTypes.SCHEDULED_BY_ID;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.rpc.Code;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.child.Suspensions;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.ReservedIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.CheckChildRequest;
import dev.anabranch.protocol.frontend.CheckChildResponse;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.attribute.AttributeValues;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowSnapshot;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Derives the mode of one child from its parent's history tree, at the parent's leader. */
record ChildCheck(Partition partition, CheckChildRequest request) {
  static final PeerMethod<CheckChildRequest, CheckChildResponse> METHOD =
      createMethod("workflow.CheckChild");
  static final PeerMethod<CheckChildRequest, CheckChildResponse> SCHEDULE_METHOD =
      createMethod("workflow.CheckScheduledRun");

  /**
   * Returns whether a parent or a schedule started the chain of {@code run} under format version 1,
   * and no operator has reset it.
   */
  static boolean isRequired(RunState run) {
    RunStarted origin = run.getOrigin();
    if (origin.getIsSuspendable()) {
      return false;
    }
    return run.getStart().hasParentWorkflowExecution()
        ? origin.getParentMessageId().equals(origin.getLineage().getOriginRunId())
        : origin.getBaseRunId().isEmpty()
            && run.getSearchAttributes().containsIndexedFields(SCHEDULED_BY_ID);
  }

  static CheckChildRequest createRequest(String namespaceId, RunState child) {
    CheckChildRequest.Builder request =
        CheckChildRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setParent(child.getStart().getParentWorkflowExecution())
            .setStartId(Suspensions.getStartId(child));
    if (!child.getStart().hasParentWorkflowExecution()) {
      String scheduleId =
          AttributeValues.parseElements(
                  child.getSearchAttributes().getIndexedFieldsOrThrow(SCHEDULED_BY_ID))
              .stream()
              .map(JsonNode::asText)
              .findFirst()
              .orElse("");
      request
          .getParentBuilder()
          .setWorkflowId(ReservedIds.getJobWorkflowId(ReservedIds.SCHEDULE_PREFIX, scheduleId));
    }
    return request.build();
  }

  /** The request for a schedule names no run. */
  static PeerMethod<CheckChildRequest, CheckChildResponse> selectMethod(CheckChildRequest request) {
    return request.getParent().getRunId().isEmpty() ? SCHEDULE_METHOD : METHOD;
  }

  static WorkflowKey getParentKey(CheckChildRequest request) {
    return new WorkflowKey(request.getNamespaceId(), request.getParent().getWorkflowId());
  }

  CompletableFuture<CheckChildResponse> checkChild() {
    return checkChild((rows, parent, _) -> readMode(rows, parent));
  }

  CompletableFuture<CheckChildResponse> checkChild(ChildModeReader reader) {
    WorkflowKey key = getParentKey(request);
    return partition
        .readWorkflow(key)
        .thenCompose(
            parent ->
                partition
                    .readRows(key, rows -> reader.readMode(rows, parent, request.getStartId()))
                    .thenCompose(mode -> buildResponse(parent, mode)));
  }

  static PeerMethod<CheckChildRequest, CheckChildResponse> createMethod(String name) {
    return new PeerMethod<>(
        name, TrafficClass.DATA, CheckChildRequest.parser(), CheckChildResponse.parser());
  }

  private ChildMode readMode(WorkflowRows rows, WorkflowSnapshot parent) {
    String inputId = InputIds.forChild(request.getStartId());
    List<InputOccurrence> occurrences = rows.readInputOccurrences(inputId);
    InputOccurrence winning = InputLookup.selectOccurrence(occurrences, parent.getBranch());
    if (winning == null) {
      boolean isLost = occurrences.stream().anyMatch(each -> !isPurged(rows, each));
      return isLost ? ChildMode.CHILD_MODE_SUSPENDED : ChildMode.CHILD_MODE_RUNNING;
    }
    WorkflowInput loss =
        winning.getReinjected() && !isPurged(rows, winning)
            ? rows.findInput(winning.getTransitionId(), inputId)
            : null;
    if (loss == null || isAdopted(rows, parent, winning.getTransitionId())) {
      return ChildMode.CHILD_MODE_RUNNING;
    }
    return Orphans.canAdopt(parent.state().getRun(), loss.getReceipt().getParentLineage())
        ? ChildMode.CHILD_MODE_SUSPENDED
        : ChildMode.CHILD_MODE_TERMINATED;
  }

  /** The purged history can have had an adoption. */
  private static boolean isPurged(WorkflowRows rows, InputOccurrence occurrence) {
    WorkflowHead head = rows.findHead();
    return head == null
        || TransitionIds.isAfter(head.getPurgeBoundaryId(), occurrence.getTransitionId());
  }

  private boolean isAdopted(WorkflowRows rows, WorkflowSnapshot parent, TransitionId lossId) {
    String startId = request.getStartId();
    if (parent.state().getRun().getChildrenList().stream()
        .anyMatch(child -> child.getMessageId().equals(startId))) {
      return true;
    }
    boolean[] isFound = {false};
    rows.scanTransitions(
        parent.getBranch().getRangesFrom(lossId),
        transition -> {
          isFound[0] =
              transition.getRecordsList().stream()
                  .anyMatch(record -> record.getMessageEnqueued().getId().equals(startId));
          return !isFound[0];
        });
    return isFound[0];
  }

  private CompletableFuture<CheckChildResponse> buildResponse(
      WorkflowSnapshot parent, ChildMode mode) {
    CheckChildResponse response = CheckChildResponse.newBuilder().setMode(mode).build();
    return switch (mode) {
      case CHILD_MODE_RUNNING -> addParentCheck(response);
      case CHILD_MODE_SUSPENDED, UNRECOGNIZED -> completedFuture(response);
      case CHILD_MODE_TERMINATED ->
          partition.updateWorkflow(
              parent.key(),
              update -> {
                if (!update.isOnWinningBranch(parent.state().getTipId())) {
                  throw new ApiException(Code.UNAVAILABLE, "The parent's winning branch changed.");
                }
                // A termination is a dispatch (R4).
                update.getDecision().claimVersion();
                return response;
              });
    };
  }

  private CompletableFuture<CheckChildResponse> addParentCheck(CheckChildResponse response) {
    return partition
        .readRun(getParentKey(request), request.getParent().getRunId())
        .thenApply(
            run ->
                isRequired(run)
                    ? response.toBuilder()
                        .setParentCheck(createRequest(request.getNamespaceId(), run))
                        .build()
                    : response)
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                    ? completedFuture(response)
                    : CompletableFuture.failedFuture(failure));
  }
}
