package dev.anabranch.testkit.cluster;

import dev.anabranch.testkit.link.LinkFault;
import java.io.IOException;
import java.time.Instant;

/** The site faults that a cluster supports wherever its nodes run. */
public interface SiteControl {
  void addFaults(LinkFault... faults) throws IOException;

  /** Keeps what {@code site} writes from reaching other sites, while its lease is renewed. */
  default void holdReplication(String site) throws IOException {
    addFaults(new LinkFault(LinkFault.Kind.HELD_REPLICATION, site, LinkFault.OTHERS));
  }

  /** Removes all link faults and slowdowns. Delay and loss between sites remain. */
  void heal() throws IOException;

  /** Returns when all nodes of {@code site} are dead, with the last time at which they all ran. */
  Instant killSite(String site) throws IOException;

  /** Returns when all nodes of the killed {@code site} are ready again. */
  void restartSite(String site) throws IOException;
}
