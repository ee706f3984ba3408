package dev.anabranch.server.api.rest;

import com.google.gson.stream.JsonWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.anabranch.protocol.TimeRanges;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * Writes protobuf's JSON form as a stream. {@link JsonFormat}, which prints only the well-known
 * types here, has no hook for the payload shorthand.
 *
 * @param includesDefaults whether to print the unset fields that have no presence
 */
record JsonPrinter(JsonWriter writer, boolean usesShorthand, boolean includesDefaults) {
  private static final JsonFormat.Printer WELL_KNOWN_PRINTER =
      JsonFormat.printer()
          .usingTypeRegistry(ResponseEncoder.DETAIL_TYPES)
          .omittingInsignificantWhitespace();

  void writeMessage(Message message) throws IOException {
    if (message.getDescriptorForType().getFile().getPackage().equals("google.protobuf")) {
      writer.jsonValue(WELL_KNOWN_PRINTER.print(TimeRanges.clampStoredValues(message)));
    } else if (!usesShorthand || !tryWriteShorthand(message)) {
      writer.beginObject();
      writeFields(message);
      writer.endObject();
    }
  }

  void writeFields(Message message) throws IOException {
    for (Map.Entry<FieldDescriptor, Object> entry : message.getAllFields().entrySet()) {
      writeField(entry.getKey(), entry.getValue());
    }
    if (includesDefaults) {
      for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
        if (field.isRepeated()
            ? message.getRepeatedFieldCount(field) == 0
            : !field.hasPresence() && !message.hasField(field)) {
          writeField(field, message.getField(field));
        }
      }
    }
  }

  /** Payloads become a list only if each has a shorthand. */
  private boolean tryWriteShorthand(Message message) throws IOException {
    if (message instanceof Payload payload && PayloadShorthand.hasShorthand(payload)) {
      writeShorthand(payload);
      return true;
    }
    if (message instanceof Payloads payloads
        && payloads.getPayloadsList().stream().allMatch(PayloadShorthand::hasShorthand)) {
      writer.beginArray();
      for (Payload payload : payloads.getPayloadsList()) {
        writeShorthand(payload);
      }
      writer.endArray();
      return true;
    }
    return false;
  }

  private void writeShorthand(Payload payload) throws IOException {
    if (PayloadShorthand.isNull(payload)) {
      // Temporal prints the full form in place of null, also in a list of shorthands.
      writer.beginObject();
      writeFields(payload);
      writer.endObject();
    } else {
      writer.jsonValue(PayloadShorthand.formatShorthand(payload));
    }
  }

  private void writeField(FieldDescriptor field, Object value) throws IOException {
    writer.name(field.getJsonName());
    if (field.isMapField()) {
      FieldDescriptor keyField = field.getMessageType().findFieldByName("key");
      FieldDescriptor valueField = field.getMessageType().findFieldByName("value");
      writer.beginObject();
      for (Object entry : (List<?>) value) {
        writer.name(((Message) entry).getField(keyField).toString());
        writeValue(valueField, ((Message) entry).getField(valueField));
      }
      writer.endObject();
    } else if (field.isRepeated()) {
      writer.beginArray();
      for (Object item : (List<?>) value) {
        writeValue(field, item);
      }
      writer.endArray();
    } else {
      writeValue(field, value);
    }
  }

  private void writeValue(FieldDescriptor field, Object value) throws IOException {
    switch (field.getType()) {
      case MESSAGE, GROUP -> writeMessage((Message) value);
      case BOOL, INT32, SINT32, SFIXED32 -> writer.jsonValue(value.toString());
      case STRING, INT64, SINT64, SFIXED64 -> writer.value(value.toString());
      case UINT32, FIXED32 -> writer.value(Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 -> writer.value(Long.toUnsignedString((Long) value));
      case BYTES ->
          writer.value(Base64.getEncoder().encodeToString(((ByteString) value).toByteArray()));
      case FLOAT, DOUBLE ->
          writer.jsonValue(
              Double.isFinite(((Number) value).doubleValue())
                  ? value.toString()
                  : "\"" + value + "\"");
      case ENUM -> {
        var constant = (EnumValueDescriptor) value;
        if (constant.getIndex() < 0) {
          writer.value(constant.getNumber());
        } else {
          writer.value(constant.getName());
        }
      }
    }
  }
}
