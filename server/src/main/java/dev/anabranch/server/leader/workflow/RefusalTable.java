package dev.anabranch.server.leader.workflow;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.protocol.frontend.RefusalSlot;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.UpdateRejected;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a partition has refused, in a durable hash table of fixed size. An attempt that
 * its client abandoned before the refusal can arrive after it, with a timeout that starts anew. A
 * request that matches the table therefore takes effect only if its client is still waiting.
 *
 * <p>A false match costs one probe of the client. Confined to the partition's loop.
 */
final class RefusalTable {
  private static final int SLOT_COUNT = 1024;

  private final LeaderSession session;
  private final Map<Integer, RefusalSlot> slotsByIndex = new HashMap<>();
  private @Nullable CompletableFuture<Void> load;
  private long nextSequence = 1;

  RefusalTable(LeaderSession session) {
    this.session = session;
  }

  /** Runs {@code call}, which can use the other methods, once the stored rows have been read. */
  <R> CompletableFuture<R> runAfterLoad(Supplier<CompletableFuture<R>> call) {
    if (load == null || load.isCompletedExceptionally()) {
      load =
          session.read(RefusalTable::readSlots).thenAccept(slots -> slots.forEach(this::cacheSlot));
    }
    return load.state() == CompletableFuture.State.SUCCESS
        ? call.get()
        : load.thenCompose(_ -> call.get());
  }

  /** Returns a number above the sequence of every refusal, including staged ones. */
  long getNextSequence() {
    return nextSequence;
  }

  /**
   * Returns the ID of the last refusal that can be of {@code request}, or zero. Displaced refusals
   * below {@code minSequence} are known to precede the attempt.
   */
  long findRefusalId(WorkflowKey key, Message request, long minSequence) {
    if (slotsByIndex.isEmpty()) {
      return 0;
    }
    long requestHash = hashRequest(key, request);
    RefusalSlot slot = getSlot(requestHash);
    if (slot.getRequestHash() == requestHash) {
      return slot.getRefusalId();
    }
    return slot.getDisplacedSequence() >= minSequence ? slot.getDisplacedRefusalId() : 0;
  }

  /** Stages the row. The refusal must not leave before its commit. */
  void recordRefusal(WorkflowKey key, Message request, String callId) {
    long requestHash = hashRequest(key, request);
    RefusalSlot previous = getSlot(requestHash);
    Hasher idHasher = Fingerprints.createHasher().putLong(previous.getRefusalId());
    RefusalSlot.Builder slot =
        previous.toBuilder()
            .setRequestHash(requestHash)
            .setRefusalId(Fingerprints.putString(idHasher, callId).hash().asLong() | 1)
            .setSequence(nextSequence);
    if (previous.getRequestHash() != requestHash) {
      slot.setDisplacedRefusalId(previous.getRefusalId())
          .setDisplacedSequence(previous.getSequence());
    }
    cacheSlot(slot.build());
    session.put(
        PartitionTable.REFUSAL.startKey().addInt(getIndex(requestHash)).build(),
        slot.build().toByteArray());
  }

  /** Records the updates that the workflow task of {@code decision} has just rejected. */
  void recordRejections(WorkflowKey key, Decision decision, String callId) {
    RunState run = Iterables.getFirst(decision.getSupersededRuns(), decision.getRun());
    for (UpdateRejected rejected : run.getRejectedUpdatesList()) {
      var request = UpdateWorkflowExecutionRequest.newBuilder();
      request.getRequestBuilder().getMetaBuilder().setUpdateId(rejected.getUpdateId());
      recordRefusal(key, request.build(), callId);
    }
  }

  private RefusalSlot getSlot(long requestHash) {
    return slotsByIndex.getOrDefault(getIndex(requestHash), RefusalSlot.getDefaultInstance());
  }

  private void cacheSlot(RefusalSlot slot) {
    slotsByIndex.put(getIndex(slot.getRequestHash()), slot);
    nextSequence = Math.max(nextSequence, slot.getSequence() + 1);
  }

  private static int getIndex(long requestHash) {
    return Math.floorMod(requestHash, SLOT_COUNT);
  }

  private static List<RefusalSlot> readSlots(KeyValueReader reader) {
    List<RefusalSlot> slots = new ArrayList<>();
    KeyBuilder prefix = PartitionTable.REFUSAL.startKey();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (_, value) -> slots.add(StoredRows.parseRow(RefusalSlot.parser(), value)));
    return slots;
  }

  /** Returns a hash that all attempts of {@code request} share. */
  static long hashRequest(WorkflowKey key, Message request) {
    Hasher hasher = Fingerprints.createHasher();
    String requestId = getRequestId(request);
    Fingerprints.putString(hasher, key.namespaceId());
    Fingerprints.putString(hasher, key.workflowId());
    Fingerprints.putString(hasher, requestId);
    if (requestId.isEmpty()) {
      putContent(hasher, request);
    }
    return hasher.hash().asLong();
  }

  private static String getRequestId(Message request) {
    return switch (request) {
      case UpdateWorkflowExecutionRequest update -> update.getRequest().getMeta().getUpdateId();
      case ExecuteMultiOperationRequest operations ->
          getRequestId(operations.getOperations(1).getUpdateWorkflow());
      default -> {
        var field = request.getDescriptorForType().findFieldByName("request_id");
        yield field == null ? "" : request.getField(field).toString();
      }
    };
  }

  /** The attempts of one request can differ in the order of their map entries. */
  private static void putContent(Hasher hasher, Message request) {
    byte[] bytes = new byte[request.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.useDeterministicSerialization();
    try {
      request.writeTo(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    hasher.putBytes(bytes);
  }
}
