package dev.anabranch.cli.admin;

import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import dev.anabranch.protocol.admin.ListTaskQueuesRequest;
import dev.anabranch.protocol.admin.ListTaskQueuesResponse;
import dev.anabranch.protocol.admin.TaskQueueSummary;
import dev.anabranch.protocol.admin.UpdateTaskQueueRequest;
import dev.anabranch.protocol.namespace.TaskQueueSettings;
import dev.anabranch.server.namespace.TaskQueueLimits;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.TaskQueueConfig;
import io.temporal.api.taskqueue.v1.TaskQueueStats;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code task-queue} commands. */
@Command(
    name = "task-queue",
    description = "List task queues, and limit their rates and running activities.",
    subcommands = {TaskQueueCommand.ListCommand.class, TaskQueueCommand.LimitCommand.class})
public final class TaskQueueCommand {
  private static final String NO_LIMIT = "none";

  private TaskQueueCommand() {}

  private static String describeLimits(TaskQueueSettings settings) {
    TaskQueueConfig config = settings.getConfig();
    List<String> limits = new ArrayList<>();
    TaskQueueLimits.findRate(config.getQueueRateLimit())
        .ifPresent(rate -> limits.add((float) rate + "/s"));
    TaskQueueLimits.findRate(config.getFairnessKeysRateLimitDefault())
        .ifPresent(rate -> limits.add((float) rate + "/s per key"));
    if (config.getQueueConcurrencyLimit().hasConcurrencyLimit()) {
      limits.add(TaskQueueLimits.getQueueConcurrency(settings) + " running");
    }
    if (settings.hasDefaultKeyConcurrency()) {
      limits.add(settings.getDefaultKeyConcurrency() + " running per key");
    }
    new TreeMap<>(settings.getConcurrencyByKeyMap())
        .forEach((key, limit) -> limits.add(limit + " running of " + key));
    new TreeMap<>(config.getFairnessWeightOverridesMap())
        .forEach((key, weight) -> limits.add("weight " + weight + " for " + key));
    return limits.isEmpty() ? NO_LIMIT : String.join(", ", limits);
  }

  @Command(
      name = "list",
      description = "List the site's task queues that have workers, waiting tasks or limits.")
  static final class ListCommand implements Runnable {
    @Mixin private NamespaceOption namespace;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      admin.printResult(admin.openStub(this::readAllPages), ListCommand::printQueues);
    }

