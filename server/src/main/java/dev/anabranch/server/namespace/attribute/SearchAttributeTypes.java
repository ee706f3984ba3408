package dev.anabranch.server.namespace.attribute;

import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_BOOL;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_DATETIME;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD_LIST;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import dev.anabranch.engine.run.AnnotationCommandHandler;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.enums.v1.IndexedValueType;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The names and types of a namespace's search attributes. */
public final class SearchAttributeTypes {
  /** A run that has this attribute appears only in queries that name its value. */
  public static final String DIVISION = "TemporalNamespaceDivision";

  /** The ID of the schedule that started a workflow. */
  public static final String SCHEDULED_BY_ID = "TemporalScheduledById";

  /** Set on the run that stores a schedule. A query can name it without registration. */
  public static final String SCHEDULE_ID = "ScheduleId";

  public static final String ACTIVITY_ID = "ActivityId";
  public static final String ACTIVITY_TYPE = "ActivityType";

  /** The keywords by which schedules and standalone activities are listed. */
  public static final ImmutableSet<String> HIDDEN_RUN_KEYWORDS =
      ImmutableSet.of(SCHEDULE_ID, ACTIVITY_ID, ACTIVITY_TYPE);

  private static final String SERVER_DIVISION_PREFIX = "Temporal";

  /** The index key of each value contains the run's division and the attribute's name. */
  private static final int MAX_KEY_PART_BYTES = 255;

  /** The attributes that SDKs and the server set without registration. */
  private static final ImmutableMap<String, IndexedValueType> PREDEFINED_TYPES =
      ImmutableMap.<String, IndexedValueType>builder()
          .put(DIVISION, INDEXED_VALUE_TYPE_KEYWORD)
          .put("BatcherNamespace", INDEXED_VALUE_TYPE_KEYWORD)
          .put("BatcherUser", INDEXED_VALUE_TYPE_KEYWORD)
          .put("BinaryChecksums", INDEXED_VALUE_TYPE_KEYWORD_LIST)
          .put("BuildIds", INDEXED_VALUE_TYPE_KEYWORD_LIST)
          .put("TemporalChangeVersion", INDEXED_VALUE_TYPE_KEYWORD_LIST)
          .put("TemporalPauseInfo", INDEXED_VALUE_TYPE_KEYWORD_LIST)
          .put("TemporalReportedProblems", INDEXED_VALUE_TYPE_KEYWORD_LIST)
          .put("TemporalSchedulePaused", INDEXED_VALUE_TYPE_BOOL)
          .put(SCHEDULED_BY_ID, INDEXED_VALUE_TYPE_KEYWORD)
          .put("TemporalScheduledStartTime", INDEXED_VALUE_TYPE_DATETIME)
          .put("TemporalUsedWorkerDeploymentVersions", INDEXED_VALUE_TYPE_KEYWORD_LIST)
          .put("TemporalWorkerDeployment", INDEXED_VALUE_TYPE_KEYWORD)
          .put("TemporalWorkerDeploymentVersion", INDEXED_VALUE_TYPE_KEYWORD)
          .put("TemporalWorkflowVersioningBehavior", INDEXED_VALUE_TYPE_KEYWORD)
          .buildOrThrow();

  private SearchAttributeTypes() {}

  /** Returns the attributes that every namespace has, sorted by name. */
  public static Map<String, IndexedValueType> listSystemTypes() {
    Map<String, IndexedValueType> types = new TreeMap<>(PREDEFINED_TYPES);
    for (RunField field : RunField.values()) {
      types.put(field.getAttributeName(), field.getType());
    }
    return types;
  }

  /**
   * Returns {@code attributes} with the registered type in each payload that has none, which SDKs
   * need to decode typed search attributes.
   *
   * @throws ApiException {@code INVALID_ARGUMENT} for an unregistered name or a mistyped value
   */
  public static SearchAttributes validateAttributes(
      NamespaceRecord namespace, SearchAttributes attributes) {
    AnnotationCommandHandler.checkSize(attributes);
    SearchAttributes.Builder validated = SearchAttributes.newBuilder();
    attributes
        .getIndexedFieldsMap()
        .forEach(
            (name, payload) ->
                validated.putIndexedFields(name, validateAttribute(namespace, name, payload)));
    return validated.build();
  }

  /** Returns a payload that holds {@code value} as JSON. */
  public static Payload createPayload(IndexedValueType type, Object value) {
    return addTypeMetadata(
        Payload.newBuilder()
            .putMetadata("encoding", ByteString.copyFromUtf8("json/plain"))
            .setData(AttributeValues.formatJson(value))
            .build(),
        type);
  }

  public static @Nullable IndexedValueType findType(NamespaceRecord namespace, String name) {
    RunField field = RunField.findByName(name);
    if (field != null) {
      return field.getType();
    }
    return PREDEFINED_TYPES.getOrDefault(
        name, namespace.getSettings().getCustomSearchAttributesMap().get(name));
  }

  /** Returns the name that Temporal's tools show, such as {@code KeywordList}. */
  public static String formatType(IndexedValueType type) {
    return AttributeValues.formatEnumName(type.name().replace("INDEXED_VALUE_TYPE_", ""));
  }

  private static Payload validateAttribute(
      NamespaceRecord namespace, String name, Payload payload) {
    if (RunField.findByName(name) != null) {
      throw Errors.createInvalidArgument("%s attribute can't be set in SearchAttributes", name);
    }
    checkName(name);
    IndexedValueType type = findType(namespace, name);
    if (type == null) {
      throw Errors.createInvalidArgument(
          "Namespace %s has no mapping defined for search attribute %s", namespace.getName(), name);
    }
    if (!AttributeValues.parseElements(payload).stream().allMatch(value -> hasType(value, type))) {
      throw Errors.createInvalidArgument(
          "invalid value for search attribute %s of type %s", name, formatType(type));
    }
    if (name.equals(DIVISION)) {
      AttributeValues.parseElements(payload).forEach(value -> checkDivision(value.asText()));
    }
    return payload.containsMetadata("type") ? payload : addTypeMetadata(payload, type);
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code name} is too long for a search attribute. */
  public static void checkName(String name) {
    checkKeyPart("The name of a search attribute", name);
  }

  private static void checkKeyPart(String description, String text) {
    int byteCount = text.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount > MAX_KEY_PART_BYTES) {
      throw Errors.createInvalidArgument(
          "%s exceeds size limit: %d bytes, limit %d.", description, byteCount, MAX_KEY_PART_BYTES);
    }
  }

  private static void checkDivision(String division) {
    checkKeyPart(DIVISION, division);
    if (division.startsWith(SERVER_DIVISION_PREFIX)) {
      throw Errors.createInvalidArgument(
          "%s '%s' is reserved: only the server sets values that start with '%s'.",
          DIVISION, division, SERVER_DIVISION_PREFIX);
    }
  }

  private static boolean hasType(JsonNode value, IndexedValueType type) {
    return switch (type) {
      case INDEXED_VALUE_TYPE_INT -> value.canConvertToExactIntegral() && value.canConvertToLong();
      case INDEXED_VALUE_TYPE_DOUBLE -> value.isNumber();
      case INDEXED_VALUE_TYPE_BOOL -> value.isBoolean();
      case INDEXED_VALUE_TYPE_DATETIME -> AttributeValues.parseTime(value.asText()) != null;
      default -> value.isTextual();
    };
  }

  private static Payload addTypeMetadata(Payload payload, IndexedValueType type) {
    return payload.toBuilder()
        .putMetadata("type", ByteString.copyFromUtf8(formatType(type)))
        .build();
  }
}
