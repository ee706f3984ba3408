package dev.anabranch.cluster.consensus;

/** Names a Raft group. {@code index} is the partition index, and 0 for a metadata group. */
public record GroupId(GroupKind kind, int index) implements Comparable<GroupId> {
  public static final GroupId SITE_METADATA = new GroupId(GroupKind.SITE_METADATA, 0);
  public static final GroupId GLOBAL_METADATA = new GroupId(GroupKind.GLOBAL_METADATA, 0);

  public static GroupId forPartition(int partitionIndex) {
    return new GroupId(GroupKind.PARTITION, partitionIndex);
  }

  @Override
  public int compareTo(GroupId other) {
    int kindOrder = kind.compareTo(other.kind);
    return kindOrder != 0 ? kindOrder : Integer.compare(index, other.index);
  }

  // An enum's hash code differs between processes, which would vary the order of hash tables.
  @Override
  public int hashCode() {
    return 31 * index + kind.name().hashCode();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof GroupId group && kind == group.kind && index == group.index;
  }
}
