package dev.anabranch.server.api.visibility;

import static dev.anabranch.server.api.visibility.QueryParser.createQueryError;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.DurationTexts;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.server.namespace.attribute.AttributeValues;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
          default -> isStatus() ? encodeStatus(literal) : Terms.encodeString(literal);
        };
    if (term == null) {
      throw createValueError(literal);
    }
    return term;
  }

  /** Returns whether a comparison tests the elements or words of the attribute's value. */
  boolean isCollection() {
    return type == IndexedValueType.INDEXED_VALUE_TYPE_TEXT
        || type == IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD_LIST;
  }

  /** As {@link #encodeTerm}, for a bound of {@link #matchRange}. Statuses sort by their numbers. */
  ByteString encodeOrderedTerm(String literal) {
    if (isCollection()) {
      throw createQueryError("the attribute " + name + " supports no range comparison");
    }
    return isStatus() ? Terms.encodeLong(parseStatusNumber(literal)) : encodeTerm(literal);
  }

  /** Matches the values whose ordered terms are from {@code start} to before {@code end}. */
  Filter matchRange(ByteString start, ByteString end) {
    if (!isStatus()) {
      return Filters.matchRange(name, start, end);
    }
    // The index has the names of the statuses.
    List<Filter> alternatives = new ArrayList<>();
    for (WorkflowExecutionStatus status : Filters.STATUSES) {
      ByteString term = Terms.encodeLong(status.getNumber());
      if (Terms.ORDER.compare(start, term) <= 0 && Terms.ORDER.compare(term, end) < 0) {
        alternatives.add(Filters.matchStatus(status));
      }
    }
    return Filters.matchAnyOf(alternatives);
  }

  private ApiException createValueError(String literal) {
    return createQueryError(
        "'%s' is not a valid value of the %s attribute %s"
            .formatted(literal, SearchAttributeTypes.formatType(type), name));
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

  private boolean isStatus() {
    return RunField.findByName(name) == RunField.EXECUTION_STATUS;
  }

  /** The term of a number that no status has matches no run. */
  private ByteString encodeStatus(String literal) {
    WorkflowExecutionStatus status = WorkflowExecutionStatus.forNumber(parseStatusNumber(literal));
    return Terms.encodeString(status == null ? literal : RunField.formatStatus(status));
  }

  /** Parses a status that is given by its name or its number. */
  private int parseStatusNumber(String literal) {
    Integer number = Ints.tryParse(literal);
    return number != null
        ? number
        : Filters.STATUSES.stream()
            .filter(status -> literal.equals(RunField.formatStatus(status)))
            .findFirst()
            .orElseThrow(() -> createValueError(literal))
            .getNumber();
  }
}
