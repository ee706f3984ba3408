package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.protocol.membership.HeartbeatRequest;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the partitions of which no node has a replica, and the node that creates them again. Part
 * of the {@link SiteController}.
 *
 * <p>A placement can change while its group has no leader, so any member can hold a replica, and
 * all must report. Only the first node that accepts data loss creates partitions. A restart of that
 * node makes it unavailable for longer than a response to another one can be in flight.
 */
final class LostPartitionDetector {
  private static final Logger LOG = LoggerFactory.getLogger(LostPartitionDetector.class);
  private static final Duration MIN_UPTIME = Duration.ofSeconds(5);

  private final MemberTracker tracker;

  LostPartitionDetector(MemberTracker tracker) {
    this.tracker = tracker;
  }

  /** Returns the partitions that the sender of {@code heartbeat} must create. */
  List<GroupId> listPartitionsToCreate(SiteState state, HeartbeatRequest heartbeat) {
    if (!heartbeat.getAcceptsDataLoss() || !listSilentMembers(state).isEmpty()) {
      return List.of();
    }
    Optional<String> creator =
        listMembers(state).stream()
            .filter(name -> getHeartbeat(name).getAcceptsDataLoss())
            .findFirst();
    return creator.equals(Optional.of(heartbeat.getMember().getName()))
        ? listUnhostedPartitions(state)
        : List.of();
  }

  boolean hasAllPartitions(SiteState state) {
    return listSilentMembers(state).isEmpty() && listUnhostedPartitions(state).isEmpty();
  }

  void logUnhostedPartitions(SiteState state) {
    List<Integer> indexes = listUnhostedPartitions(state).stream().map(GroupId::index).toList();
    if (!indexes.isEmpty()) {
      List<String> silentMembers = listSilentMembers(state);
      LOG.warn(
          "No running node has a replica of the partitions {}. {}Only if their disks are lost for good, restart one node with --accept-data-loss. It creates them again, and they fetch what other sites have",
          indexes,
          silentMembers.isEmpty()
              ? ""
              : "Start %s, with empty data directories if need be. ".formatted(silentMembers));
    }
  }

  private List<GroupId> listUnhostedPartitions(SiteState state) {
    if (state.getFounding()) {
      return List.of();
    }
    Set<Integer> hostedGroups = new HashSet<>();
    for (Member member : state.getMembersList()) {
      HeartbeatRequest heartbeat = getHeartbeat(member.getName());
      heartbeat.getHostedGroupsList().stream()
          .filter(group -> !heartbeat.getEmptyGroupsList().contains(group))
          .forEach(hostedGroups::add);
    }
    return IntStream.range(0, state.getPartitionsCount())
        .mapToObj(GroupId::forPartition)
        .filter(group -> !hostedGroups.contains(WireNames.encodeGroup(group)))
        .toList();
  }

  /** A new controller takes a node for live before its first heartbeat. */
  private List<String> listSilentMembers(SiteState state) {
    return listMembers(state).stream()
        .filter(
            name -> !tracker.isAvailableFor(name, MIN_UPTIME) || !getHeartbeat(name).hasMember())
        .toList();
  }

  private HeartbeatRequest getHeartbeat(String name) {
    return tracker.findHeartbeat(name).orElse(HeartbeatRequest.getDefaultInstance());
  }

  private static List<String> listMembers(SiteState state) {
    return state.getMembersList().stream()
        .filter(member -> member.getState() != MemberState.MEMBER_STATE_REMOVED)
        .map(Member::getName)
        .toList();
  }
}
