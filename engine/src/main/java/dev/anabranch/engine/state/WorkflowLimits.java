package dev.anabranch.engine.state;

import com.google.common.primitives.Ints;
import com.google.protobuf.MessageLite;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.failure.v1.Failure;
import java.util.function.UnaryOperator;

/**
 * The size limits of a run. A re-injected input is exempt from them.
 *
 * @param maxPayloadBytes the limit of one input, result, failure or memo
 * @param maxIdLength the limit of an ID or a name, in characters
 * @param maxPendingCount the limit of each of pending activities, children, external signals and
 *     external cancels
 * @param maxSignalCount the limit of signals per run
 * @param maxHistoryEventCount the event count above which a run is terminated
 * @param maxHistoryBytes the history size above which a run is terminated
 */
public record WorkflowLimits(
    int maxPayloadBytes,
    int maxIdLength,
    int maxPendingCount,
    int maxSignalCount,
    int maxHistoryEventCount,
    long maxHistoryBytes) {
  /** Temporal's defaults. */
  public static final WorkflowLimits DEFAULTS =
      new WorkflowLimits(2 << 20, 1_000, 2_000, 10_000, 51_200, 50L << 20);

  /** Returns the limits of {@code run}, whose re-injected events do not count against it. */
  public WorkflowLimits raiseForRun(RunState run) {
    return run.getReinjectedEventCount() == 0
        ? this
        : new WorkflowLimits(
            maxPayloadBytes,
            maxIdLength,
            maxPendingCount,
            Ints.saturatedCast(maxSignalCount + run.getReinjectedEventCount()),
            Ints.saturatedCast(maxHistoryEventCount + run.getReinjectedEventCount()),
            maxHistoryBytes + run.getReinjectedBytes());
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code value} is empty or too long. */
  public void checkRequiredId(String fieldName, String value) {
    if (value.isEmpty()) {
      throw Errors.createInvalidArgument("%s is not set.", fieldName);
    }
    checkIdLength(fieldName, value);
  }

  /** Returns the workflow ID of {@code value}, which is checked against what the prefix leaves. */
  public String toCheckedWorkflowId(
      String fieldName, String value, UnaryOperator<String> prefixer) {
    checkLength(fieldName, value, maxIdLength - prefixer.apply("").length());
    checkRequiredId(fieldName, value);
    return prefixer.apply(value);
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code value} is too long. */
  public void checkIdLength(String fieldName, String value) {
    checkLength(fieldName, value, maxIdLength);
  }

  private static void checkLength(String fieldName, String value, int maxLength) {
    if (value.length() > maxLength) {
      throw Errors.createInvalidArgument(
          "%s length exceeds limit: %d characters, limit %d.",
          fieldName, value.length(), maxLength);
    }
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code payload} is too large. */
  public void checkPayloadSize(String fieldName, MessageLite payload) {
    if (isOversized(payload)) {
      throw Errors.createInvalidArgument("%s", describeOversized(fieldName, payload));
    }
  }

  public boolean isOversized(MessageLite payload) {
    return payload.getSerializedSize() > maxPayloadBytes;
  }

  public String describeOversized(String fieldName, MessageLite payload) {
    return "%s exceeds size limit: %d bytes, limit %d."
        .formatted(fieldName, payload.getSerializedSize(), maxPayloadBytes);
  }

  /** Returns {@code failure}, or a non-retryable server failure if it is too large. */
  public Failure limitFailure(Failure failure) {
    return isOversized(failure)
        ? Errors.createServerFailure(
            describeOversized("Failure", failure), /* nonRetryable= */ true)
        : failure;
  }
}