    private ListTaskQueuesResponse readAllPages(AdminServiceBlockingStub stub) {
      var request = ListTaskQueuesRequest.newBuilder().setNamespace(namespace.getName());
      var allPages = ListTaskQueuesResponse.newBuilder();
      do {
        ListTaskQueuesResponse page =
            stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT).listTaskQueues(request.build());
        allPages.addAllQueues(page.getQueuesList());
        request.setStartName(page.getNextStartName());
      } while (!request.getStartName().isEmpty());
      return allPages.build();
    }

    private static void printQueues(ListTaskQueuesResponse response, PrintWriter output) {
      TextTable table =
          new TextTable(
              "NAME", "TYPE", "WORKERS", "BACKLOG", "AGE", "ADDED/S", "STARTED/S", "LIMITS");
      for (TaskQueueSummary queue : response.getQueuesList()) {
        TaskQueueStats stats = queue.getStats();
        table.addRow(
            queue.getName(),
            queue.getType() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY ? "activity" : "workflow",
            queue.getPollerCount(),
            stats.getApproximateBacklogCount(),
            stats.getApproximateBacklogAge().getSeconds() + "s",
            String.format(Locale.ROOT, "%.1f", stats.getTasksAddRate()),
            String.format(Locale.ROOT, "%.1f", stats.getTasksDispatchRate()),
            describeLimits(queue.getSettings()));
      }
      table.print(output);
    }
  }

  @Command(
      name = "limit",
      description = {
        "Limit the activities of a task queue at the active site.",
        "An omitted option keeps its limit, and the value none removes it."
      },
      footer = {
        "",
        "Examples:",
        "  anabranch task-queue limit bookings --key-concurrency 20",
        "  anabranch task-queue limit bookings --key slow-carrier=5 --rate none"
      })
  static final class LimitCommand implements Runnable {
    @Parameters(paramLabel = "QUEUE", description = "The task queue.")
    private String queueName;

    @Option(
        names = "--concurrency",
        paramLabel = "COUNT",
        description = "Running attempts of the whole queue.")
    private @Nullable String concurrency;

    @Option(
        names = "--key-concurrency",
        paramLabel = "COUNT",
        description = "Running attempts of each fairness key.")
    private @Nullable String keyConcurrency;

    @Option(
        names = "--key",
        paramLabel = "KEY=COUNT",
        description = "Running attempts of one fairness key. Repeatable.")
    private Map<String, String> concurrencyByKey = new LinkedHashMap<>();

    @Option(
        names = "--rate",
        paramLabel = "RATE",
        description = "Starts per second of the whole queue.")
    private @Nullable String rate;

    @Option(
        names = "--key-rate",
        paramLabel = "RATE",
        description = "Starts per second of each fairness key, times its weight.")
    private @Nullable String keyRate;

    @Option(
        names = "--weight",
        paramLabel = "KEY=WEIGHT",
        description = "Overrides the weight of one fairness key. Repeatable.")
    private Map<String, String> weightsByKey = new LinkedHashMap<>();

    @Option(names = "--reason", paramLabel = "TEXT", description = "Stored with the limits.")
    private String reason = "";

    @Mixin private NamespaceOption namespace;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      var request = UpdateTaskQueueRequest.newBuilder().setNamespace(namespace.getName());
      var update =
          request
              .getUpdateBuilder()
              .setTaskQueue(queueName)
              .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);
      if (rate != null) {
        update.setUpdateQueueRateLimit(parseRate("--rate", rate));
      }
      if (keyRate != null) {
        update.setUpdateFairnessKeyRateLimitDefault(parseRate("--key-rate", keyRate));
      }
      if (concurrency != null) {
        var limit = update.getUpdateQueueConcurrencyLimitBuilder().setReason(reason);
        parseCount("--concurrency", concurrency)
            .ifPresent(count -> limit.getConcurrencyLimitBuilder().setConcurrentTasks(count));
      }
      weightsByKey.forEach(
          (key, text) ->
              parseLimit("--weight", text, Floats::tryParse)
                  .ifPresentOrElse(
                      weight -> update.putSetFairnessWeightOverrides(key, weight),
                      () -> update.addUnsetFairnessWeightOverrides(key)));
      var keys = request.getKeyConcurrencyBuilder();
      if (keyConcurrency != null) {
        parseCount("--key-concurrency", keyConcurrency)
            .ifPresentOrElse(keys::setSetDefault, () -> keys.setUnsetDefault(true));
      }
      concurrencyByKey.forEach(
          (key, text) ->
              parseCount("--key", text)
                  .ifPresentOrElse(
                      count -> keys.putSetLimits(key, count), () -> keys.addUnsetKeys(key)));
      admin.callAndPrint(
          stub -> stub.updateTaskQueue(request.build()),
          (settings, output) -> output.println("Limits: " + describeLimits(settings)));
    }

    private UpdateTaskQueueConfigRequest.RateLimitUpdate.Builder parseRate(
        String option, String text) {
      var update = UpdateTaskQueueConfigRequest.RateLimitUpdate.newBuilder().setReason(reason);
      parseLimit(option, text, Floats::tryParse)
          .ifPresent(value -> update.getRateLimitBuilder().setRequestsPerSecond(value));
      return update;
    }

    private static Optional<Integer> parseCount(String option, String text) {
      return parseLimit(option, text, Ints::tryParse);
    }

    private static <T> Optional<T> parseLimit(
        String option, String text, Function<String, @Nullable T> parser) {
      T value = parser.apply(text);
      if (value == null && !text.equals(NO_LIMIT)) {
        throw new IllegalArgumentException(
            option + " must be a number or none, not '" + text + "'");
      }
      return Optional.ofNullable(value);
    }
  }
}
