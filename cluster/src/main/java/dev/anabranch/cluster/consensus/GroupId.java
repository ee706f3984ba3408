package dev.anabranch.cluster.consensus;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Shorts;

/** Names a Raft group. {@code index} is the partition index, and 0 for a metadata group. */
public record GroupId(GroupKind kind, int index) implements Comparable<GroupId> {
  public static final GroupId SITE_METADATA = new GroupId(GroupKind.SITE_METADATA, 0);
  public static final GroupId GLOBAL_METADATA = new GroupId(GroupKind.GLOBAL_METADATA, 0);

  private static final int SITE_METADATA_NUMBER = 1;
  private static final int GLOBAL_METADATA_NUMBER = 2;
  private static final int FIRST_PARTITION_NUMBER = 3;
  private static final int MAX_NUMBER = 0xfffe;

  public static GroupId forPartition(int partitionIndex) {
    return new GroupId(GroupKind.PARTITION, partitionIndex);
  }

  static boolean isValidNumber(int number) {
    return number >= SITE_METADATA_NUMBER && number <= MAX_NUMBER;
  }

  /** Returns whether {@code storeKey}, of at least two bytes, belongs to a partition. */
  public static boolean isPartitionKey(byte[] storeKey) {
    return Short.toUnsignedInt(Shorts.fromByteArray(storeKey)) >= FIRST_PARTITION_NUMBER;
  }

  static GroupId fromNumber(int number) {
    checkArgument(isValidNumber(number), "group number %s is out of range", number);
    return switch (number) {
      case SITE_METADATA_NUMBER -> SITE_METADATA;
      case GLOBAL_METADATA_NUMBER -> GLOBAL_METADATA;
      default -> forPartition(number - FIRST_PARTITION_NUMBER);
    };
  }

  /** Returns the 16-bit number that names the group in keys, log records and messages. */
  public int getNumber() {
    return switch (kind) {
      case SITE_METADATA -> SITE_METADATA_NUMBER;
      case GLOBAL_METADATA -> GLOBAL_METADATA_NUMBER;
      case PARTITION -> FIRST_PARTITION_NUMBER + index;
    };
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
