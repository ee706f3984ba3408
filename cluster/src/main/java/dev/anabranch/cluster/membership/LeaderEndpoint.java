package dev.anabranch.cluster.membership;

import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.transport.PeerMethod;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Binds peer methods to the leaders of one service. */
public interface LeaderEndpoint<L extends GroupLeader> {
  /**
   * Serves {@code method} for {@link GroupRouter#callLeader}. The handler runs on the group's loop
   * while its session is open, and can throw an {@link dev.anabranch.protocol.ApiException}.
   */
  default <Q extends MessageLite, R extends MessageLite> void register(
      PeerMethod<Q, R> method, BiFunction<L, Q, CompletableFuture<R>> handler) {
    registerFactory(method, request -> leader -> handler.apply(leader, request));
  }

  /**
   * Like {@link #register}. {@code handlerFactory} runs in the thread that receives a request,
   * which is the caller's on the same node.
   */
  <Q extends MessageLite, R extends MessageLite> void registerFactory(
      PeerMethod<Q, R> method, Function<Q, Function<L, CompletableFuture<R>>> handlerFactory);
}
