package dev.anabranch.engine.state;

import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.state.WorkflowStateOrBuilder;

/**
 * All that decides, outside a task's own state, whether and where the tasks of a run start. A
 * change puts every activity behind the last control operation, whichever record causes it.
 */
record DispatchConditions(boolean isForbidden, String versionDirective) {
  static DispatchConditions fromState(WorkflowStateOrBuilder state) {
    return new DispatchConditions(
        PauseHandler.forbidsDispatch(state), VersionRouter.getDirective(state.getRunOrBuilder()));
  }
}
