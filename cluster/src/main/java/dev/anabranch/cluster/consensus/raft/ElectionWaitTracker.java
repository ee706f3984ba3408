package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Follows the elections of a group without a leader, to tell operators what it waits for. */
final class ElectionWaitTracker {
  /** Longer than an election, and than the interval between two pre-elections of any voter. */
  private static final int WAIT_TICKS = 16;

  private final RaftState state;
  private final Map<NodeId, Long> contactTicks = new HashMap<>();
  private final Set<NodeId> emptyVoters = new TreeSet<>();
  private long leaderlessTicks;

  ElectionWaitTracker(RaftState state) {
    this.state = state;
  }

  void handleTick() {
    if (state.getLeader() == null) {
      leaderlessTicks++;
    } else {
      leaderlessTicks = 0;
      contactTicks.clear();
      emptyVoters.clear();
    }
  }

  void handleMessage(NodeId source, RaftMessage message) {
    if (state.getLeader() != null) {
      return;
    }
    contactTicks.put(source, leaderlessTicks);
    if (message.getVoteResponse().getCreatedEmpty()) {
      emptyVoters.add(source);
    } else if (message.hasVoteResponse()) {
      emptyVoters.remove(source);
    }
  }

  Optional<ElectionWait> findWait() {
    RaftContext context = state.getContext();
    List<NodeId> voters = context.storage().getMembers().voters();
    if (state.getLeader() != null
        || leaderlessTicks < WAIT_TICKS
        || !voters.contains(context.localNode())) {
      return Optional.empty();
    }
    List<NodeId> silentVoters =
        state.listPossibleVoters().stream()
            .filter(voter -> !voter.equals(context.localNode()))
            .filter(voter -> leaderlessTicks - contactTicks.getOrDefault(voter, 0L) >= WAIT_TICKS)
            .toList();
    return Optional.of(
        new ElectionWait(silentVoters, voters.stream().filter(emptyVoters::contains).toList()));
  }
}
