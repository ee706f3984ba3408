package dev.anabranch.simulator.environment;

/** A fault that is in effect on a {@link VirtualNetwork}. */
@FunctionalInterface
public interface NetworkFault {
  /** Ends the fault and releases the frames that it holds. Later calls have no effect. */
  void heal();
}
