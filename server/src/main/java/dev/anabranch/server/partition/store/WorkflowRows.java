package dev.anabranch.server.partition.store;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.Parser;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.PurgedInput;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one workflow's rows, and blocking reads of them. No key depends on which branch wins,
 * so a branch switch rewrites no row.
 */
public final class WorkflowRows {
  public static final int FORMAT_VERSION = 1;

  private final KeyValueReader reader;
  private final WorkflowKey key;
  private final HistoryBlocks blocks;

  public WorkflowRows(GroupReader reader, WorkflowKey key) {
    this.reader = reader;
    this.key = key;
    this.blocks = new HistoryBlocks(reader, key);
  }

  public static KeyBuilder addId(KeyBuilder builder, TransitionId id) {
    return builder.addLong(id.getFailoverVersion()).addLong(id.getOriginSequence());
  }

  public static byte[] getHeadKey(WorkflowKey key) {
    return PartitionTable.WORKFLOW_HEAD.startKey(key).build();
  }

  public static byte[] getTransitionKey(WorkflowKey key, TransitionId id) {
    return addId(PartitionTable.TRANSITION.startKey(key), id).build();
  }

  public static byte[] getCheckpointKey(WorkflowKey key, TransitionId id) {
    return addId(PartitionTable.CHECKPOINT.startKey(key), id).build();
  }

  /** The key of a first acceptance omits the sequence, so that a lookup needs no scan. */
  public static byte[] getInputKey(WorkflowKey key, String inputId, InputOccurrence occurrence) {
    TransitionId id = occurrence.getTransitionId();
    KeyBuilder builder = startInputKey(key, inputId, id.getFailoverVersion());
    return (occurrence.getUniqueInVersion() ? builder : builder.addLong(id.getOriginSequence()))
        .build();
  }

  private static KeyBuilder startInputKey(WorkflowKey key, String inputId, long failoverVersion) {
    return PartitionTable.INPUT.startKey(key).addString(inputId).addLong(failoverVersion);
  }

  public static byte[] getRunKey(WorkflowKey key, RunRecord record) {
    KeyBuilder builder = PartitionTable.RUN.startKey(key).addString(record.getRun().getRunId());
    return addId(builder.addByte(record.getFateValue()), record.getTransitionId()).build();
  }

  public static byte[] getSalvageableStepKey(WorkflowKey key, long stepKey) {
    return PartitionTable.SALVAGEABLE_STEP
        .startKey(key)
        .addString(Long.toHexString(stepKey))
        .build();
  }

  public static byte[] getLateSignalKey(WorkflowKey key, String inputId) {
    return PartitionTable.LATE_SIGNAL.startKey(key).addString(inputId).build();
  }

