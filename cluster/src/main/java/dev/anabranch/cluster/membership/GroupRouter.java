package dev.anabranch.cluster.membership;

import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hosts services on the groups that this node leads, and calls any group's leader. Thread-safe. */
public interface GroupRouter {
  /**
   * Calls {@code factory} on the group's loop whenever this node opens a session for a group of
   * {@code kind}. Requests wait until its future completes. Services that share a kind must use
   * distinct key prefixes. Call it before the node starts.
   */
  <L extends GroupLeader> LeaderEndpoint<L> hostService(
      GroupKind kind, Function<LeaderSession, CompletableFuture<L>> factory);

  /**
   * Calls the leader of {@code group} at {@code site}, which the global group ignores. Until {@code
   * timeout} it retries a request that is known not to have reached a handler. The future behaves
   * as in {@link dev.anabranch.cluster.transport.Transport#call}, and fails as soon as another node
   * is known to lead.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      String site, GroupId group, PeerMethod<Q, R> method, Q request, Duration timeout);

  /** Returns the last known leader, which can be stale. */
  @Nullable NodeId findLeader(String site, GroupId group);
}
