package dev.anabranch.cluster.transport;

/**
 * The stripes of {@link TrafficClass#DATA}. An ordinary stripe joins a data loop of each node. A
 * forwarding stripe carries the calls of one node's clients to a data loop of the other, so that
 * neither a call nor its reply waits for a cycle of the caller's data loops. Each direction has its
 * own. See journal/socket-loops.md.
 */
public final class DataStripes {
  private static final int STRIPES_PER_KIND = 16;

  private DataStripes() {}

  static int getOrdinaryStripe(int loopIndex) {
    return loopIndex % STRIPES_PER_KIND;
  }

  static int getForwardingStripe(NodeId caller, NodeId target, int loopIndex) {
    int kindIndex = caller.compareTo(target) < 0 ? 1 : 2;
    return kindIndex * STRIPES_PER_KIND + getOrdinaryStripe(loopIndex);
  }

  public static boolean isForwardingStripe(int stripeIndex) {
    return stripeIndex >= STRIPES_PER_KIND;
  }

  public static int getLoopIndex(int stripeIndex) {
    return stripeIndex % STRIPES_PER_KIND;
  }
}
