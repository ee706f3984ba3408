package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.SenderRelation;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.worker.Commands;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * On any branch, a run ID starts once and an input is delivered once, unless a reset repeats it or
 * a child replaces its recipient. An acknowledged start or update is committed.
 */
final class SingleEffectInvariant implements Invariant {
  private final Set<String> committedRunIds = new HashSet<>();
  private final SetMultimap<String, Outcome> outcomesByUpdateId = HashMultimap.create();
  private final SetMultimap<String, String> childStartIdsByInputId = HashMultimap.create();
  private final SetMultimap<String, String> winningChildStartIdsByInputId = HashMultimap.create();
  private final TerminatedOrphans orphans = new TerminatedOrphans();

  @Override
  public void observeTransition(StoredTransition transition) {
    orphans.addCommands(transition);
    addAddressedChildren(transition, childStartIdsByInputId);
    for (RunEvent event : transition.getEvents()) {
      committedRunIds.add(event.getRunId());
      var completion = event.getEvent().getWorkflowExecutionUpdateCompletedEventAttributes();
      outcomesByUpdateId.put(completion.getMeta().getUpdateId(), completion.getOutcome());
    }
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.response() instanceof StartWorkflowExecutionResponse start) {
      verify(
          committedRunIds.contains(start.getRunId()),
          "%s acknowledged the start of run %s, which no transition holds",
          call.site(),
          start.getRunId());
    } else if (call.response() instanceof UpdateWorkflowExecutionResponse update
        && update.getOutcome().hasSuccess()) {
      String updateId = update.getUpdateRef().getUpdateId();
      String result = TextPayloads.decodeText(update.getOutcome().getSuccess());
      verify(
          outcomesByUpdateId.containsEntry(updateId, update.getOutcome())
              && (result.equals(updateId)
                  || result.startsWith(updateId + Commands.UPDATE_RESULT_SEPARATOR)),
          "%s returned an outcome of update %s that no transition holds",
          call.site(),
          updateId);
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    winningChildStartIdsByInputId.clear();
    state.trees().stream()
        .flatMap(tree -> tree.getWinningTip().getBranch().stream())
        .forEach(transition -> addAddressedChildren(transition, winningChildStartIdsByInputId));
    for (WorkflowTree tree : state.trees()) {
      Set<String> runIds = new HashSet<>();
      Map<String, String> recipientsByInputId = new HashMap<>();
      String startId = "";
      orphans.beginBranch();
      for (StoredTransition transition : tree.getWinningTip().getBranch()) {
        if (transition.isReset()) {
          recipientsByInputId.clear();
        }
        for (TransitionRecord record : transition.getRecords()) {
          String runId = record.getRunStarted().getRunId();
          verify(runId.isEmpty() || runIds.add(runId), "%s starts run %s again", transition, runId);
          if (record.hasRunStarted()) {
            startId = TerminatedOrphans.getStartId(record.getRunStarted());
          }
          orphans.addRecord(record, startId);
          InputReceipt input = record.getInput();
          if (!input.getOrphanStartId().isEmpty()) {
            // The termination of an orphan marks the signal as undelivered.
            recipientsByInputId.remove(input.getInputId());
          }
          verify(
              !record.hasInput()
                  || input.getDisposition() != InputDisposition.INPUT_DISPOSITION_DELIVERED
                  || isFirstDelivery(
                      input, recipientsByInputId.put(input.getInputId(), startId), startId),
              "%s delivers the input %s again",
              transition,
              input.getInputId());
        }
      }
    }
  }

  private static void addAddressedChildren(
      StoredTransition transition, SetMultimap<String, String> startIdsByInputId) {
    for (TransitionRecord record : transition.getRecords()) {
      WorkflowMessage message = record.getMessageEnqueued();
      if (!message.getPendingChildMessageId().isEmpty()) {
        startIdsByInputId.put(
            InputIds.forMessage(message.getId()), message.getPendingChildMessageId());
      }
    }
  }

  /**
   * Two branches of a parent can address one message to different children, of which the first is
   * then an orphan. Its winning branch does so only if a rollback has already ended the first.
   */
  private boolean isFirstDelivery(
      InputReceipt input, @Nullable String earlierStartId, String startId) {
    if (earlierStartId == null) {
      return true;
    }
    boolean winnerAddressesBoth =
        winningChildStartIdsByInputId
            .get(input.getInputId())
            .containsAll(List.of(earlierStartId, startId));
    return !earlierStartId.equals(startId)
        && childStartIdsByInputId.containsEntry(input.getInputId(), startId)
        && input.getSenderRelation() == SenderRelation.SENDER_RELATION_PARENT_OR_CHILD
        && (orphans.containsChain(earlierStartId)
            || (!winnerAddressesBoth && orphans.hasTerminationCommand(earlierStartId)));
  }
}
