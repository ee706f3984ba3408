package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.signal.RefusedSignals;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Every accepted signal reaches the winning branch exactly once, or is recorded there as late (R7).
 * Every other input has a receipt there, and re-injection keeps the original order.
 */
final class SignalDeliveryInvariant implements Invariant {
  private static final String CLIENT_PAYLOAD_PREFIX = "request-";

  private final Set<String> committedPayloads = new HashSet<>();

  @Override
  public void observeTransition(StoredTransition transition) {
    for (int index = 0; index < transition.getRecords().size(); index++) {
      TransitionRecord record = transition.getRecords().get(index);
      committedPayloads.add(getSignalPayload(record));
      RunEvent previous = transition.findEventBefore(index);
      verify(
          record.getInput().getDisposition() != InputDisposition.INPUT_DISPOSITION_LATE
              || previous == null
              || previous.closesRun()
              || wasRefused(transition, record.getInput()),
          "%s records %s as late while a run is open",
          transition,
          record.getInput().getInputId());
    }
  }

  @Override
  public void observeCall(CallRecord call) {
    String payload =
        switch (call.request()) {
          case SignalWorkflowExecutionRequest signal -> TextPayloads.decodeText(signal.getInput());
          case SignalWithStartWorkflowExecutionRequest signal ->
              TextPayloads.decodeText(signal.getSignalInput());
          default -> "";
        };
    verify(
        payload.isEmpty() || call.error() != null || committedPayloads.contains(payload),
        "%s accepted the signal %s, which no transition holds",
        call.site(),
        payload);
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (WorkflowTree tree : state.trees()) {
      List<TransitionRecord> winningRecords = getRecords(tree.getWinningTip().getBranch());
      verify(
          tree.getPendingInputIds().isEmpty(),
          "the winning branch of %s lacks the inputs %s",
          tree.getWorkflowId(),
          tree.getPendingInputIds());
      checkSignals(tree, winningRecords);
      checkReinjectionOrder(tree, winningRecords);
      tree.getLosingTransitions().forEach(SignalDeliveryInvariant::checkLostDeliveries);
      state.sites().forEach(site -> checkLateSignals(tree, winningRecords, site));
    }
  }

  /** The record that made a signal late does not account for its later, lost delivery. */
  private static void checkLostDeliveries(StoredTransition lost) {
    StoredTransition parent = lost.findParent();
    for (TransitionRecord record : lost.getRecords()) {
      // A child's start is repeated, and brings the signals of the orphan that it replaces.
      if (parent == null || !record.getRunStarted().getParentMessageId().isEmpty()) {
        return;
      }
      if (record.getInput().hasOriginId() && !record.hasUndeliveredEvent()) {
        String inputId = record.getInput().getInputId();
        InputReceipt late = findLastReceipt(parent, inputId);
        verify(
            late.getDisposition() != InputDisposition.INPUT_DISPOSITION_LATE
                || !late.getOrphanStartId().isEmpty()
                || !late.equals(findLastReceipt(lost.getTree().getWinningTip(), inputId)),
            "the winning branch does not account for the delivery of %s in %s",
            inputId,
            lost);
      }
    }
  }

  private static InputReceipt findLastReceipt(StoredTransition tip, String inputId) {
    return getRecords(tip.getBranch()).stream()
        .map(TransitionRecord::getInput)
        .filter(input -> input.getInputId().equals(inputId))
        .reduce(InputReceipt.getDefaultInstance(), (_, later) -> later);
  }

  /** The stranded attempt of a signal is late if the winning branch has refused its retry. */
  private static boolean wasRefused(StoredTransition tip, InputReceipt signal) {
    String refusalId = RefusedSignals.getRefusalId(signal.getInputId());
    return tip.getBranch().stream()
        .filter(transition -> TransitionIds.isAfter(transition.getId(), signal.getOriginId()))
        .flatMap(transition -> transition.getRecords().stream())
        .anyMatch(record -> InputIds.forCall(record.getCall().getCallId()).equals(refusalId));
  }

