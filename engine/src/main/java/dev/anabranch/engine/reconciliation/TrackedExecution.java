package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_FAILED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepExecutionOrBuilder;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;

/** One attempt of an activity. Each branch that continues its start can record another end. */
final class TrackedExecution {
  private static final int MAX_PAYLOAD_BYTES = 4096;
  private static final int MAX_MESSAGE_BYTES = 1000;

  private final StepExecution.Builder report;
  private final long inputKey;
  private final boolean hasTruncatedInput;
  private boolean hasFailedOnWinner;

  TrackedExecution(StepExecution.Builder start, ActivityTaskScheduledEventAttributes activity) {
    this.report = start;
    this.inputKey = Fingerprints.getInputKey(activity);
    report.setActivityId(activity.getActivityId()).setInput(truncatePayloads(activity.getInput()));
    this.hasTruncatedInput = report.getTruncated();
  }

  /** Shares the input of {@code first}, an attempt of the same activity. */
  TrackedExecution(StepExecution.Builder start, TrackedExecution first) {
    this.report = start;
    this.inputKey = first.inputKey;
    this.hasTruncatedInput = first.hasTruncatedInput;
    report
        .setActivityId(first.report.getActivityId())
        .setInput(first.report.getInput())
        .setTruncated(hasTruncatedInput);
  }

  static int getKeptBytes(Payloads payloads) {
    return Math.min(payloads.getSerializedSize(), MAX_PAYLOAD_BYTES);
  }

  StepExecutionOrBuilder getReport() {
    return report;
  }

  StepExecution buildReport() {
    return report.build();
  }

  long getInputKey() {
    return inputKey;
  }

  /** Returns whether the winning branch knows that the worker reported a failure. */
  boolean hasFailedOnWinner() {
    return hasFailedOnWinner;
  }

  /** Takes the status, end time, result and failure message of {@code end}, if they say more. */
  void recordEnd(StepExecutionOrBuilder end, boolean isOnWinner) {
    hasFailedOnWinner |= isOnWinner && end.getStatus() == EXECUTION_STATUS_FAILED;
    if (end.getStatusValue() > report.getStatusValue()) {
      report
          .setStatus(end.getStatus())
          .setEndTime(end.getEndTime())
          .setResult(truncatePayloads(end.getResult()))
          .setFailureMessage(
              truncateBytes(end.getFailureMessageBytes(), MAX_MESSAGE_BYTES).toStringUtf8());
    }
  }

  private Payloads truncatePayloads(Payloads payloads) {
    Payloads.Builder kept = Payloads.newBuilder();
    int remainingBytes = MAX_PAYLOAD_BYTES;
    for (Payload payload : payloads.getPayloadsList()) {
      int payloadBytes = CodedOutputStream.computeMessageSizeNoTag(payload);
      if (payloadBytes > remainingBytes) {
        report.setTruncated(true);
        kept.addPayloadsBuilder().setData(truncateBytes(payload.getData(), remainingBytes));
        break;
      }
      kept.addPayloads(payload);
      remainingBytes -= payloadBytes;
    }
    return kept.build();
  }

  /** Copies, so that the result does not keep a large array alive. */
  private static ByteString truncateBytes(ByteString bytes, int maxLength) {
    return ByteString.copyFrom(
        bytes.substring(0, Math.min(bytes.size(), maxLength)).asReadOnlyByteBuffer());
  }
}
