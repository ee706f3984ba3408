package dev.anabranch.server.namespace.attribute;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.CaseFormat;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values of a run's attributes. The terms of a search attribute follow from its JSON
 * alone, not from its registered type, so every site indexes a run in the same way at any time.
 */
public final class AttributeValues {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern TIME_PREFIX = Pattern.compile("\\d{4}-\\d\\d-\\d\\dT");

  private AttributeValues() {}

  /** Returns one term per value of {@code attribute}; none if the run does not have it. */
  public static List<ByteString> listTerms(WorkflowExecutionInfo info, String attribute) {
    RunField field = RunField.findByName(attribute);
    if (field != null) {
      ByteString term = field.findTerm(info);
      return term == null ? List.of() : List.of(term);
    }
    List<ByteString> terms = new ArrayList<>();
    for (JsonNode value : listElements(info, attribute)) {
      if (value.isBoolean()) {
        terms.add(Terms.encodeBoolean(value.booleanValue()));
      } else if (value.isIntegralNumber() && value.canConvertToLong()) {
        terms.add(Terms.encodeLong(value.longValue()));
      } else if (value.isNumber()) {
        terms.add(Terms.encodeDouble(value.doubleValue()));
      } else if (value.isTextual()) {
        terms.add(Terms.encodeString(value.textValue()));
        Instant time = parseTime(value.textValue());
        if (time != null) {
          terms.add(Terms.encodeTime(time));
        }
      }
    }
    return terms;
  }

  /** Parses no JSON. If it returns true, {@link #listTerms} is equal for both runs. */
  public static boolean haveEqualValue(
      WorkflowExecutionInfo first, WorkflowExecutionInfo second, String attribute) {
    RunField field = RunField.findByName(attribute);
    return field != null
        ? Objects.equals(field.findTerm(first), field.findTerm(second))
        : Objects.equals(
            first.getSearchAttributes().getIndexedFieldsMap().get(attribute),
            second.getSearchAttributes().getIndexedFieldsMap().get(attribute));
  }

  /** Returns the values of a search attribute; none if the run does not have it. */
  public static List<JsonNode> listElements(WorkflowExecutionInfo info, String attribute) {
    Payload payload = info.getSearchAttributes().getIndexedFieldsMap().get(attribute);
    return payload == null ? List.of() : parseElements(payload);
  }

  /** Returns no element for null, and a missing node for a payload that is not JSON. */
  public static List<JsonNode> parseElements(Payload payload) {
    if (payload.getData().isEmpty()) {
      return List.of();
    }
    try {
      JsonNode root = JSON.readTree(payload.getData().newInput());
      if (root.isNull()) {
        return List.of();
      }
      return root.isArray() ? ImmutableList.copyOf(root) : List.of(root);
    } catch (IOException malformed) {
      return List.of(MissingNode.getInstance());
    }
  }

  static ByteString formatJson(Object value) {
    return ByteString.copyFromUtf8(JSON.valueToTree(value).toString());
  }

  /** Returns the time in RFC 3339 {@code text}, or null if it is not one. */
  public static @Nullable Instant parseTime(String text) {
    try {
      return TIME_PREFIX.matcher(text).lookingAt() ? OffsetDateTime.parse(text).toInstant() : null;
    } catch (DateTimeParseException malformed) {
      return null;
    }
  }

  /** Returns {@code CONTINUED_AS_NEW} as {@code ContinuedAsNew}. */
  static String formatEnumName(String name) {
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name);
  }
}
