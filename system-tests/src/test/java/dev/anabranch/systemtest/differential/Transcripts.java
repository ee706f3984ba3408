package dev.anabranch.systemtest.differential;

import com.google.common.base.Throwables;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import io.grpc.StatusRuntimeException;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.MarkerRecordedEventAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.failure.ActivityFailure;
import io.temporal.failure.ApplicationFailure;
import io.temporal.failure.ChildWorkflowFailure;
import io.temporal.failure.TimeoutFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Renders errors and events as text, without the values that differ between any two executions. */
final class Transcripts {
  private static final Pattern VOLATILE_FIELD =
      Pattern.compile(
          ".*(run_id|request_id|namespace_id|identity|_time|version|stack_trace|message_id)"
              + "|activity_id|timer_id|task_id|history_size_bytes|principal|sdk_metadata"
              // Temporal 1.31 drops this field, which is newer.
              + "|event_group_markers"
              // Temporal lists worker builds here, for its worker versioning.
              + "|prev_auto_reset_points"
              // Temporal delays the successor of a run that lasted less than a second.
              + "|first_workflow_task_backoff|backoff_start_interval");

  /** The fields of a description that docs/compatibility.md lists as different. */
  private static final Set<String> DESCRIPTION_DIFFERENCES =
      Set.of(
          "auto_reset_points", "state_transition_count", "indexed_fields", "run_expiration_time");

  private Transcripts() {}

  /** Returns the types of {@code error} and its causes, with the details that callers branch on. */
  static String describeError(Throwable error) {
    return Throwables.getCausalChain(error).stream()
        .map(Transcripts::describeCause)
        .collect(Collectors.joining(" < "));
  }

  /**
   * Returns a line for each event.
   *
   * @param isExact false to leave out workflow tasks and event IDs, and to list the replies from
   *     other workflows last, because they race with the results of children
   */
  static List<String> describeHistory(List<HistoryEvent> events, boolean isExact) {
    return events.stream()
        .filter(
            event -> isExact || !event.getEventType().name().startsWith("EVENT_TYPE_WORKFLOW_TASK"))
        .sorted(
            Comparator.comparing(
                event -> !isExact && event.getEventType().name().startsWith("EVENT_TYPE_EXTERNAL")))
        .map(event -> describeMessage(event, isExact))
        .toList();
  }

  /** Returns a line for each field that is present, even if it is an empty message. */
  static List<String> listFields(String path, Message message) {
    List<String> lines = new ArrayList<>(List.of(path));
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              String fieldPath = path + "." + field.getName();
              if (DESCRIPTION_DIFFERENCES.contains(field.getName())) {
                return;
              }
              if (value instanceof Timestamp || field.getName().equals("execution_duration")) {
                lines.add(fieldPath);
              } else if (isCompared(field, /* isExact= */ true)) {
                List<?> elements = value instanceof List<?> list ? list : List.of(value);
                for (Object element : elements) {
                  lines.addAll(
                      element instanceof Message nested
                          ? listFields(fieldPath, nested)
                          : List.of(fieldPath + " = " + element));
                }
              }
            });
    return lines;
  }

  private static String describeCause(Throwable cause) {
    String detail =
        switch (cause) {
          case ApplicationFailure failure -> failure.getType();
          case TimeoutFailure failure -> failure.getTimeoutType().name();
          case ActivityFailure failure -> failure.getRetryState().name();
          case ChildWorkflowFailure failure -> String.valueOf(failure.getRetryState());
          case StatusRuntimeException failure -> failure.getStatus().getCode().name();
          default -> "";
        };
    return cause.getClass().getSimpleName() + "(" + detail + ")";
  }

  private static String describeMessage(Message message, boolean isExact) {
    return switch (message) {
      case Payload payload -> payload.getData().toStringUtf8();
      case MarkerRecordedEventAttributes marker -> marker.getMarkerName();
      case TaskQueue queue when !queue.getNormalName().isEmpty() -> "sticky";
      default -> {
        List<String> fields = new ArrayList<>();
        message
            .getAllFields()
            .forEach(
                (field, value) -> {
                  String text = isCompared(field, isExact) ? describeValue(value, isExact) : "";
                  if (!text.isEmpty()) {
                    fields.add(field.getName() + "={" + text + "}");
                  }
                });
        yield String.join(" ", fields);
      }
    };
  }

  private static boolean isCompared(FieldDescriptor field, boolean isExact) {
    return !VOLATILE_FIELD.matcher(field.getName()).matches()
        && (isExact || !field.getName().endsWith("event_id"));
  }

  private static String describeValue(Object value, boolean isExact) {
    return switch (value) {
      case Message message -> describeMessage(message, isExact);
      case List<?> elements ->
          elements.stream()
              .map(element -> describeValue(element, isExact))
              .collect(Collectors.joining(", "));
      default -> value.toString();
    };
  }
}
