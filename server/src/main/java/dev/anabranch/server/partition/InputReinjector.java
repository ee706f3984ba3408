package dev.anabranch.server.partition;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;

/** Re-injects a kind of input that the engine does not interpret. */
@FunctionalInterface
public interface InputReinjector {
  /** Appends the records that account for {@code input}, and returns what became of it. */
  InputDisposition reinjectInput(Decision decision, WorkflowInput input);
}
