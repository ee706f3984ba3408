package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.TextFormats.formatDuration;
import static dev.anabranch.cli.admin.TextFormats.formatTime;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.namespace.PreviousRetention;
import io.grpc.StatusRuntimeException;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.PrintWriter;

/** Prints a namespace's retention, and what a shorter one will delete. */
final class RetentionPrinter {
  private RetentionPrinter() {}

  static String describeRetention(NamespaceSettings settings) {
    long seconds = settings.getRetention().getSeconds();
    // The unit is spelled out, because "m" can be read as months.
    String retention =
        seconds > 60 && seconds % 60 == 0 && seconds % 3600 != 0
            ? seconds / 60 + " minutes"
            : formatDuration(settings.getRetention());
    PreviousRetention previous = settings.getPreviousRetention();
    return settings.hasPreviousRetention()
        ? "%s (%s until %s)"
            .formatted(
                retention,
                formatDuration(previous.getRetention()),
                formatTime(previous.getEndTime()))
        : retention;
  }

  /** {@code namespace} must have a previous retention. */
  static void printDeletions(NamespaceRecord namespace, AdminOptions admin, PrintWriter output) {
    PreviousRetention previous = namespace.getSettings().getPreviousRetention();
    String query =
        "CloseTime <= '%s'"
            .formatted(
                formatTime(
                    Timestamps.subtract(
                        previous.getEndTime(), namespace.getSettings().getRetention())));
    output.printf(
        """

        The retention is now shorter. At %s, all sites delete the runs with %s.
        To keep them, run this before then: anabranch namespace update %s --retention %s
        """,
        formatTime(previous.getEndTime()),
        query,
        namespace.getName(),
        formatDuration(previous.getRetention()));
    output.flush();
    output.println("Runs that match now: " + countRuns(namespace, query, admin));
  }

  /** The update has succeeded, so a failed count must not fail the command. */
  private static String countRuns(NamespaceRecord namespace, String query, AdminOptions admin) {
    var request =
        CountWorkflowExecutionsRequest.newBuilder()
            .setNamespace(namespace.getName())
            .setQuery(query);
    try {
      return Long.toString(
          admin
              .openStub(
                  stub ->
                      WorkflowServiceGrpc.newBlockingStub(stub.getChannel())
                          .withDeadlineAfter(AdminOptions.CALL_TIMEOUT)
                          .countWorkflowExecutions(request.build()))
              .getCount());
    } catch (StatusRuntimeException failure) {
      return "unknown (" + failure.getMessage() + ")";
    }
  }
}
