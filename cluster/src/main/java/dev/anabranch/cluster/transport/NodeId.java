package dev.anabranch.cluster.transport;

/** Names a node. {@code name} is unique within {@code site}. */
public record NodeId(String site, String name) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    int siteOrder = site.compareTo(other.site);
    return siteOrder != 0 ? siteOrder : name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return site + "/" + name;
  }
}
