package dev.anabranch.engine.testing;

import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.DetachedChildren;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.WorkflowMessage;
import java.util.List;

/** Does for a {@link TestBranch} what the server does with the input index. */
final class DetachedCommands {
  private DetachedCommands() {}

  static void completeCommand(TestBranch target, WorkflowMessage command) {
    String startId = command.getChildMessageId();
    List<ChildDetached> children =
        target.getTransitions().stream()
            .flatMap(
                each ->
                    DetachedChildren.groupChildren(each).getOrDefault(startId, List.of()).stream())
            .toList();
    target.execute(
        decision -> {
          DetachedChildren.forwardCommand(decision, command, children);
          if (ChildModes.terminatesOrphan(command)) {
            DetachedChildren.completeTermination(decision, startId);
          }
        });
  }
}
