package dev.anabranch.cluster.membership;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.PeerTransport;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.membership.NotLeader;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The leaders of one service on this node, one per open session of its group kind. */
final class HostedService<L extends GroupLeader> implements LeaderEndpoint<L> {
  private static final int MAX_WAITING_REQUESTS = 20_000;

  private final GroupKind kind;
  private final Function<LeaderSession, CompletableFuture<L>> factory;
  private final NodeRuntime runtime;
  private final PeerTransport transport;
  private final ReplicaHost replicaHost;
  private final int partitionCount;
  private final LongAdder callCount;

  /** An entry is written only on its group's loop. */
  private final Map<GroupId, HostedLeader> leadersByGroup = new ConcurrentHashMap<>();

  HostedService(
      GroupKind kind,
      Function<LeaderSession, CompletableFuture<L>> factory,
      NodeRuntime runtime,
      PeerTransport transport,
      ReplicaHost replicaHost,
      int partitionCount,
      LongAdder callCount) {
    this.kind = kind;
    this.factory = factory;
    this.runtime = runtime;
    this.transport = transport;
    this.replicaHost = replicaHost;
    this.partitionCount = partitionCount;
    this.callCount = callCount;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerFactory(
      PeerMethod<Q, R> method, Function<Q, Function<L, CompletableFuture<R>>> handlerFactory) {
    transport.registerWithKey(
        method,
        (_, routingKey, request) -> {
          GroupId group = WireNames.decodeGroup(routingKey, partitionCount);
          if (group.kind() != kind) {
            throw new ApiException(
                Code.INVALID_ARGUMENT,
                WireNames.describeGroup(group) + " has no method " + method.name());
          }
          callCount.increment();
          Invocation<L, R> invocation =
              new Invocation<>(handlerFactory.apply(request), new CompletableFuture<>());
          replicaHost.getLoop(group).execute(() -> dispatchRequest(group, invocation));
          return invocation.result();
        });
  }

  void handleSessionOpened(LeaderSession session) {
    if (session.getGroupId().kind() != kind) {
      return;
    }
    HostedLeader hosted = new HostedLeader(session);
    leadersByGroup.put(session.getGroupId(), hosted);
    Futures.logUnexpectedFailure(
        factory
            .apply(session)
            .whenCompleteAsync(hosted::finishLoading, replicaHost.getLoop(session.getGroupId())));
  }

  void handleSessionClosed(LeaderSession session) {
    HostedLeader hosted = leadersByGroup.remove(session.getGroupId());
    if (hosted != null) {
      hosted.close();
    }
  }

  /**
   * Refuses the queued requests of a session that another node's has succeeded. Raft closes the
   * session only after them. Any thread can call this.
   */
  void handleRemoteSession(GroupId group, long epoch) {
    HostedLeader hosted = leadersByGroup.get(group);
    if (hosted != null && hosted.session.getEpoch() < epoch) {
      hosted.isSuperseded = true;
    }
  }

  private void dispatchRequest(GroupId group, Invocation<L, ?> invocation) {
    HostedLeader hosted = leadersByGroup.get(group);
    if (hosted == null) {
      invocation.refuseCall();
    } else {
      hosted.dispatchRequest(invocation);
    }
  }

  private final class HostedLeader {
    private final LeaderSession session;
    private final Queue<Invocation<L, ?>> waitingRequests = new ArrayDeque<>();
    private @Nullable L leader;
    private boolean closed;
    private volatile boolean isSuperseded;

    HostedLeader(LeaderSession session) {
      this.session = session;
    }

    void dispatchRequest(Invocation<L, ?> invocation) {
      if (closed || isSuperseded || !session.isOpen()) {
        invocation.refuseCall();
      } else if (leader != null) {
        invocation.runHandler(leader);
      } else if (waitingRequests.size() < MAX_WAITING_REQUESTS) {
        waitingRequests.add(invocation);
      } else {
        String message = MAX_WAITING_REQUESTS + " requests already wait for " + describeGroup();
        invocation
            .result()
            .completeExceptionally(new ApiException(Code.RESOURCE_EXHAUSTED, message));
      }
    }

    void finishLoading(@Nullable L loadedLeader, @Nullable Throwable failure) {
      if (loadedLeader == null) {
        if (session.isOpen()) {
          runtime.halt(
              "a service of " + describeGroup() + " failed to load", requireNonNull(failure));
        }
      } else if (closed) {
        loadedLeader.close();
      } else {
        leader = loadedLeader;
        dispatchWaitingRequests();
      }
    }

    void close() {
      closed = true;
      dispatchWaitingRequests();
      if (leader != null) {
        leader.close();
      }
    }

    private void dispatchWaitingRequests() {
      while (!waitingRequests.isEmpty()) {
        dispatchRequest(waitingRequests.remove());
      }
    }

    private String describeGroup() {
      return WireNames.describeGroup(session.getGroupId());
    }
  }

  private record Invocation<L, R>(
      Function<L, CompletableFuture<R>> handler, CompletableFuture<R> result) {

    /** The transport logs an unexpected exception. One bad request must not halt every leader. */
    void runHandler(L leader) {
      try {
        Futures.forwardResult(handler.apply(leader), result);
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    }

    void refuseCall() {
      result.completeExceptionally(
          new ApiException(
              Code.UNAVAILABLE,
              "the node does not lead the group",
              NotLeader.getDefaultInstance()));
    }
  }
}
