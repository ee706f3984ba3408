package dev.anabranch.server.leader.matching;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The claims of this node under which an activity can have started that no worker has received. A
 * leader revokes such a claim instead of timing its attempt out. Of a revocation and a delivery,
 * only the first succeeds. Thread-safe.
 */
public final class OpenClaims {
  private static final Duration REVOCATION_TIMEOUT = Duration.ofSeconds(2);
  private static final int NODE_TAG_LENGTH = 2;
  private static final int NODE_TAG_COUNT = Character.MAX_RADIX * Character.MAX_RADIX;
  private static final int PROCESS_ID_BITS = 56;

  private final MatchingContext context;
  private final String claimIdPrefix;
  private final AtomicLong claimCount = new AtomicLong();
  private final Map<String, State> states = new ConcurrentHashMap<>();

  /** The answers of several nodes combine to the first in this order. */
  public enum Revocation {
    /** No worker has received or will receive the claim's activities. */
    REVOKED,
    /** The claim's node is in service, and did not answer. */
    UNANSWERED,
    /** The activities have left the claim's node, or that node has failed. */
    POSSIBLY_DELIVERED
  }

  private enum State {
    DELIVERABLE,
    REVOKED
  }

  OpenClaims(MatchingContext context) {
    this.context = context;
    long processId = context.runtime().getRandom().nextLong() >>> (Long.SIZE - PROCESS_ID_BITS);
    this.claimIdPrefix =
        getNodeTag(context.topology().getLocalNode())
            + Long.toString(processId, Character.MAX_RADIX)
            + "-";
    context
        .transport()
        .register(
            MatchingMethods.REVOKE_CLAIM,
            (_, claimId) ->
                completedFuture(
                    BoolValue.of(states.replace(claimId.getValue(), State.REVOKED) != null)));
  }

  String createClaimId() {
    return claimIdPrefix + Long.toString(claimCount.incrementAndGet(), Character.MAX_RADIX);
  }

  public void openClaim(String claimId) {
    states.put(claimId, State.DELIVERABLE);
  }

  /** Returns false if the claim was revoked. The caller must then release its activities. */
  public boolean closeForDelivery(String claimId) {
    return states.remove(claimId, State.DELIVERABLE);
  }

  /** Asks the node that created {@code claimId} not to deliver its activities. It never fails. */
  public CompletableFuture<Revocation> revokeClaim(String claimId) {
    List<CompletableFuture<Revocation>> answers =
        context.topology().getLiveNodes().stream()
            .filter(node -> claimId.startsWith(getNodeTag(node)))
            .map(node -> revokeClaimAt(node, claimId))
            .toList();
    return Futures.collectAll(answers)
        .thenApply(
            results ->
                results.stream()
                    .min(Comparator.naturalOrder())
                    .orElse(Revocation.POSSIBLY_DELIVERED));
  }

  private CompletableFuture<Revocation> revokeClaimAt(NodeId node, String claimId) {
    return context
        .transport()
        .call(node, MatchingMethods.REVOKE_CLAIM, StringValue.of(claimId), REVOCATION_TIMEOUT)
        .thenApply(
            isRevoked -> isRevoked.getValue() ? Revocation.REVOKED : Revocation.POSSIBLY_DELIVERED)
        .exceptionally(
            _ ->
                context.topology().isEvicted(node)
                    ? Revocation.POSSIBLY_DELIVERED
                    : Revocation.UNANSWERED);
  }

  void markRevoked(String claimId) {
    states.put(claimId, State.REVOKED);
  }

  /** Call it once no activity runs under the claim, and none can start. */
  void closeClaim(String claimId) {
    states.remove(claimId);
  }

  /** Several nodes can have the same tag. */
  private static String getNodeTag(NodeId node) {
    int tag = Math.floorMod(node.toString().hashCode(), NODE_TAG_COUNT);
    return Strings.padStart(Integer.toString(tag, Character.MAX_RADIX), NODE_TAG_LENGTH, '0');
  }
}
