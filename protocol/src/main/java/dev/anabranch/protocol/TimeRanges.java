package dev.anabranch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Duration;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps the durations and timestamps of any message within the ranges that JSON can express. */
public final class TimeRanges {
  /** Longer durations are truncated to 100 years, as in Temporal, so that sums cannot overflow. */
  public static final long MAX_DURATION_SECONDS = 100L * 365 * 24 * 60 * 60;

  private static final long MAX_VALID_DURATION_SECONDS = 315_576_000_000L;
  private static final long MIN_TIMESTAMP_SECONDS = -62_135_596_800L;
  private static final long MAX_TIMESTAMP_SECONDS = 253_402_300_799L;
  private static final int MAX_NANOS = 999_999_999;
  private static final Map<Descriptor, Boolean> HAS_TIMES_BY_TYPE = new ConcurrentHashMap<>();

  private static final Map<Descriptor, TimeFields> TIME_FIELDS_BY_TYPE = new ConcurrentHashMap<>();

  private TimeRanges() {}

  /** Replaces the invalid values that earlier releases have stored by the nearest valid ones. */
  public static Message clampStoredValues(Message message) {
    return mapTimes(message, time -> clampTime(time, MAX_VALID_DURATION_SECONDS));
  }

  /** Like {@link #clampStoredValues}. It parses {@code bytes} only if a value is suspect. */
  public static ByteString clampStoredBytes(Message prototype, ByteString bytes) {
    try {
      return hasSuspectValue(prototype.getDescriptorForType(), bytes)
          ? clampStoredValues(prototype.getParserForType().parseFrom(bytes)).toByteString()
          : bytes;
    } catch (InvalidProtocolBufferException _) {
      // The client's parser reports the defect.
      return bytes;
    }
  }

  private static boolean hasSuspectValue(Descriptor type, ByteString bytes) {
    try {
      return checkRequest(type, bytes);
    } catch (InvalidProtocolBufferException _) {
      return true;
    }
  }

  /** Truncates each duration to {@link #MAX_DURATION_SECONDS}. */
  static Message truncateDurations(Message request) {
    return mapTimes(request, time -> clampTime(time, MAX_DURATION_SECONDS));
  }

  /**
   * Returns whether {@code request}, which has been parsed, needs {@link #truncateDurations}. Fails
   * for an invalid timestamp, and for a duration with invalid nanoseconds.
   */
  static boolean checkRequest(Descriptor type, ByteString request)
      throws InvalidProtocolBufferException {
    try {
      return hasTimes(type) && checkFields(getTimeFields(type), request.newCodedInput());
    } catch (IOException failure) {
      throw new InvalidProtocolBufferException(failure.getMessage());
    }
  }

