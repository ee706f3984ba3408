package dev.anabranch.server.partition.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.storage.KeyParser;

/** Names one history tree: all runs of a workflow ID in a namespace. */
public record WorkflowKey(String namespaceId, String workflowId)
    implements Comparable<WorkflowKey> {

  /** Decodes the start of a key from {@link PartitionTable#startKey(WorkflowKey)}. */
  public static WorkflowKey parseKey(byte[] rowKey) {
    KeyParser parser = new KeyParser(rowKey);
    parser.readByte();
    String namespaceId = parser.readString();
    parser.readInt();
    return new WorkflowKey(namespaceId, parser.readString());
  }

  /**
   * Returns the partition whose hash range contains this key. The hash function is part of the disk
   * and peer formats.
   */
  public int getPartitionIndex(int partitionCount) {
    int hash =
        Hashing.murmur3_32_fixed()
            .newHasher()
            .putString(namespaceId, UTF_8)
            .putByte((byte) 0)
            .putString(workflowId, UTF_8)
            .hash()
            .asInt();
    return (int) ((Integer.toUnsignedLong(hash) * partitionCount) >>> Integer.SIZE);
  }

  public GroupId getGroupId(int partitionCount) {
    return GroupId.forPartition(getPartitionIndex(partitionCount));
  }

  @Override
  public int compareTo(WorkflowKey other) {
    int namespaceOrder = namespaceId.compareTo(other.namespaceId);
    return namespaceOrder != 0 ? namespaceOrder : workflowId.compareTo(other.workflowId);
  }

  @Override
  public String toString() {
    return namespaceId + "/" + workflowId;
  }
}
