package dev.anabranch.testkit.bench;

/**
 * Chooses the queue of a worker's next workflow task poll as the SDKs do: sticky and normal in
 * equal numbers, but only sticky while that queue's backlog exceeds the poller count. Thread-safe.
 */
final class PollBalancer {
  private final int pollerCount;

  /** The open sticky polls minus the open normal ones. */
  private int stickyPollSurplus;

  private long stickyBacklogCount;

  PollBalancer(int pollerCount) {
    this.pollerCount = pollerCount;
  }

  /** Returns whether the poll goes to the sticky queue. */
  synchronized boolean beginPoll() {
    boolean isSticky = stickyPollSurplus <= 0 || stickyBacklogCount > pollerCount;
    stickyPollSurplus += isSticky ? 1 : -1;
    return isSticky;
  }

  synchronized void endPoll(boolean isSticky, long backlogCount) {
    stickyPollSurplus -= isSticky ? 1 : -1;
    if (isSticky) {
      stickyBacklogCount = backlogCount;
    }
  }
}
