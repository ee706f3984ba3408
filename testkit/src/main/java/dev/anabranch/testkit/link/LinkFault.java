package dev.anabranch.testkit.link;

/**
 * Blocks traffic in one direction. The sender gets no error: its bytes do not arrive.
 *
 * @param from a site name, a node name or {@link #OTHERS}
 * @param to a site name, a node name or {@link #OTHERS}
 */
public record LinkFault(Kind kind, String from, String to) {
  /** Selects every endpoint that the opposite selector does not. */
  public static final String OTHERS = "*";

  /** The traffic that a fault blocks. */
  public enum Kind {
    /** All traffic. */
    CUT,
    /** Replication and state transfer between sites. Leases and relayed requests pass. */
    HELD_REPLICATION
  }

  boolean blocks(Endpoint sender, Endpoint receiver, boolean isReplication) {
    boolean affectsTraffic =
        switch (kind) {
          case CUT -> true;
          case HELD_REPLICATION -> isReplication && !sender.site().equals(receiver.site());
        };
    return affectsTraffic && selects(from, to, sender) && selects(to, from, receiver);
  }

  private static boolean selects(String selector, String oppositeSelector, Endpoint endpoint) {
    return selector.equals(OTHERS)
        ? !endpoint.isNamed(oppositeSelector)
        : endpoint.isNamed(selector);
  }
}
