package dev.anabranch.server.api.update;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.function.Supplier;

/** What a wait for an update has found. */
sealed interface UpdateProgress {
  /** The update's stage, and its outcome if it has one. */
  record Found(UpdateWorkflowExecutionResponse response) implements UpdateProgress {}

  /** The run lacks the update: it never had it, has withdrawn it, or has rejected it earlier. */
  record Missing() implements UpdateProgress {}

  /** The chain closed before it accepted the update. */
  record Aborted() implements UpdateProgress {}

  /** Throws the result of {@code missingErrorFactory} for a missing update. */
  default UpdateWorkflowExecutionResponse requireResponse(
      Supplier<ApiException> missingErrorFactory) {
    return switch (this) {
      case Found found -> found.response();
      case Missing _ -> throw missingErrorFactory.get();
      case Aborted _ ->
          throw Errors.createNotFound("workflow update was aborted by closing workflow");
    };
  }
}
