package dev.anabranch.server.api.frontend;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.anabranch.engine.state.Runs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Refuses a request that names a run by anything but a UUID. */
final class RunIdValidator {
  /** The fields that hold the ID of the run that a request targets, or a message with that ID. */
  private static final Set<String> FIELD_NAMES =
      Set.of("run_id", "execution", "workflow_execution", "update_ref");

  private static final Map<Descriptor, List<FieldDescriptor>> FIELDS_BY_TYPE =
      new ConcurrentHashMap<>();

  private RunIdValidator() {}

  /** Throws {@code INVALID_ARGUMENT}. */
  static void checkRequest(Message request) {
    for (FieldDescriptor field :
        FIELDS_BY_TYPE.computeIfAbsent(
            request.getDescriptorForType(), RunIdValidator::listFields)) {
      Object value = request.getField(field);
      if (value instanceof String runId) {
        Runs.checkRunId(runId);
      } else if (value instanceof Message reference) {
        checkRequest(reference);
      }
    }
  }

  private static List<FieldDescriptor> listFields(Descriptor type) {
    return type.getFields().stream()
        .filter(field -> FIELD_NAMES.contains(field.getName()))
        .toList();
  }
}
