package dev.anabranch.simulator.environment;

/** Unwinds the stack of a task whose process has died inside a storage call. */
final class ProcessTerminated extends Error {
  private static final long serialVersionUID = 1;

  ProcessTerminated() {
    super("the virtual process has terminated", null, false, false);
  }
}
