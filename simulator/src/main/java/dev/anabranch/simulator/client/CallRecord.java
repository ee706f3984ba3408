package dev.anabranch.simulator.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.environment.Scheduler;
import io.temporal.api.common.v1.WorkflowExecution;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a call, as its client saw it. Exactly one of {@code response} and {@code error} is
 * present.
 */
public record CallRecord(
    String site,
    Message request,
    @Nullable Message response,
    @Nullable ApiException error,
    long startNanos,
    long endNanos) {
  /** Returns one line with the request's type, the request's identifiers and the outcome. */
  public String formatCall() {
    String outcome =
        error != null
            ? error.getCode() + " " + error.getMessage()
            : "OK " + formatIdentifiers(requireNonNull(response));
    return "%s %s %s since %s: %s"
        .formatted(
            site,
            request.getDescriptorForType().getName(),
            formatIdentifiers(request),
            Scheduler.formatTime(startNanos),
            outcome);
  }

  private static List<String> formatIdentifiers(Message message) {
    List<String> identifiers = new ArrayList<>();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof WorkflowExecution execution) {
                identifiers.add(execution.getWorkflowId());
              } else if (field.getName().endsWith("_id") || field.getName().equals("identity")) {
                identifiers.add(field.getName() + "=" + value);
              }
            });
    return identifiers;
  }
}
