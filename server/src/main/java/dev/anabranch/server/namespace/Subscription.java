package dev.anabranch.server.namespace;

/** The registration of a listener. */
@FunctionalInterface
public interface Subscription {
  /** Removes the listener. Any thread can call it; a call that has begun still finishes. */
  void cancel();
}