  /** A late signal is listed until it is delivered, whichever runs are deleted. */
  private static void checkLateSignals(
      WorkflowTree tree, List<TransitionRecord> winningRecords, FinalState.SiteState site) {
    Set<String> lateIds = new TreeSet<>();
    for (TransitionRecord record : winningRecords) {
      if (record.getInput().getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE) {
        lateIds.add(record.getInput().getInputId());
      } else {
        lateIds.remove(record.getInput().getInputId());
      }
    }
    Set<String> listedIds = site.lateSignalIdsByWorkflowId().get(tree.getWorkflowId());
    verify(
        listedIds.equals(lateIds),
        "%s lists the late signals %s of %s, expected %s",
        site.name(),
        listedIds,
        tree.getWorkflowId(),
        lateIds);
  }

  /** A reset repeats signals of its base run, and a replacement those of a terminated orphan. */
  private static void checkSignals(WorkflowTree tree, List<TransitionRecord> winningRecords) {
    Multiset<String> recoveredPayloads = HashMultiset.create();
    winningRecords.stream()
        .filter(record -> !record.getInput().getOrphanStartId().isEmpty())
        .forEach(record -> recoveredPayloads.add(getSignalPayload(record)));
    Map<String, String> runIdsByPayload = new HashMap<>();
    for (RunEvent run : tree.getWinningTip().getRuns().values()) {
      Set<String> runPayloads = new HashSet<>();
      for (RunEvent event = run; event != null; event = event.findPrevious()) {
        String payload = getSignalPayload(event.getEvent());
        boolean isFirstInRun = runPayloads.add(payload);
        String earlierRunId = runIdsByPayload.put(payload, run.getRunId());
        verify(
            payload.isEmpty()
                || (isFirstInRun
                    && (earlierRunId == null
                        || event.getTransition().isReset()
                        || recoveredPayloads.remove(payload))),
            "%s delivers the signal %s twice",
            event,
            payload);
      }
    }
    Set<String> deliveredPayloads = new HashSet<>(runIdsByPayload.keySet());
    for (TransitionRecord record : winningRecords) {
      if (record.hasUndeliveredEvent()
          || (record.hasBufferedEvent() && tree.getWinningTip().isOpen())) {
        deliveredPayloads.add(getSignalPayload(record));
      }
    }
    // A signal-with-start that terminates a run is a control operation, and is not re-injected.
    Set<String> controlPayloads =
        getRecords(tree.getTransitions()).stream()
            .filter(record -> StartHandler.terminatesOpenRun(record.getInput().getStart()))
            .map(SignalDeliveryInvariant::getSignalPayload)
            .collect(Collectors.toSet());
    for (TransitionRecord record : getRecords(tree.getTransitions())) {
      String payload = getSignalPayload(record);
      verify(
          payload.isEmpty()
              || deliveredPayloads.contains(payload)
              || controlPayloads.contains(payload),
          "no run on the winning branch of %s has the signal %s",
          tree.getWorkflowId(),
          payload);
    }
  }

  private static void checkReinjectionOrder(WorkflowTree tree, List<TransitionRecord> records) {
    Set<String> inputIds = new HashSet<>();
    Map<Long, Long> lastSequencesByVersion = new HashMap<>();
    for (TransitionRecord record : records) {
      InputReceipt input = record.getInput();
      if (inputIds.add(input.getInputId())
          && input.hasOriginId()
          && !getSignalPayload(record).isEmpty()) {
        TransitionId origin = input.getOriginId();
        Long lastSequence =
            lastSequencesByVersion.put(origin.getFailoverVersion(), origin.getOriginSequence());
        verify(
            lastSequence == null || lastSequence <= origin.getOriginSequence(),
            "%s re-injects %s after a signal that was accepted later",
            tree.getWorkflowId(),
            input.getInputId());
      }
    }
  }

  private static List<TransitionRecord> getRecords(Collection<StoredTransition> transitions) {
    return transitions.stream().flatMap(transition -> transition.getRecords().stream()).toList();
  }

  private static String getSignalPayload(TransitionRecord record) {
    return getSignalPayload(StoredTransition.getRecordedEvent(record));
  }

  /** Returns the unique payload of a client's signal, or an empty string for any other event. */
  private static String getSignalPayload(HistoryEvent event) {
    String payload =
        TextPayloads.decodeText(event.getWorkflowExecutionSignaledEventAttributes().getInput());
    return payload.startsWith(CLIENT_PAYLOAD_PREFIX) ? payload : "";
  }
}
