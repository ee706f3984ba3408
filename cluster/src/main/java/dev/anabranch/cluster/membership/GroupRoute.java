package dev.anabranch.cluster.membership;

import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerTransport;
import dev.anabranch.cluster.transport.UndeliveredRequests;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.membership.FindLeaderRequest;
import dev.anabranch.protocol.membership.NotLeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls to the leader of one group, and holds them while the leader is unknown. Thread-safe.
 *
 * <p>The route is <em>confirmed</em> from the leader's announcement, or its answer to a probe,
 * until a call is refused, undelivered or timed out. Requests go only to a confirmed leader, and a
 * request is sent again only if it is known not to have reached a handler. However many calls wait,
 * one sequence of probes searches for the leader.
 */
final class GroupRoute {
  private static final int MAX_WAITING_CALLS = 20_000;
  private static final Backoff PROBE_BACKOFF =
      new Backoff(Duration.ofMillis(20), Duration.ofMillis(320));
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** The time that a former leader has to answer the calls that it has accepted. */
  private static final Duration FORMER_LEADER_TIMEOUT = Duration.ofMillis(500);

  private final GroupId group;
  private final String description;
  private final Supplier<List<NodeId>> candidates;
  private final NodeRuntime runtime;
  private final PeerTransport transport;
  private final Set<RoutedCall<?, ?>> waitingCalls = new LinkedHashSet<>();
  private final Map<RoutedCall<?, ?>, NodeId> targetsBySentCall = new LinkedHashMap<>();
  private @Nullable NodeId leader;
  private long epoch;
  private boolean confirmed;
  private boolean probing;
  private int probeCount;

  /** {@code candidates} supplies the nodes to ask for the leader, the best informed first. */
  GroupRoute(
      String site,
      GroupId group,
      Supplier<List<NodeId>> candidates,
      NodeRuntime runtime,
      PeerTransport transport) {
    this.group = group;
    this.description =
        WireNames.describeGroup(group)
            + (group.kind() == GroupKind.GLOBAL_METADATA ? "" : " at site " + site);
    this.candidates = candidates;
    this.runtime = runtime;
    this.transport = transport;
  }

  synchronized @Nullable NodeId findLeader() {
    return leader;
  }

  <Q extends MessageLite, R extends MessageLite> void sendCall(RoutedCall<Q, R> call) {
    NodeId target = assignTarget(call);
    if (target == null) {
      return;
    }
    Futures.handleOutcome(
        call.sendAttempt(transport, target, group, runtime.getClock()),
        (response, failure) -> {
          removeSentCall(call);
          if (failure == null) {
            call.getResult().complete(response);
          } else {
            handleFailedAttempt(call, target, ApiException.fromFailure(failure));
          }
        });
  }

  /**
   * Routes to {@code newLeader}, unless a confirmed leader has a later epoch. An unconfirmed route
   * accepts any epoch, because epochs start again at a site that was founded anew.
   */
  void confirmLeader(NodeId newLeader, long newEpoch) {
    List<RoutedCall<?, ?>> releasedCalls;
    synchronized (this) {
      if (confirmed && newEpoch < epoch) {
        return;
      }
      if (!newLeader.equals(leader) && !targetsBySentCall.isEmpty()) {
        runtime.getControlLoop().schedule(FORMER_LEADER_TIMEOUT, this::failCallsToFormerLeaders);
      }
      leader = newLeader;
      epoch = newEpoch;
      confirmed = true;
      releasedCalls = List.copyOf(waitingCalls);
      waitingCalls.clear();
    }
    releasedCalls.forEach(this::sendCall);
  }

  /** Holds further calls until the leader is confirmed again, if {@code node} is the leader. */
  synchronized void suspectLeader(NodeId node) {
    if (node.equals(leader)) {
      confirmed = false;
    }
  }

  private synchronized @Nullable NodeId assignTarget(RoutedCall<?, ?> call) {
    if (confirmed && leader != null) {
      targetsBySentCall.put(call, leader);
      return leader;
    }
    EventLoop loop = runtime.getControlLoop();
    if (waitingCalls.size() >= MAX_WAITING_CALLS) {
      loop.execute(() -> call.fail(MAX_WAITING_CALLS + " calls already wait for " + description));
      return null;
    }
    waitingCalls.add(call);
    loop.schedule(call.getRemainingTime(runtime.getClock()), () -> expireWaitingCall(call));
    if (!probing) {
      probing = true;
      probeCount = 0;
      loop.execute(() -> searchLeader(PROBE_BACKOFF.minDelay()));
    }
    return null;
  }

  private synchronized void removeSentCall(RoutedCall<?, ?> call) {
    targetsBySentCall.remove(call);
  }

  private void handleFailedAttempt(RoutedCall<?, ?> call, NodeId target, ApiException failure) {
    boolean repeatable =
        failure.hasDetail(NotLeader.class) || UndeliveredRequests.isUndelivered(failure);
    boolean expired = call.getRemainingTime(runtime.getClock()).isZero();
    if (repeatable || expired) {
      suspectLeader(target);
    }
    if (!repeatable) {
      call.getResult().completeExceptionally(failure);
    } else if (expired) {
      failWithoutLeader(call);
    } else if (!call.getResult().isDone()) {
      sendCall(call);
    }
  }

  private void expireWaitingCall(RoutedCall<?, ?> call) {
    synchronized (this) {
      if (!waitingCalls.remove(call)) {
        return;
      }
    }
    failWithoutLeader(call);
  }

  private void failWithoutLeader(RoutedCall<?, ?> call) {
    call.fail(description + " has no reachable leader");
  }

  private void failCallsToFormerLeaders() {
    List<RoutedCall<?, ?>> failedCalls = new ArrayList<>();
    synchronized (this) {
      targetsBySentCall.forEach(
          (call, target) -> {
            if (!target.equals(leader)) {
              failedCalls.add(call);
            }
          });
    }
    failedCalls.forEach(call -> call.fail("the leader of " + description + " has changed"));
  }

  /** Probes overlap, so that a silent candidate delays the search by one interval only. */
  private void searchLeader(Duration interval) {
    List<NodeId> nodes = new ArrayList<>(candidates.get());
    NodeId candidate;
    synchronized (this) {
      probing = !waitingCalls.isEmpty();
      if (!probing) {
        return;
      }
      if (leader != null) {
        nodes.remove(leader);
        nodes.addFirst(leader);
      }
      candidate = nodes.get(probeCount++ % nodes.size());
    }
    probeNode(candidate, true);
    Duration nextInterval = PROBE_BACKOFF.getNextDelay(interval);
    runtime.getControlLoop().schedule(interval, () -> searchLeader(nextInterval));
  }

  /** A probe that fails needs no handling, because the search continues. */
  private void probeNode(NodeId node, boolean followHint) {
    FindLeaderRequest request =
        FindLeaderRequest.newBuilder().setGroup(WireNames.encodeGroup(group)).build();
    Futures.logUnexpectedFailure(
        transport
            .call(node, MembershipMethods.FIND_LEADER, request, PROBE_TIMEOUT)
            .thenAcceptAsync(
                response -> {
                  NodeId hint = WireNames.decodeNode(response.getLeader());
                  if (hint.equals(node)) {
                    confirmLeader(node, response.getEpoch());
                  } else if (response.hasLeader() && followHint) {
                    if (!response.getLeaderAddress().isEmpty()) {
                      transport.getNetwork().learnAddress(hint, response.getLeaderAddress());
                    }
                    probeNode(hint, false);
                  }
                },
                runtime.getControlLoop()));
  }
}
