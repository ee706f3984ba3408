package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.reconciliation.PrecedingSteps;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.PendingInputId;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.entry.InputFilter;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The durable index of the inputs of losing branches (R7). Rows sort by the transition that first
 * accepted the input, so a copy that is lost again returns to its original position.
 *
 * <p>An instance makes all writes of one session, and caches the rows of recently flagged
 * workflows.
 */
public final class PendingInputs {
  private static final int MAX_PAGE_SIZE = 128;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_CACHED_WORKFLOW_COUNT = 1024;
  private static final int MAX_CACHED_BYTES_PER_WORKFLOW = 2048;

  private final LeaderSession session;
  private final HeadOperations heads;
  private final SequencedMap<WorkflowKey, CachedRows> cachedRows =
      BoundedMap.createFifoMap(MAX_CACHED_WORKFLOW_COUNT);

  private final SequencedMap<WorkflowKey, Object> deletionWatches =
      BoundedMap.createFifoMap(MAX_CACHED_WORKFLOW_COUNT);

  /** Consecutive rows of one workflow. {@code isLast} says that no row follows them. */
  public record Page(List<WorkflowInput> inputs, boolean isLast) {}

  /** All rows of a workflow, staged ones included, unless they have become too large to keep. */
  private static final class CachedRows {
    final NavigableMap<byte[], WorkflowInput> inputsByKey = new TreeMap<>(Arrays::compareUnsigned);
    final Map<String, InputOccurrence> occurrencesByInputId = new HashMap<>();
    long writtenBytes;

    boolean isComplete() {
      return writtenBytes <= MAX_CACHED_BYTES_PER_WORKFLOW;
    }
  }

  public PendingInputs(WorkflowStore store) {
    this.session = store.getSession();
    this.heads = store.getHeads();
  }

  /** The caller sets the workflow's dirty flag in the same loop task. */
  public void writeRow(WorkflowEntry entry, WorkflowInput input) {
    byte[] rowKey = getRowKey(entry.getKey(), input);
    byte[] value = input.toByteArray();
    session.put(rowKey, value);
    heads.addPendingInput(entry, getId(input));
    if (ReinjectionHandler.isClientSignal(input)) {
      // Only a pass can tell which of the earlier outcomes shared the signal's workflow task.
      heads.setMinPendingOriginId(entry, PrecedingSteps.MIN_ID);
    }
    // A workflow without a dirty flag has no earlier rows.
    CachedRows rows =
        entry.getHead().getReconciling()
            ? cachedRows.get(entry.getKey())
            : cachedRows.computeIfAbsent(entry.getKey(), _ -> new CachedRows());
    if (rows != null) {
      rows.writtenBytes += value.length;
      if (rows.isComplete()) {
        rows.inputsByKey.put(rowKey, input);
      }
    }
  }

  /** Notes an occurrence, in the workflow's stored transitions, of an input that has a row. */
  public void addKnownOccurrence(WorkflowKey key, String inputId, InputOccurrence occurrence) {
    CachedRows rows = cachedRows.get(key);
    if (rows != null && rows.isComplete()) {
      rows.occurrencesByInputId.put(inputId, occurrence);
    }
  }

  /** Returns null if one of {@code inputIds} can have an occurrence that is not known. */
  public @Nullable InputLookup findLookupWithoutRead(WorkflowEntry entry, List<String> inputIds) {
    CachedRows rows = cachedRows.get(entry.getKey());
    Map<String, List<InputOccurrence>> occurrences = new HashMap<>();
    for (String inputId : inputIds) {
      InputOccurrence known = rows == null ? null : rows.occurrencesByInputId.get(inputId);
      List<InputOccurrence> knownRows = known == null ? List.of() : List.of(known);
      if (InputFilter.getMaxRowCount(entry.getHead(), inputId) != knownRows.size()) {
        return null;
      }
      occurrences.put(inputId, knownRows);
    }
    return new InputLookup(entry, occurrences);
  }

  /** Returns false only if the workflow has no row, staged or committed. */
  public static boolean mayHaveRows(WorkflowEntry entry) {
    return !entry.getHead().getListsPendingInputs()
        || entry.getHead().getPendingInputIdsCount() > 0;
  }

  public void deleteRow(WorkflowEntry entry, WorkflowInput input) {
    if (!heads.removePendingInput(entry, getId(input))) {
      return;
    }
    WorkflowKey key = entry.getKey();
    byte[] rowKey = getRowKey(key, input);
    session.delete(rowKey);
    deletionWatches.remove(key);
    CachedRows rows = cachedRows.get(key);
    if (rows != null) {
      rows.inputsByKey.remove(rowKey);
    }
  }

  /** Call it when the workflow's dirty flag is deleted. */
  public void evictWorkflow(WorkflowKey key) {
    cachedRows.remove(key);
    deletionWatches.remove(key);
  }

  /** The result returns true only while the workflow has all rows that are written from now on. */
  public BooleanSupplier watchRows(WorkflowKey key) {
    Object watch = deletionWatches.computeIfAbsent(key, _ -> new Object());
    return () -> watch.equals(deletionWatches.get(key));
  }

  /** Like {@link #readPage}, for the session's committed rows and possibly its staged ones. */
  public CompletableFuture<Page> loadPage(WorkflowKey key, @Nullable WorkflowInput previous) {
    CachedRows rows = cachedRows.get(key);
    return previous == null && rows != null && rows.isComplete()
        ? CompletableFuture.completedFuture(new Page(List.copyOf(rows.inputsByKey.values()), true))
        : session.read(reader -> readPage(reader, key, previous));
  }

  public static boolean hasRow(
      KeyValueReader reader, WorkflowKey key, TransitionId originId, String inputId) {
    return reader.get(getRowKey(key, originId, inputId)) != null;
  }

  /** Reads the next rows after {@code previous}, or the first ones. */
  public static Page readPage(
      KeyValueReader reader, WorkflowKey key, @Nullable WorkflowInput previous) {
    KeyBuilder prefix = PartitionTable.PENDING_INPUT.startKey(key);
    List<WorkflowInput> inputs = new ArrayList<>();
    int[] byteCount = {0};
    reader.scan(
        previous == null ? prefix.build() : KeyBuilder.getSuccessor(getRowKey(key, previous)),
        prefix.buildPrefixEnd(),
        (_, value) -> {
          inputs.add(StoredRows.parseRow(WorkflowInput.parser(), value));
          byteCount[0] += value.length;
          return inputs.size() < MAX_PAGE_SIZE && byteCount[0] < MAX_PAGE_BYTES;
        });
    return new Page(inputs, inputs.size() < MAX_PAGE_SIZE && byteCount[0] < MAX_PAGE_BYTES);
  }

  private static PendingInputId getId(WorkflowInput input) {
    return PendingInputId.newBuilder()
        .setOriginId(input.getReceipt().getOriginId())
        .setInputId(input.getReceipt().getInputId())
        .build();
  }

  private static byte[] getRowKey(WorkflowKey key, WorkflowInput input) {
    return getRowKey(key, input.getReceipt().getOriginId(), input.getReceipt().getInputId());
  }

  private static byte[] getRowKey(WorkflowKey key, TransitionId originId, String inputId) {
    return WorkflowRows.addId(PartitionTable.PENDING_INPUT.startKey(key), originId)
        .addString(inputId)
        .build();
  }
}
