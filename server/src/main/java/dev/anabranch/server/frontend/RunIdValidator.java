package dev.anabranch.server.frontend;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.anabranch.engine.state.Runs;
import java.util.Set;

/** Refuses a request that names a run by anything but a UUID. */
final class RunIdValidator {
  /** The fields that hold the ID of the run that a request targets, or a message with that ID. */
  private static final Set<String> FIELD_NAMES =
      Set.of("run_id", "execution", "workflow_execution", "update_ref");

  private RunIdValidator() {}

  /** Throws {@code INVALID_ARGUMENT}. */
  static void checkRequest(Message request) {
    for (FieldDescriptor field : request.getDescriptorForType().getFields()) {
      Object value = FIELD_NAMES.contains(field.getName()) ? request.getField(field) : null;
      if (value instanceof String runId) {
        Runs.checkRunId(runId);
      } else if (value instanceof Message reference) {
        checkRequest(reference);
      }
    }
  }
}
