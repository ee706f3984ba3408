package dev.anabranch.server.api.visibility;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.protocol.visibility.TermRange;
import dev.anabranch.server.namespace.attribute.AttributeValues;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.server.namespace.attribute.Terms;
import dev.anabranch.server.partition.store.PartitionTable;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The keys of one division of a namespace in the visibility table. They are part of the disk
 * format. A run key is the term of the run's start time, then its run ID. It never changes.
 *
 * <pre>
 * (namespace ID, division, "StartTime", run key)      -> WorkflowExecutionInfo
 * (namespace ID, division, attribute, term, run key)  -> empty; a posting
 * (namespace ID, division, "", status, row number)    -> a part of the count of runs
 * (namespace ID, division, "#type", type, status, row number) -> the same, by workflow type
 * (namespace ID, "", "#pinned", version term, run key) -> empty; an open run that is pinned
 * </pre>
 */
record IndexLayout(String namespaceId, String division) {
  private static final String PINNED_RUNS = "#pinned";
  private static final String TYPE_COUNTS = "#type";

  static IndexLayout forRun(String namespaceId, WorkflowExecutionInfo info) {
    List<JsonNode> values = AttributeValues.listElements(info, SearchAttributeTypes.DIVISION);
    return new IndexLayout(namespaceId, values.isEmpty() ? "" : values.getFirst().asText());
  }

  static ByteString getRunKey(WorkflowExecutionInfo info) {
    return RunField.encodeTimestamp(info.getStartTime())
        .concat(info.getExecution().getRunIdBytes());
  }

  /** Returns what follows the attribute in the run's posting of its close time. */
  static ByteString getCloseTimeKey(WorkflowExecutionInfo info) {
    return Objects.requireNonNullElse(RunField.CLOSE_TIME.findTerm(info), Terms.OPEN_CLOSE_TIME)
        .concat(getRunKey(info));
  }

  /**
   * Returns what follows the attribute in the row by which a list in {@code order} sorts the run.
   */
  static ByteString getSortKey(WorkflowExecutionInfo info, SortOrder order) {
    if (order.getByWorkflowId()) {
      return Terms.encodeString(info.getExecution().getWorkflowId()).concat(getRunKey(info));
    }
    return order.getByCloseTime() ? getCloseTimeKey(info) : getRunKey(info);
  }

  ByteString getPrefix(String attribute) {
    return ByteString.copyFrom(
        PartitionTable.VISIBILITY
            .startKey()
            .addString(namespaceId)
            .addString(division)
            .addString(attribute)
            .build());
  }

  /** Returns the prefix of the postings of the only term in {@code equality}. */
  ByteString getTermPrefix(TermRange equality) {
    return getPrefix(equality.getAttribute()).concat(equality.getStart());
  }

  /** Returns the run key in {@code posting}, which is a term and a run key. */
  static byte[] removeTerm(byte[] posting) {
    int termLength = Terms.getTermLength(UnsafeByteOperations.unsafeWrap(posting));
    return Arrays.copyOfRange(posting, termLength, posting.length);
  }

  ByteString getRunPrefix() {
    return getPrefix(RunField.START_TIME.getAttributeName());
  }

  ByteString getCountPrefix() {
    return getPrefix("");
  }

  ByteString getCountPrefix(WorkflowExecutionInfo run) {
    return getCountPrefix().concat(encodeStatus(run));
  }

  ByteString getTypeCountPrefix() {
    return getPrefix(TYPE_COUNTS);
  }

  ByteString getTypeCountPrefix(WorkflowExecutionInfo run) {
    return getTypeCountPrefix()
        .concat(ByteString.copyFrom(new KeyBuilder().addString(run.getType().getName()).build()))
        .concat(encodeStatus(run));
  }

  private static ByteString encodeStatus(WorkflowExecutionInfo run) {
    return ByteString.copyFrom(Ints.toByteArray(run.getStatusValue()));
  }

  /**
   * Returns the prefix of the open runs, of all divisions, that are pinned to {@code versionId}.
   */
  static ByteString getPinnedRunPrefix(String namespaceId, String versionId) {
    return new IndexLayout(namespaceId, "")
        .getPrefix(PINNED_RUNS)
        .concat(Terms.encodeString(versionId));
  }

  /** Omits the terms of the attributes that fail {@code attributeFilter}. */
  Set<ByteString> listPostingKeys(WorkflowExecutionInfo info, Predicate<String> attributeFilter) {
    List<String> attributes =
        new ArrayList<>(info.getSearchAttributes().getIndexedFieldsMap().keySet());
    for (RunField field : RunField.values()) {
      attributes.add(field.getAttributeName());
    }
    ByteString runKey = getRunKey(info);
    Set<ByteString> keys = new LinkedHashSet<>();
    keys.add(getPrefix(RunField.CLOSE_TIME.getAttributeName()).concat(getCloseTimeKey(info)));
    String pinnedVersionId = VersionRouter.getPinnedVersionId(info.getVersioningInfo());
    if (!pinnedVersionId.isEmpty() && !info.hasCloseTime()) {
      keys.add(getPinnedRunPrefix(namespaceId, pinnedVersionId).concat(runKey));
    }
    for (String attribute : attributes) {
      if (RunField.hasIndex(attribute)
          && !attribute.isEmpty()
          && RunField.findByName(attribute) != RunField.START_TIME
          && attributeFilter.test(attribute)) {
        ByteString prefix = getPrefix(attribute);
        for (ByteString term : AttributeValues.listTerms(info, attribute)) {
          keys.add(prefix.concat(term).concat(runKey));
        }
      }
    }
    return keys;
  }
}