  /** Reading the bytes is several times faster than reflection on the message. */
  private static boolean checkFields(TimeFields fields, CodedInputStream input) throws IOException {
    boolean hasLongDuration = false;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      TimeField field = fields.findField(tag);
      if (field == null) {
        input.skipField(tag);
        continue;
      }
      int outerLimit = input.pushLimit(input.readRawVarint32());
      if (field.isDuration) {
        hasLongDuration |= checkDuration(field.descriptor, Duration.parseFrom(input));
      } else if (field.isTimestamp) {
        checkTimestamp(field.descriptor, Timestamp.parseFrom(input));
      } else {
        hasLongDuration |= checkFields(field.getNestedFields(), input);
      }
      input.popLimit(outerLimit);
    }
    return hasLongDuration;
  }

  private static TimeFields getTimeFields(Descriptor type) {
    TimeFields fields = TIME_FIELDS_BY_TYPE.get(type);
    return fields != null ? fields : TIME_FIELDS_BY_TYPE.computeIfAbsent(type, TimeFields::new);
  }

  private static boolean checkDuration(FieldDescriptor field, Duration value) throws IOException {
    long seconds = value.getSeconds();
    int nanos = value.getNanos();
    if (clampNanos(value) != nanos) {
      throw new IOException(
          "%s is not a valid duration: %d s and %d ns.".formatted(field.getName(), seconds, nanos));
    }
    return seconds > MAX_DURATION_SECONDS || seconds < -MAX_DURATION_SECONDS;
  }

  private static void checkTimestamp(FieldDescriptor field, Timestamp value) throws IOException {
    long seconds = value.getSeconds();
    int nanos = value.getNanos();
    if (seconds < MIN_TIMESTAMP_SECONDS
        || seconds > MAX_TIMESTAMP_SECONDS
        || nanos < 0
        || nanos > MAX_NANOS) {
      throw new IOException(
          "%s is not a valid timestamp of the years 1 to 9999: %d s and %d ns."
              .formatted(field.getName(), seconds, nanos));
    }
  }

  private static Message clampTime(Message time, long maxDurationSeconds) {
    if (time instanceof Duration value) {
      long seconds = Math.clamp(value.getSeconds(), -maxDurationSeconds, maxDurationSeconds);
      int nanos = seconds == value.getSeconds() ? clampNanos(value) : 0;
      return value.toBuilder().setSeconds(seconds).setNanos(nanos).build();
    }
    if (time instanceof Timestamp value) {
      return value.toBuilder()
          .setSeconds(Math.clamp(value.getSeconds(), MIN_TIMESTAMP_SECONDS, MAX_TIMESTAMP_SECONDS))
          .setNanos(Math.clamp(value.getNanos(), 0, MAX_NANOS))
          .build();
    }
    return time;
  }

  /** The nanoseconds have the sign of the seconds. */
  private static int clampNanos(Duration value) {
    long seconds = value.getSeconds();
    return Math.clamp(value.getNanos(), seconds > 0 ? 0 : -MAX_NANOS, seconds < 0 ? 0 : MAX_NANOS);
  }

  private static Message mapTimes(Message message, UnaryOperator<Message> mapper) {
    if (isTime(message.getDescriptorForType())) {
      return mapper.apply(message);
    }
    if (!hasTimes(message.getDescriptorForType())) {
      return message;
    }
    Message.Builder result = message.toBuilder();
    for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
      if (hasTimes(entry.getKey())) {
        result.setField(
            entry.getKey(),
            entry.getValue() instanceof List<?> items
                ? items.stream().map(item -> mapTimes((Message) item, mapper)).toList()
                : mapTimes((Message) entry.getValue(), mapper));
      }
    }
    return result.build();
  }

  private static boolean hasTimes(FieldDescriptor field) {
    return field.getType() == FieldDescriptor.Type.MESSAGE && hasTimes(field.getMessageType());
  }

  private static boolean hasTimes(Descriptor type) {
    Boolean hasTimes = HAS_TIMES_BY_TYPE.get(type);
    return hasTimes != null
        ? hasTimes
        : HAS_TIMES_BY_TYPE.computeIfAbsent(type, _ -> canReachTime(type, new HashSet<>()));
  }

  private static boolean canReachTime(Descriptor type, Set<Descriptor> visitedTypes) {
    return isTime(type)
        || (visitedTypes.add(type)
            && type.getFields().stream()
                .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
                .anyMatch(field -> canReachTime(field.getMessageType(), visitedTypes)));
  }

  private static boolean isTime(Descriptor type) {
    return type.equals(Duration.getDescriptor()) || type.equals(Timestamp.getDescriptor());
  }

  /** The fields of one type that can reach a time. A search in its descriptor is far slower. */
  private static final class TimeFields {
    private final @Nullable TimeField[] fieldsByNumber;

    TimeFields(Descriptor type) {
      List<FieldDescriptor> fields =
          type.getFields().stream().filter(TimeRanges::hasTimes).toList();
      int maxNumber = fields.stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
      fieldsByNumber = new TimeField[maxNumber + 1];
      fields.forEach(field -> fieldsByNumber[field.getNumber()] = new TimeField(field));
    }

    @Nullable TimeField findField(int tag) {
      int number = WireFormat.getTagFieldNumber(tag);
      return number < fieldsByNumber.length
              && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
          ? fieldsByNumber[number]
          : null;
    }
  }

  private static final class TimeField {
    final FieldDescriptor descriptor;
    final boolean isDuration;
    final boolean isTimestamp;

    /** Set at the first use, because types can be recursive. */
    private volatile @Nullable TimeFields nestedFields;

    TimeField(FieldDescriptor descriptor) {
      this.descriptor = descriptor;
      isDuration = descriptor.getMessageType().equals(Duration.getDescriptor());
      isTimestamp = descriptor.getMessageType().equals(Timestamp.getDescriptor());
    }

    TimeFields getNestedFields() {
      TimeFields fields = nestedFields;
      if (fields == null) {
        fields = getTimeFields(descriptor.getMessageType());
        nestedFields = fields;
      }
      return fields;
    }
  }
}
