package dev.anabranch.server.namespace.attribute;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_DATETIME;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_INT;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The attributes that are fields of every run. Queries name them in upper camel case. */
public enum RunField {
  WORKFLOW_ID(INDEXED_VALUE_TYPE_KEYWORD, true),
  RUN_ID(INDEXED_VALUE_TYPE_KEYWORD, true),
  WORKFLOW_TYPE(INDEXED_VALUE_TYPE_KEYWORD, true),
  TASK_QUEUE(INDEXED_VALUE_TYPE_KEYWORD, true),
  EXECUTION_STATUS(INDEXED_VALUE_TYPE_KEYWORD, true),
  START_TIME(INDEXED_VALUE_TYPE_DATETIME, true),
  CLOSE_TIME(INDEXED_VALUE_TYPE_DATETIME, true),
  PARENT_WORKFLOW_ID(INDEXED_VALUE_TYPE_KEYWORD, true),
  PARENT_RUN_ID(INDEXED_VALUE_TYPE_KEYWORD, false),
  ROOT_WORKFLOW_ID(INDEXED_VALUE_TYPE_KEYWORD, false),
  ROOT_RUN_ID(INDEXED_VALUE_TYPE_KEYWORD, false),
  EXECUTION_TIME(INDEXED_VALUE_TYPE_DATETIME, false),
  EXECUTION_DURATION(INDEXED_VALUE_TYPE_INT, false),
  HISTORY_LENGTH(INDEXED_VALUE_TYPE_INT, false),
  HISTORY_SIZE_BYTES(INDEXED_VALUE_TYPE_INT, false),
  STATE_TRANSITION_COUNT(INDEXED_VALUE_TYPE_INT, false);

  private static final ImmutableMap<String, RunField> FIELDS_BY_NAME =
      Arrays.stream(values())
          .collect(toImmutableMap(RunField::getAttributeName, Function.identity()));

  private final String attributeName;
  private final IndexedValueType type;
  private final boolean indexed;

  RunField(IndexedValueType type, boolean indexed) {
    this.attributeName = AttributeValues.formatEnumName(name());
    this.type = type;
    this.indexed = indexed;
  }

  public static @Nullable RunField findByName(String attributeName) {
    return FIELDS_BY_NAME.get(attributeName);
  }

  /** Returns whether {@code attribute} has an index. Every search attribute has one. */
  public static boolean hasIndex(String attribute) {
    RunField field = findByName(attribute);
    return field == null ? !attribute.equals(SearchAttributeTypes.DIVISION) : field.indexed;
  }

  /** Returns the value of {@code ExecutionStatus} for {@code status}, such as {@code TimedOut}. */
  public static String formatStatus(WorkflowExecutionStatus status) {
    return AttributeValues.formatEnumName(status.name().replace("WORKFLOW_EXECUTION_STATUS_", ""));
  }

  public String getAttributeName() {
    return attributeName;
  }

  IndexedValueType getType() {
    return type;
  }

  /** Returns the run's value, or null if it has none. An open run has no size or duration. */
  public @Nullable ByteString findTerm(WorkflowExecutionInfo info) {
    return switch (this) {
      case WORKFLOW_ID -> encodeKeyword(info.getExecution().getWorkflowId());
      case RUN_ID -> encodeKeyword(info.getExecution().getRunId());
      case WORKFLOW_TYPE -> encodeKeyword(info.getType().getName());
      case TASK_QUEUE -> encodeKeyword(info.getTaskQueue());
      case EXECUTION_STATUS -> encodeKeyword(formatStatus(info.getStatus()));
      case START_TIME -> encodeTimestamp(info.getStartTime());
      case CLOSE_TIME -> info.hasCloseTime() ? encodeTimestamp(info.getCloseTime()) : null;
      case PARENT_WORKFLOW_ID -> encodeKeyword(info.getParentExecution().getWorkflowId());
      case PARENT_RUN_ID -> encodeKeyword(info.getParentExecution().getRunId());
      case ROOT_WORKFLOW_ID -> encodeKeyword(info.getRootExecution().getWorkflowId());
      case ROOT_RUN_ID -> encodeKeyword(info.getRootExecution().getRunId());
      case EXECUTION_TIME -> encodeTimestamp(info.getExecutionTime());
      case EXECUTION_DURATION ->
          encodeIfClosed(info, Durations.toNanos(info.getExecutionDuration()));
      case HISTORY_LENGTH -> encodeIfClosed(info, info.getHistoryLength());
      case HISTORY_SIZE_BYTES -> encodeIfClosed(info, info.getHistorySizeBytes());
      case STATE_TRANSITION_COUNT -> encodeIfClosed(info, info.getStateTransitionCount());
    };
  }

  public static ByteString encodeTimestamp(Timestamp time) {
    return Terms.encodeTime(Instant.ofEpochSecond(time.getSeconds(), time.getNanos()));
  }

  private static @Nullable ByteString encodeKeyword(String value) {
    return value.isEmpty() ? null : Terms.encodeString(value);
  }

  private static @Nullable ByteString encodeIfClosed(WorkflowExecutionInfo info, long value) {
    return info.hasCloseTime() ? Terms.encodeLong(value) : null;
  }
}
