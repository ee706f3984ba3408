package dev.anabranch.cluster.membership;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.membership.NodeName;
import java.util.List;

/** Converts node and group names to and from their forms in peer messages. */
final class WireNames {
  private static final int KIND_SHIFT = 24;

  private WireNames() {}

  static NodeName encodeNode(NodeId node) {
    return NodeName.newBuilder().setSite(node.site()).setName(node.name()).build();
  }

  static List<NodeName> encodeNodes(List<NodeId> nodes) {
    return nodes.stream().map(WireNames::encodeNode).toList();
  }

  static NodeId decodeNode(NodeName node) {
    return new NodeId(node.getSite(), node.getName());
  }

  static List<NodeId> decodeNodes(List<NodeName> nodes) {
    return nodes.stream().map(WireNames::decodeNode).toList();
  }

  /** Returns the routing key of {@code group}. */
  static int encodeGroup(GroupId group) {
    int kindCode =
        switch (group.kind()) {
          case PARTITION -> 0;
          case SITE_METADATA -> 1;
          case GLOBAL_METADATA -> 2;
        };
    return kindCode << KIND_SHIFT | group.index();
  }

  static GroupId decodeGroup(int routingKey, int partitionCount) {
    if (routingKey >= 0 && routingKey < partitionCount) {
      return GroupId.forPartition(routingKey);
    }
    if (routingKey == encodeGroup(GroupId.SITE_METADATA)) {
      return GroupId.SITE_METADATA;
    }
    if (routingKey == encodeGroup(GroupId.GLOBAL_METADATA)) {
      return GroupId.GLOBAL_METADATA;
    }
    throw new ApiException(Code.INVALID_ARGUMENT, "no group has the routing key " + routingKey);
  }

  /** Returns the name of {@code group} for logs and error messages. */
  static String describeGroup(GroupId group) {
    return switch (group.kind()) {
      case PARTITION -> "partition " + group.index();
      case SITE_METADATA -> "the site metadata group";
      case GLOBAL_METADATA -> "the global metadata group";
    };
  }
}
