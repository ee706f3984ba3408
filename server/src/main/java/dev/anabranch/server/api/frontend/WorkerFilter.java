package dev.anabranch.server.api.frontend;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import dev.anabranch.engine.state.Errors;
import io.temporal.api.worker.v1.WorkerHeartbeat;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a worker query: comparisons with {@code =} or {@code !=}, joined by {@code AND}. */
final class WorkerFilter {
  private static final int MAX_QUERY_LENGTH = 4_000;
  private static final Pattern COMPARISON =
      Pattern.compile(
          "\\s*`?(\\w+)`?\\s*(!?=)\\s*(?:\"([^\"]*)\"|'([^']*)')\\s*(?:AND\\s(?=\\s*\\S)|$)",
          Pattern.CASE_INSENSITIVE);

  private static final ImmutableMap<String, Function<WorkerHeartbeat, String>> FIELDS =
      ImmutableMap.of(
          "WorkerInstanceKey", WorkerHeartbeat::getWorkerInstanceKey,
          "WorkerIdentity", WorkerHeartbeat::getWorkerIdentity,
          "HostName", heartbeat -> heartbeat.getHostInfo().getHostName(),
          "TaskQueue", WorkerHeartbeat::getTaskQueue,
          "DeploymentName", heartbeat -> heartbeat.getDeploymentVersion().getDeploymentName(),
          "BuildId", heartbeat -> heartbeat.getDeploymentVersion().getBuildId(),
          "SdkName", WorkerHeartbeat::getSdkName,
          "SdkVersion", WorkerHeartbeat::getSdkVersion,
          "Status", WorkerFilter::formatStatus);

  private WorkerFilter() {}

  /** Throws {@code INVALID_ARGUMENT} for any other syntax. An empty query matches every worker. */
  static Predicate<WorkerHeartbeat> parseQuery(String query) {
    if (query.length() > MAX_QUERY_LENGTH) {
      throw Errors.createInvalidArgument(
          "The worker query has %d characters; the limit is %d.", query.length(), MAX_QUERY_LENGTH);
    }
    String text = query.strip();
    Predicate<WorkerHeartbeat> filter = heartbeat -> true;
    Matcher comparison = COMPARISON.matcher(text);
    for (int position = 0; position < text.length(); position = comparison.end()) {
      if (!comparison.region(position, text.length()).lookingAt()
          || !FIELDS.containsKey(comparison.group(1))) {
        throw Errors.createInvalidArgument(
            "Invalid worker query at character %d: expected Field = 'value' [AND ...] with a field of %s.",
            position + 1, FIELDS.keySet());
      }
      filter = filter.and(createCondition(comparison));
    }
    return filter;
  }

  private static Predicate<WorkerHeartbeat> createCondition(Matcher comparison) {
    Function<WorkerHeartbeat, String> field = requireNonNull(FIELDS.get(comparison.group(1)));
    boolean expectsEqual = comparison.group(2).equals("=");
    String value = Objects.requireNonNullElse(comparison.group(3), comparison.group(4));
    return heartbeat -> field.apply(heartbeat).equals(value) == expectsEqual;
  }

  private static String formatStatus(WorkerHeartbeat heartbeat) {
    return switch (heartbeat.getStatus()) {
      case WORKER_STATUS_RUNNING -> "Running";
      case WORKER_STATUS_SHUTTING_DOWN -> "ShuttingDown";
      case WORKER_STATUS_SHUTDOWN -> "Shutdown";
      case WORKER_STATUS_UNSPECIFIED, UNRECOGNIZED -> "Unspecified";
    };
  }
}
