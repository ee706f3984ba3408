package dev.anabranch.engine.state;

import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;

import com.google.protobuf.UnknownFieldSet;
import com.google.rpc.Code;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.message.MessageReceiver;
import dev.anabranch.engine.reconciliation.StepTracker;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.reconciliation.ReadStepsRequest;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildModeMessage;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The kinds of a newer release are errors, and are never skipped. */
class UnknownKindTest {
  @Test
  void unknownChildModeIsAnErrorInCommandsAndReports() {
    TestBranch branch = TestBranch.createStarted();
    ChildModeMessage mode = ChildModeMessage.newBuilder().setModeValue(99).build();
    WorkflowMessage command = WorkflowMessage.newBuilder().setChildModeCommand(mode).build();
    WorkflowMessage report = WorkflowMessage.newBuilder().setChildModeReport(mode).build();

    for (WorkflowMessage message : List.of(command, report)) {
      assertFailsWith(
          Code.UNIMPLEMENTED,
          () ->
              branch.execute(
                  decision -> MessageReceiver.receiveMessage(decision, message, _ -> null)));
    }
  }

  @Test
  void unknownRecordIsAnErrorInTheReportOfSteps() {
    UnknownFieldSet kind = UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build();
    Transition transition =
        TestBranch.createStarted().getTransitions().getFirst().toBuilder()
            .addRecords(TransitionRecord.newBuilder().setUnknownFields(kind))
            .build();
    HistoryTree tree =
        HistoryTree.EMPTY.addTransition(transition.getId(), transition.getParentId());
    StepTracker tracker =
        new StepTracker(
            tree, WorkflowState.getDefaultInstance(), ReadStepsRequest.getDefaultInstance());

    assertFailsWith(Code.UNIMPLEMENTED, () -> tracker.addTransition(transition));
  }
}