  /** Reads every row whose key starts with {@code prefix}. */
  public static <M> List<M> readRows(KeyValueReader reader, KeyBuilder prefix, Parser<M> parser) {
    List<M> rows = new ArrayList<>();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (_, value) -> rows.add(StoredRows.parseRow(parser, value)));
    return rows;
  }

  public WorkflowKey getKey() {
    return key;
  }

  public @Nullable WorkflowHead findHead() {
    byte[] value = findHeadRow();
    return value == null ? null : parseHead(value);
  }

  public byte @Nullable [] findHeadRow() {
    return reader.get(getHeadKey(key));
  }

  public WorkflowHead parseHead(byte[] value) {
    WorkflowHead head = StoredRows.parseRow(WorkflowHead.parser(), value);
    verify(
        head.getFormatVersion() == FORMAT_VERSION,
        "workflow %s has the unsupported format version %s",
        key,
        head.getFormatVersion());
    return head;
  }

  /** Reads the tree without folding any transition. */
  public HistoryTree readTree() {
    WorkflowHead head = findHead();
    if (head == null || head.getSegmentsCount() == 0) {
      return HistoryTree.EMPTY;
    }
    List<HistorySegment> segments = new ArrayList<>(head.getSegmentsList());
    HistorySegment last = segments.getLast();
    if (!head.getRebuilding()) {
      scanTransitionRows(
          List.of(
              new TransitionRange(
                  last.getFailoverVersion(), last.getLastSequence(), Long.MAX_VALUE)),
          true,
          row -> {
            long lastSequence =
                StoredRows.parseRow(Transition.parser(), row).getId().getOriginSequence();
            segments.set(
                segments.size() - 1, last.toBuilder().setLastSequence(lastSequence).build());
            return false;
          });
    }
    return new HistoryTree(segments);
  }

  public HistoryBlocks getBlocks() {
    return blocks;
  }

  public @Nullable Transition findTransition(TransitionId id) {
    byte[] value = findTransitionRow(id);
    return value == null ? null : StoredRows.parseRow(Transition.parser(), value);
  }

  /** Like {@link #findTransition}, without parsing. */
  public byte @Nullable [] findTransitionRow(TransitionId id) {
    byte[] value = reader.get(getTransitionKey(key, id));
    if (value != null) {
      return value;
    }
    Iterator<TransitionRow> packed = blocks.iterateTransitions(id, id, /* isReversed= */ false);
    return packed.hasNext() ? packed.next().toByteArray() : null;
  }

  /**
   * Returns the input {@code inputId} of the transition {@code id}, unless that has been purged.
   */
  public @Nullable WorkflowInput findInput(TransitionId id, String inputId) {
    Transition transition = findTransition(id);
    return transition == null
        ? null
        : Runs.findFirst(
            Transitions.getInputs(transition),
            input -> input.getReceipt().getInputId().equals(inputId));
  }

  /** Visits the stored transitions of {@code ranges}, until {@code visitor} returns false. */
  public void scanTransitions(List<TransitionRange> ranges, Predicate<Transition> visitor) {
    scanTransitionRows(
        ranges, false, row -> visitor.test(StoredRows.parseRow(Transition.parser(), row)));
  }

  /**
   * Like {@link #scanTransitions}, without parsing. A reverse scan starts at the last transition.
   */
  public void scanTransitionRows(
      List<TransitionRange> ranges, boolean reverse, Predicate<byte[]> visitor) {
    visitTransitionRows(ranges, reverse, row -> visitor.test(row.toByteArray()));
  }

  /** Like {@link #scanTransitionRows}, without a copy of each transition. */
  public void visitTransitionRows(
      List<TransitionRange> ranges, boolean reverse, Predicate<TransitionRow> visitor) {
    for (TransitionRange range : reverse ? ranges.reversed() : ranges) {
      if (!visitRange(range.getFirstId(), range.getLastId(), reverse, visitor)) {
        return;
      }
    }
  }

  /** Visits the transitions of all branches from {@code firstId} to {@code lastId}, inclusive. */
  public void visitAllBranches(
      TransitionId firstId, TransitionId lastId, Predicate<TransitionRow> visitor) {
    var _ = visitRange(firstId, lastId, /* reverse= */ false, visitor);
  }

  /** Like {@link #visitAllBranches}, without the transitions that only a block has. */
  public void visitUnpackedRows(
      TransitionId firstId, TransitionId lastId, Predicate<TransitionRow> visitor) {
    visitUnpackedRows(firstId, lastId, /* reverse= */ false, visitor);
  }

  private void visitUnpackedRows(
      TransitionId firstId,
      TransitionId lastId,
      boolean reverse,
      Predicate<TransitionRow> visitor) {
    KeyBuilder prefix = PartitionTable.TRANSITION.startKey(key);
    int prefixLength = prefix.build().length;
    byte[] startKey = addId(prefix, firstId).build();
    byte[] endKey = KeyBuilder.getSuccessor(getTransitionKey(key, lastId));
    KeyValueReader.SliceVisitor rowVisitor =
        (rowKey, bytes, offset, length) -> {
          KeyParser id = new KeyParser(Arrays.copyOfRange(rowKey, prefixLength, rowKey.length));
          return visitor.test(
              new TransitionRow(id.readLong(), id.readLong(), bytes, offset, length));
        };
    if (reverse) {
      reader.scanReverse(startKey, endKey, rowVisitor);
    } else {
      reader.scan(startKey, endKey, rowVisitor);
    }
  }

  /** Returns false if {@code visitor} has. */
  private boolean visitRange(
      TransitionId firstId,
      TransitionId lastId,
      boolean reverse,
      Predicate<TransitionRow> visitor) {
    var merge =
        new TransitionMerge(blocks.iterateTransitions(firstId, lastId, reverse), reverse, visitor);
    visitUnpackedRows(firstId, lastId, reverse, merge);
    return merge.finishScan();
  }

  /** Returns the newest checkpoint on {@code branch}, or the state before its first transition. */
  public WorkflowState readLatestCheckpoint(Branch branch) {
    // Most workflows have no checkpoint. Only a forward scan can learn that from the filters.
    if (!hasRows(PartitionTable.CHECKPOINT)) {
      return WorkflowState.getDefaultInstance();
    }
    List<WorkflowState> found = new ArrayList<>(1);
    for (TransitionRange range : branch.ranges().reverse()) {
      reader.scanReverse(
          getCheckpointKey(key, range.getFirstId()),
          KeyBuilder.getSuccessor(getCheckpointKey(key, range.getLastId())),
          (_, value) -> !found.add(StoredRows.parseRow(WorkflowState.parser(), value)));
      if (!found.isEmpty()) {
        return found.getFirst();
      }
    }
    return WorkflowState.getDefaultInstance();
  }

  /** Returns the occurrences of {@code inputId} on all branches, in ascending order. */
  public List<InputOccurrence> readInputOccurrences(String inputId) {
    return readRows(
        reader, PartitionTable.INPUT.startKey(key).addString(inputId), InputOccurrence.parser());
  }

  /** Returns the children that the chain {@code startId} has detached on {@code branch}. */
  public List<ChildDetached> readDetachedChildren(String startId, Branch branch) {
    return readInputOccurrences(InputIds.forDetachedChildren(startId)).stream()
        .filter(occurrence -> branch.contains(occurrence.getTransitionId()))
        .flatMap(occurrence -> occurrence.getDetachedChildrenList().stream())
        .toList();
  }

  /**
   * Reads by key the occurrences of {@code inputId} that are unique in a version of {@code tree}.
   */
  public List<InputOccurrence> readUniqueOccurrences(String inputId, HistoryTree tree) {
    List<InputOccurrence> occurrences = new ArrayList<>(0);
    for (HistorySegment segment : tree.getSegments()) {
      byte[] value = reader.get(startInputKey(key, inputId, segment.getFailoverVersion()).build());
      if (value != null) {
        occurrences.add(StoredRows.parseRow(InputOccurrence.parser(), value));
      }
    }
    return occurrences;
  }

  /**
   * Returns the distinct prefixes of the form {@code parentPrefix + name + "/"} of this workflow's
   * input IDs, with one seek for each. {@code parentPrefix} ends with a slash.
   */
  public List<String> listInputIdPrefixes(String parentPrefix) {
    List<String> prefixes = new ArrayList<>();
    byte[] startKey = PartitionTable.INPUT.startKey(key).addString(parentPrefix).build();
    while (true) {
      int previousCount = prefixes.size();
      reader.scan(
          startKey,
          getInputPrefixEnd(parentPrefix),
          (rowKey, _) -> {
            String inputId = parseInputId(rowKey);
            prefixes.add(inputId.substring(0, inputId.indexOf('/', parentPrefix.length()) + 1));
            return false;
          });
      if (prefixes.size() == previousCount) {
        return prefixes;
      }
      startKey = getInputPrefixEnd(prefixes.getLast());
    }
  }

  private byte[] getInputPrefixEnd(String prefix) {
    String successor = prefix.substring(0, prefix.length() - 1) + (char) ('/' + 1);
    return PartitionTable.INPUT.startKey(key).addString(successor).build();
  }

  /** Returns the newest input occurrences before {@code id} that fit in {@code maxBytes}. */
  public List<PurgedInput> readInputsBefore(TransitionId id, int maxBytes) {
    Queue<PurgedInput> oldestFirst =
        new PriorityQueue<>(
            Comparator.comparing(
                input -> input.getOccurrence().getTransitionId(), TransitionIds.ORDER));
    long[] byteCount = {0};
    scanInputRows(
        null,
        (rowKey, value) -> {
          InputOccurrence occurrence = StoredRows.parseRow(InputOccurrence.parser(), value);
          if (TransitionIds.isAfter(id, occurrence.getTransitionId())) {

            PurgedInput input =
                PurgedInput.newBuilder()
                    .setInputId(parseInputId(rowKey))
                    .setOccurrence(occurrence)
                    .build();
            oldestFirst.add(input);
            byteCount[0] += input.getSerializedSize();
          }
          while (byteCount[0] > maxBytes) {
            byteCount[0] -= oldestFirst.remove().getSerializedSize();
          }
          return true;
        });
    return List.copyOf(oldestFirst);
  }

  /** Visits the rows of the input occurrences from {@code startKey} on, or all if that is null. */
  public void scanInputRows(byte @Nullable [] startKey, BiPredicate<byte[], byte[]> visitor) {
    KeyBuilder prefix = PartitionTable.INPUT.startKey(key);
    reader.scan(
        startKey == null ? prefix.build() : startKey, prefix.buildPrefixEnd(), visitor::test);
  }

  /**
   * Returns the input ID in {@code rowKey}, the key of one of this workflow's input occurrences.
   */
  public String parseInputId(byte[] rowKey) {
    int prefixLength = PartitionTable.INPUT.startKey(key).build().length;
    return new KeyParser(Arrays.copyOfRange(rowKey, prefixLength, rowKey.length)).readString();
  }

  public @Nullable WorkflowInput findLateSignal(String inputId) {
    byte[] value = reader.get(getLateSignalKey(key, inputId));
    return value == null ? null : StoredRows.parseRow(WorkflowInput.parser(), value);
  }

  public List<RepetitionRisk> readRepetitionRisks(int maxCount) {
    KeyBuilder prefix = PartitionTable.REPETITION_RISK.startKey(key);
    List<RepetitionRisk> risks = new ArrayList<>();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (_, value) -> risks.add(RepetitionRisk.parseRow(key, value)) && risks.size() < maxCount);
    return risks;
  }

  /** Visits the rows of late signals and dropped inputs, until {@code visitor} returns false. */
  public void scanLateSignalRows(Predicate<WorkflowInput> visitor) {
    KeyBuilder prefix = PartitionTable.LATE_SIGNAL.startKey(key);
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (_, value) -> visitor.test(StoredRows.parseRow(WorkflowInput.parser(), value)));
  }

  public List<RunRecord> readRunRecords(String runId) {
    return readRows(reader, PartitionTable.RUN.startKey(key).addString(runId), RunRecord.parser());
  }

  /**
   * Visits the rows of each run ID after {@code previousRunId}, or of all if that is null, until
   * {@code visitor} returns false. Holds the rows of two runs in memory at most.
   */
  public void scanRunRecords(@Nullable String previousRunId, Predicate<List<RunRecord>> visitor) {
    KeyBuilder prefix = PartitionTable.RUN.startKey(key);
    List<RunRecord> records = new ArrayList<>();
    reader.scan(
        previousRunId == null
            ? prefix.build()
            : PartitionTable.RUN.startKey(key).addString(previousRunId).buildPrefixEnd(),
        prefix.buildPrefixEnd(),
        (_, value) -> {
          RunRecord record = StoredRows.parseRow(RunRecord.parser(), value);
          if (!records.isEmpty()
              && !records.getFirst().getRun().getRunId().equals(record.getRun().getRunId())) {
            boolean continues = visitor.test(List.copyOf(records));
            records.clear();
            if (!continues) {
              return false;
            }
          }
          return records.add(record);
        });
    if (!records.isEmpty()) {
      var _ = visitor.test(records);
    }
  }

  /** Holds one row in memory at a time, and stops at the first match. */
  public boolean hasLateSignal(Predicate<WorkflowInput> condition) {
    return hasMatchingRow(PartitionTable.LATE_SIGNAL, WorkflowInput.parser(), condition);
  }

  /** Holds one row in memory at a time, and stops at the first match. */
  public boolean hasRunRecord(Predicate<RunRecord> condition) {
    return hasMatchingRow(PartitionTable.RUN, RunRecord.parser(), condition);
  }

  private <M> boolean hasMatchingRow(
      PartitionTable table, Parser<M> parser, Predicate<M> condition) {
    boolean[] isFound = {false};
    KeyBuilder prefix = table.startKey(key);
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (_, value) -> {
          isFound[0] = condition.test(StoredRows.parseRow(parser, value));
          return !isFound[0];
        });
    return isFound[0];
  }

  /** Visits the steps until {@code visitor} returns false. */
  public void scanSalvageableSteps(Predicate<CompletedStep> visitor) {
    KeyBuilder prefix = PartitionTable.SALVAGEABLE_STEP.startKey(key);
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (_, value) -> visitor.test(StoredRows.parseRow(CompletedStep.parser(), value)));
  }

  private boolean hasRows(PartitionTable table) {
    List<byte[]> keys = new ArrayList<>(1);
    KeyBuilder prefix = table.startKey(key);
    reader.scan(prefix.build(), prefix.buildPrefixEnd(), (rowKey, _) -> !keys.add(rowKey));
    return !keys.isEmpty();
  }
}
