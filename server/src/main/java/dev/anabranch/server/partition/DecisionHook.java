package dev.anabranch.server.partition;

/** Extends every decision of the active site after its handler has returned, timers included. */
@FunctionalInterface
public interface DecisionHook {
  /** Can add records to the decision. It must not throw. */
  void extendDecision(WorkflowTransaction update);
}
