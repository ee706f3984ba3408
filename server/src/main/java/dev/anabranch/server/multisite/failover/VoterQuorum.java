package dev.anabranch.server.multisite.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.lease.VoterSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the answers of distinct voters. A quorum is a majority of one identical voter list. The
 * list changes by one voter at a time, so quorums of consecutive lists intersect.
 */
final class VoterQuorum {
  private final Map<Long, Integer> countsByFingerprint = new HashMap<>();
  private int voteCount;
  private boolean reached;

  static VoterSet describeVoters(List<NodeId> voters) {
    String sortedVoters = voters.stream().sorted().toList().toString();
    return VoterSet.newBuilder()
        .setFingerprint(Hashing.farmHashFingerprint64().hashString(sortedVoters, UTF_8).asLong())
        .setSize(voters.size())
        .build();
  }

  /** Counts one member of {@code voterSet}. Call it at most once per voter. */
  void addVote(VoterSet voterSet) {
    voteCount++;
    int matchingCount = countsByFingerprint.merge(voterSet.getFingerprint(), 1, Integer::sum);
    reached |= matchingCount > voterSet.getSize() / 2;
  }

  int getVoteCount() {
    return voteCount;
  }

  boolean isReached() {
    return reached;
  }
}
