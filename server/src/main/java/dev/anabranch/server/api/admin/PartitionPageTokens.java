package dev.anabranch.server.api.admin;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.protocol.admin.PartitionPageToken;
import dev.anabranch.server.api.frontend.PageTokens;

/** The page tokens of the calls that visit the partitions one after another. */
record PartitionPageTokens(Topology topology) {
  PartitionPageToken parseToken(ByteString bytes) {
    PartitionPageToken token = PageTokens.parseToken(PartitionPageToken.parser(), bytes);
    if (token.getPartitionIndex() < 0
        || token.getPartitionIndex() >= topology.getPartitionCount()) {
      throw PageTokens.createTokenError();
    }
    return token;
  }

  /**
   * Returns the token for the partition's next page, for the next partition, or empty at the end.
   */
  ByteString advanceToken(PartitionPageToken token, ByteString partitionToken) {
    int partitionIndex = token.getPartitionIndex() + (partitionToken.isEmpty() ? 1 : 0);
    if (partitionIndex == topology.getPartitionCount()) {
      return ByteString.EMPTY;
    }
    return PartitionPageToken.newBuilder()
        .setPartitionIndex(partitionIndex)
        .setPageToken(partitionToken)
        .build()
        .toByteString();
  }
}
