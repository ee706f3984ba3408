package dev.anabranch.server.leader.matching;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.matching.CountedPartitions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Asks the nodes of the local site about their task queues. */
record SiteQuery<Q extends MessageLite, R extends MessageLite>(
    MatchingContext context, PeerMethod<Q, R> method, Q request) {
  /** Outlasts the transfer of a leadership, and most elections. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** Returns the responses of the live nodes that answer. */
  CompletableFuture<List<R>> callLiveNodes() {
    return Futures.collectAll(
            context.topology().getLiveNodes().stream()
                .map(
                    node ->
                        context
                            .transport()
                            .call(node, method, request, MatchingMethods.CALL_TIMEOUT)
                            .thenApply(Optional::of)
                            .exceptionally(_ -> Optional.empty()))
                .toList())
        .thenApply(responses -> responses.stream().flatMap(Optional::stream).toList());
  }

  /**
   * Like {@link #callLiveNodes}, and fails with {@code UNAVAILABLE} unless the responses count each
   * partition once. {@code partitionReader} returns null for a node that does not report them.
   */
  CompletableFuture<List<R>> callAllLeaders(
      Function<R, @Nullable CountedPartitions> partitionReader) {
    long deadlineNanos = context.getNowNanos() + RETRY_TIMEOUT.toNanos();
    return Futures.retryWhileUnavailable(
        context.runtime().getControlLoop(),
        RETRY_DELAY,
        () -> Duration.ofNanos(deadlineNanos - context.getNowNanos()),
        () ->
            callLiveNodes()
                .thenApply(
                    responses -> {
                      long missingCount = countMissingPartitions(responses, partitionReader);
                      if (missingCount > 0) {
                        throw createIncompleteError(missingCount);
                      }
                      return responses;
                    }));
  }

  private long countMissingPartitions(
      List<R> responses, Function<R, @Nullable CountedPartitions> partitionReader) {
    Multiset<Integer> indexes = HashMultiset.create();
    for (R response : responses) {
      CountedPartitions partitions = partitionReader.apply(response);
      if (partitions == null) {
        return 0;
      }
      indexes.addAll(partitions.getIndexesList());
    }
    return IntStream.range(0, context.topology().getPartitionCount())
        .filter(index -> indexes.count(index) != 1)
        .count();
  }

  private ApiException createIncompleteError(long missingCount) {
    return new ApiException(
        Code.UNAVAILABLE,
        "The backlog at site %s is unknown: %d of %d partitions have no leader that has counted their waiting tasks."
            .formatted(
                context.topology().getLocalNode().site(),
                missingCount,
                context.topology().getPartitionCount()));
  }
}
