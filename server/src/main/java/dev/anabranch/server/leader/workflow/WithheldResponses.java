package dev.anabranch.server.leader.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.Ropes;
import dev.anabranch.protocol.frontend.WorkflowReply;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the large responses of reads while their calling nodes reserve memory, so that a read waits
 * for the disk only once. A response that has expired or did not fit is read again. Thread-safe.
 *
 * <p>Only the call that read a response knows its ID. The response is therefore as current as one
 * that the network has delayed.
 */
final class WithheldResponses {
  private static final long MAX_RETAINED_BYTES = 16 << 20;
  private static final int HEAP_BYTES_PER_RETAINED_BYTE = 64;

  /** Exceeds the round trip of a relayed call. */
  private static final Duration RETENTION_TIME = Duration.ofSeconds(1);

  private record RetainedResponse(ByteString bytes, MemoryBudget.Reservation reservation) {}

  private final NodeRuntime runtime;
  private final MemoryBudget budget;
  private final Map<Long, RetainedResponse> responsesById = new ConcurrentHashMap<>();

  WithheldResponses(NodeRuntime runtime) {
    this.runtime = runtime;
    long heapShareBytes = runtime.getHeapBytes() / HEAP_BYTES_PER_RETAINED_BYTE;
    budget = new MemoryBudget(Math.min(MAX_RETAINED_BYTES, heapShareBytes));
  }

  /** Returns the reply that stands for {@code response}. {@code loop} runs the expiry. */
  WorkflowReply withholdResponse(Message response, EventLoop loop) {
    int responseBytes = response.getSerializedSize();
    WorkflowReply.Builder reply =
        WorkflowReply.newBuilder().setWithheldResponseBytes(responseBytes);
    MemoryBudget.Reservation reservation = budget.reserveBytes(responseBytes);
    if (!reservation.getGrant().isDone()) {
      reservation.releaseBytes();
      return reply.build();
    }
    long responseId = runtime.getRandom().nextLong() | 1;
    responsesById.put(
        responseId, new RetainedResponse(Ropes.serializeMessage(response), reservation));
    loop.schedule(RETENTION_TIME, () -> takeReply(responseId));
    return reply.setWithheldResponseId(responseId).build();
  }

  /** Removes the response {@code responseId}. Returns null if it is not retained. */
  @Nullable WorkflowReply takeReply(long responseId) {
    RetainedResponse response = responseId == 0 ? null : responsesById.remove(responseId);
    if (response == null) {
      return null;
    }
    response.reservation().releaseBytes();
    return WorkflowReply.newBuilder().setResponse(response.bytes()).build();
  }
}
