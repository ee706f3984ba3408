package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static com.google.common.base.Verify.verifyNotNull;
import static dev.anabranch.simulator.invariant.IndexInvariant.verifyEqualRows;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.run.RunDescriptions;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.namespace.attribute.AttributeValues;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.Terms;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The visibility table of one replica, for {@link IndexInvariant}. */
final class VisibilityRows {
  private static final String STATUS_COUNTS = "";
  private static final String TYPE_COUNTS = "#type";
  private static final String PINNED_RUNS = "#pinned";

  private final String replica;
  private final Map<String, WorkflowExecutionInfo> runsById = new HashMap<>();
  private final Multiset<String> postings = TreeMultiset.create();
  private final Multiset<String> expectedPostings = TreeMultiset.create();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Long> expectedCounts = new TreeMap<>();

  VisibilityRows(String replica, KeyValueReader store, int partitionIndex) {
    this.replica = replica;
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.VISIBILITY,
        (fields, value) -> {
          byte[] key = fields.readRemainingBytes();
          // The row without fields has the progress of a migration.
          if (key.length > 0) {
            addRow(new KeyParser(key), value);
          }
        });
    counts.values().removeIf(count -> count == 0);
  }

  /**
   * Compares the run rows with {@code workflows}, and the postings and counts with the run rows.
   */
  void checkRows(List<StoredWorkflow> workflows, TransitionLedger ledger) {
    Multiset<String> expectedRuns = TreeMultiset.create();
    Set<String> updatingWorkflowIds = new HashSet<>();
    for (StoredWorkflow workflow : workflows) {
      String workflowId = workflow.key().workflowId();
      if (workflow.head().hasIndexUpdate()) {
        updatingWorkflowIds.add(workflowId);
      } else if (workflow.state().hasTipId()) {
        StoredTransition tip =
            verifyNotNull(ledger.getTree(workflowId).findTransition(workflow.state().getTipId()));
        Set<String> deletedRunIds = tip.getDeletedRunIds();
        tip.getRuns().keySet().stream()
            .filter(runId -> !deletedRunIds.contains(runId))
            .forEach(runId -> expectedRuns.add(workflowId + " run=" + runId));
      }
      if (workflow.state().hasRun()) {
        checkCurrentRun(workflowId, workflow.state().getRun());
      }
    }
    Multiset<String> runs = TreeMultiset.create();
    runsById.values().stream()
        .map(WorkflowExecutionInfo::getExecution)
        .filter(run -> !updatingWorkflowIds.contains(run.getWorkflowId()))
        .forEach(run -> runs.add(run.getWorkflowId() + " run=" + run.getRunId()));
    verifyEqualRows(replica, "run rows", runs, expectedRuns);
    verifyEqualRows(replica, "postings", postings, expectedPostings);
    verify(
        counts.equals(expectedCounts),
        "%s has the run counts %s, expected %s",
        replica,
        counts,
        expectedCounts);
  }

  private void checkCurrentRun(String workflowId, RunState run) {
    var expected = RunDescriptions.buildExecutionInfo(workflowId, run).toBuilder();
    if (Runs.isOpen(run)) {
      expected.clearHistoryLength().clearHistorySizeBytes().clearStateTransitionCount();
    }
    WorkflowExecutionInfo row = runsById.get(run.getRunId());
    verify(
        expected.build().equals(row),
        "%s indexes the current run of %s as %s, expected %s",
        replica,
        workflowId,
        row,
        expected);
  }

  private void addRow(KeyParser fields, byte[] value) {
    String namespaceId = fields.readString();
    String prefix = namespaceId + "/" + fields.readString() + "/";
    String attribute = fields.readString();
    if (attribute.equals(STATUS_COUNTS) || attribute.equals(TYPE_COUNTS)) {
      String type = attribute.equals(TYPE_COUNTS) ? " type=" + fields.readString() : "";
      counts.merge(
          prefix + type + " status=" + fields.readInt(), Longs.fromByteArray(value), Long::sum);
    } else if (RunField.findByName(attribute) == RunField.START_TIME) {
      var run = PartitionRows.parseRow(WorkflowExecutionInfo.parser(), ByteString.copyFrom(value));
      verify(
          runsById.put(run.getExecution().getRunId(), run) == null,
          "%s has two rows of %s",
          replica,
          run.getExecution());
      addExpectedRows(namespaceId, prefix, run);
    } else {
      postings.add(
          formatPosting(prefix, attribute, ByteString.copyFrom(fields.readRemainingBytes())));
    }
  }

  private void addExpectedRows(String namespaceId, String prefix, WorkflowExecutionInfo run) {
    String status = " status=" + run.getStatusValue();
    expectedCounts.merge(prefix + status, 1L, Long::sum);
    expectedCounts.merge(prefix + " type=" + run.getType().getName() + status, 1L, Long::sum);
    ByteString runKey =
        RunField.encodeTimestamp(run.getStartTime()).concat(run.getExecution().getRunIdBytes());
    List<String> attributes =
        new ArrayList<>(run.getSearchAttributes().getIndexedFieldsMap().keySet());
    for (RunField field : RunField.values()) {
      if (field != RunField.START_TIME) {
        attributes.add(field.getAttributeName());
      }
    }
    attributes.removeIf(attribute -> !RunField.hasIndex(attribute));
    for (String attribute : attributes) {
      for (ByteString term : new HashSet<>(AttributeValues.listTerms(run, attribute))) {
        expectedPostings.add(formatPosting(prefix, attribute, term.concat(runKey)));
      }
    }
    if (!run.hasCloseTime()) {
      String closeTime = RunField.CLOSE_TIME.getAttributeName();
      expectedPostings.add(formatPosting(prefix, closeTime, Terms.OPEN_CLOSE_TIME.concat(runKey)));
      String versionId = VersionRouter.getPinnedVersionId(run.getVersioningInfo());
      if (!versionId.isEmpty()) {
        ByteString suffix = Terms.encodeString(versionId).concat(runKey);
        expectedPostings.add(formatPosting(namespaceId + "//", PINNED_RUNS, suffix));
      }
    }
  }

  private static String formatPosting(String prefix, String attribute, ByteString termAndRunKey) {
    return prefix + attribute + "=" + termAndRunKey.toString(StandardCharsets.ISO_8859_1);
  }
}
