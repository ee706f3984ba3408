package dev.anabranch.engine.reconciliation;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Value;
import com.google.protobuf.util.JsonFormat;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;
import io.temporal.api.history.v1.MarkerRecordedEventAttributes;

/**
 * Reads the markers in which SDKs record local activities. Java uses one detail for each field. Go
 * and the SDKs on Temporal's Core library use one JSON object, and omit the input.
 */
final class LocalActivityMarkers {
  private static final ImmutableSet<String> MARKER_NAMES =
      ImmutableSet.of("LocalActivity", "core_local_activity");

  /** The type of a marker whose details a codec has encoded. */
  private static final String UNKNOWN_TYPE = "(local activity)";

  private static final ByteString JSON_ENCODING = ByteString.copyFromUtf8("json/plain");
  private static final int MAX_JSON_BYTES = 4096;

  private LocalActivityMarkers() {}

  static boolean isLocalActivity(TransitionRecord record) {
    return MARKER_NAMES.contains(
        record.getEvent().getMarkerRecordedEventAttributes().getMarkerName());
  }

  static boolean hasInput(MarkerRecordedEventAttributes marker) {
    return marker.containsDetails("input");
  }

  static Payloads getResult(MarkerRecordedEventAttributes marker) {
    return getDetail(marker, "result");
  }

  /** Returns the type, ID and input of the local activity, as far as the marker has them. */
  static ActivityTaskScheduledEventAttributes parseActivity(MarkerRecordedEventAttributes marker) {
    Value data = parseDetail(marker, "data");
    // Each SDK sets at most one of the three spellings.
    String type =
        parseDetail(marker, "type").getStringValue()
            + getField(data, "ActivityType")
            + getField(data, "activity_type");
    String activityId =
        parseDetail(marker, "activityId").getStringValue()
            + getField(data, "ActivityID")
            + getField(data, "activity_id");
    var activity =
        ActivityTaskScheduledEventAttributes.newBuilder()
            .setActivityId(activityId)
            .setInput(getDetail(marker, "input"));
    activity.getActivityTypeBuilder().setName(type.isEmpty() ? UNKNOWN_TYPE : type);
    return activity.build();
  }

  private static Payloads getDetail(MarkerRecordedEventAttributes marker, String name) {
    return marker.getDetailsOrDefault(name, Payloads.getDefaultInstance());
  }

  private static String getField(Value object, String name) {
    return object
        .getStructValue()
        .getFieldsOrDefault(name, Value.getDefaultInstance())
        .getStringValue();
  }

  private static Value parseDetail(MarkerRecordedEventAttributes marker, String name) {
    Payloads detail = getDetail(marker, name);
    Payload payload =
        detail.getPayloadsCount() == 0 ? Payload.getDefaultInstance() : detail.getPayloads(0);
    if (payload.getData().size() > MAX_JSON_BYTES
        || !JSON_ENCODING.equals(payload.getMetadataMap().get("encoding"))) {
      return Value.getDefaultInstance();
    }
    try {
      Value.Builder value = Value.newBuilder();
      JsonFormat.parser().merge(payload.getData().toStringUtf8(), value);
      return value.build();
    } catch (InvalidProtocolBufferException _) {
      return Value.getDefaultInstance();
    }
  }
}
