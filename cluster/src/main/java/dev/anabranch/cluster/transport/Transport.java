package dev.anabranch.cluster.transport;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * Typed calls and messages to any node of any site, this node included. Thread-safe.
 *
 * <p>Handlers run, and futures complete, on any thread: continue on the owning loop. A future fails
 * only with an {@link dev.anabranch.protocol.ApiException}: the handler's own, or {@code
 * UNAVAILABLE} after a timeout or disconnect, when the handler may or may not have run.
 */
public interface Transport {
  NodeId getLocalNode();

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      NodeId target, PeerMethod<Q, R> method, Q request, Duration timeout);

  /** Serves {@code method}. The handler receives the calling node and the request. */
  <Q extends MessageLite, R extends MessageLite> void register(
      PeerMethod<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler);

  /** Sends {@code message} at most once. */
  <M extends MessageLite> void send(NodeId target, PeerMessageType<M> type, M message);

  <M extends MessageLite> void subscribe(PeerMessageType<M> type, BiConsumer<NodeId, M> handler);

  /** Calls {@code listener}, on any thread, when a connection to a peer is refused or breaks. */
  void addDisconnectListener(BiConsumer<NodeId, TrafficClass> listener);
}
