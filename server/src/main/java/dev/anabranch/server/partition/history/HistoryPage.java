package dev.anabranch.server.partition.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;

/**
 * Consecutive events of one run.
 *
 * @param encodedHistory a serialized {@code History}
 * @param nextPageToken empty on the last page
 */
public record HistoryPage(ByteString encodedHistory, ByteString nextPageToken) {
  public static final int MAX_PAGE_SIZE = 1024;

  /** Returns the first event of the page with {@code eventId}, if all earlier pages are full. */
  public static long getFirstEventId(long eventId) {
    return eventId - (eventId - 1) % MAX_PAGE_SIZE;
  }

  /** Returns {@code task} with this page. It has the events only once it is serialized. */
  public PollWorkflowTaskQueueResponse buildTask(PollWorkflowTaskQueueResponse.Builder task) {
    return task.setUnknownFields(encodeField(PollWorkflowTaskQueueResponse.HISTORY_FIELD_NUMBER))
        .setNextPageToken(nextPageToken)
        .build();
  }

  /** The response has the events only once it is serialized. */
  public GetWorkflowExecutionHistoryResponse buildResponse() {
    return GetWorkflowExecutionHistoryResponse.newBuilder()
        .setUnknownFields(encodeField(GetWorkflowExecutionHistoryResponse.HISTORY_FIELD_NUMBER))
        .setNextPageToken(nextPageToken)
        .build();
  }

  /** An unknown field is equal on the wire to the declared one, and is never parsed. */
  public UnknownFieldSet encodeField(int fieldNumber) {
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(encodedHistory);
    return UnknownFieldSet.newBuilder().addField(fieldNumber, field.build()).build();
  }
}
