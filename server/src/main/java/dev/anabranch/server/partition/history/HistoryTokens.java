package dev.anabranch.server.partition.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryPageToken;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;

/** Creates and validates history page tokens. */
public final class HistoryTokens {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_ESTIMATED_BYTES = 2 << 20;

  private HistoryTokens() {}

  /** Returns the position before the first page. An empty {@code runId} names the current run. */
  public static HistoryPageToken.Builder createToken(String runId, boolean reverse) {
    return HistoryPageToken.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setRunId(runId)
        .setReverse(reverse)
        .setNextEventId(reverse ? 0 : 1);
  }

  /** Returns the token of the first forward page of the run {@code runId}. */
  public static ByteString createFirstPageToken(String runId) {
    return createToken(runId, false).build().toByteString();
  }

  /** Returns the run ID in {@code request} or its page token. It is empty for the current run. */
  public static String getRunId(GetWorkflowExecutionHistoryRequest request) {
    return parseToken(request.getNextPageToken(), request.getExecution().getRunId(), false)
        .getRunId();
  }

  /**
   * Returns the estimated size of the response if {@code request} continues a history and does not
   * wait, or else 0.
   */
  public static int estimateResponseBytes(Message request) {
    if (!(request instanceof GetWorkflowExecutionHistoryRequest read) || read.getWaitNewEvent()) {
      return 0;
    }
    try {
      HistoryPageToken token = HistoryPageToken.parseFrom(read.getNextPageToken());
      return Math.clamp(token.getEstimatedPageBytes(), 0, MAX_ESTIMATED_BYTES);
    } catch (InvalidProtocolBufferException _) {
      // The leader refuses the token.
      return 0;
    }
  }

  /** Parses a client's token, which is empty for the first page. */
  public static HistoryPageToken parseToken(ByteString encoded, String runId, boolean reverse) {
    if (encoded.isEmpty()) {
      return createToken(runId, reverse).build();
    }
    HistoryPageToken token;
    try {
      token = HistoryPageToken.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw createInvalidTokenError();
    }
    if (token.getFormatVersion() != FORMAT_VERSION
        || token.getReverse() != reverse
        || token.getNextEventId() < 1
        || !isValidId(token.getPinnedId())
        || !isValidId(token.getPositionId())
        || (!runId.isEmpty() && !runId.equals(token.getRunId()))) {
      throw createInvalidTokenError();
    }
    return token;
  }

  private static boolean isValidId(TransitionId id) {
    return id.getFailoverVersion() >= 0 && id.getOriginSequence() >= 0;
  }

  private static ApiException createInvalidTokenError() {
    return Errors.createInvalidArgument("Invalid NextPageToken.");
  }
}
