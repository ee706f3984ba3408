package dev.anabranch.server.visibility;

import static dev.anabranch.server.visibility.QueryParser.createQueryError;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.DurationTexts;
import dev.anabranch.server.attribute.AttributeValues;
import dev.anabranch.server.attribute.RunField;
import dev.anabranch.server.attribute.SearchAttributeTypes;
import dev.anabranch.server.attribute.Terms;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An attribute that a query names. It converts the query's literals to terms. */
record QueryAttribute(String name, IndexedValueType type) {
  private static final Pattern CLOCK_DURATION = Pattern.compile("(\\d+):(\\d\\d):(\\d\\d)");

  /** Returns the term of {@code literal}, or throws {@code INVALID_ARGUMENT}. */
  ByteString encodeTerm(String literal) {
    ByteString term =
        switch (type) {
          case INDEXED_VALUE_TYPE_INT, INDEXED_VALUE_TYPE_DOUBLE -> encodeNumber(literal);
          case INDEXED_VALUE_TYPE_BOOL -> encodeBoolean(literal);
          case INDEXED_VALUE_TYPE_DATETIME -> encodeTime(literal);
          default ->
              RunField.findByName(name) == RunField.EXECUTION_STATUS
                  ? encodeStatus(literal)
                  : Terms.encodeString(literal);
        };
    if (term == null) {
      throw createQueryError(
          "'%s' is not a valid value of the %s attribute %s"
              .formatted(literal, SearchAttributeTypes.formatType(type), name));
    }
    return term;
  }

  /** As {@link #encodeTerm}, for the bound of a range. */
  ByteString encodeOrderedTerm(String literal) {
    if (type == IndexedValueType.INDEXED_VALUE_TYPE_TEXT
        || type == IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD_LIST) {
      throw createQueryError("the attribute " + name + " supports no range comparison");
    }
    return encodeTerm(literal);
  }

  private @Nullable ByteString encodeNumber(String literal) {
    Long integer = Longs.tryParse(literal);
    if (integer != null) {
      return Terms.encodeLong(integer);
    }
    if (RunField.findByName(name) == RunField.EXECUTION_DURATION) {
      return encodeDuration(literal);
    }
    Double number = Doubles.tryParse(literal);
    return number == null ? null : Terms.encodeDouble(number);
  }

  /** Encodes the nanoseconds of {@code 1h30m} or {@code 01:30:00}. */
  private static @Nullable ByteString encodeDuration(String literal) {
    Long nanos =
        DurationTexts.parseNanos(CLOCK_DURATION.matcher(literal).replaceFirst("$1h$2m$3s"));
    return nanos == null ? null : Terms.encodeLong(nanos);
  }

  private static @Nullable ByteString encodeBoolean(String literal) {
    boolean isTrue = literal.equalsIgnoreCase("true");
    return isTrue || literal.equalsIgnoreCase("false") ? Terms.encodeBoolean(isTrue) : null;
  }

  /** Encodes an RFC 3339 time, or nanoseconds since the epoch. */
  private static @Nullable ByteString encodeTime(String literal) {
    Long nanos = Longs.tryParse(literal);
    Instant time =
        nanos != null ? Instant.EPOCH.plusNanos(nanos) : AttributeValues.parseTime(literal);
    return time == null ? null : Terms.encodeTime(time);
  }

  /** Encodes a status that is given by its name or its number. */
  private static @Nullable ByteString encodeStatus(String literal) {
    for (WorkflowExecutionStatus status : WorkflowExecutionStatus.values()) {
      if (status != WorkflowExecutionStatus.UNRECOGNIZED
          && (literal.equals(RunField.formatStatus(status))
              || literal.equals(Integer.toString(status.getNumber())))) {
        return Terms.encodeString(RunField.formatStatus(status));
      }
    }
    return null;
  }
}
