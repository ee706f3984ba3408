package dev.anabranch.server.api.frontend;

import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.visibility.ExpensiveQuery;
import io.grpc.MethodDescriptor;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Bounds the calls that read from every partition or node. A few run at once, a bounded number wait
 * until their deadlines, and the rest are refused. A query that proves to be expensive starts again
 * under a separate bound, so that cheap ones do not wait for it. Thread-safe.
 */
final class ScanLimiter {
  static final int MAX_RUNNING_CALL_COUNT = 8;
  static final int MAX_WAITING_CALL_COUNT = 512;
  private static final long BYTES_PER_CALL = 8 << 20;

  /** Lists of namespaces, nodes and similar metadata read no partition. */
  private static final Pattern SCAN_METHOD_NAME =
      Pattern.compile(
          "(List|Scan|Count)(?!Namespaces|Nodes|Clusters|SearchAttributes|TaskQueue).*"
              + "|DescribeBranches|ReadBranch|RetrySteps");

  private final Map<String, MemoryBudget> budgetsByGroup = new ConcurrentHashMap<>();

  /** Returns {@code handler} itself unless {@code method} is a list, a count or a report. */
  <Q, R> ApiHandler<Q, R> limitCalls(MethodDescriptor<?, ?> method, ApiHandler<Q, R> handler) {
    String methodName = String.valueOf(method.getBareMethodName());
    if (!SCAN_METHOD_NAME.matcher(methodName).matches()) {
      return handler;
    }
    // A count can scan for seconds, and must delay neither lists nor an operator's reports.
    String kind = methodName.startsWith("Count") ? "/Count" : "/List";
    // Neither must an object store that does not answer.
    String group = method.getServiceName() + (methodName.contains("Archived") ? "/Archive" : kind);
    return (request, context) -> {
      Supplier<CompletableFuture<R>> attempt = () -> handler.handleCall(request, context);
      if (context.isServerCall()) {
        // A client's list of schedules holds its reservation while the server lists their runs.
        return runInGroup(group + "/Server", context, attempt);
      }
      context.setMustBeCheap(true);
      return runInGroup(group, context, attempt)
          .exceptionallyCompose(
              failure -> {
                if (!ApiException.fromFailure(failure).hasDetail(ExpensiveQuery.class)) {
                  return CompletableFuture.failedFuture(failure);
                }
                context.setMustBeCheap(false);
                return runInGroup(group + "/Expensive", context, attempt);
              });
    };
  }

  private <R> CompletableFuture<R> runInGroup(
      String group, CallContext context, Supplier<CompletableFuture<R>> attempt) {
    MemoryBudget budget =
        budgetsByGroup.computeIfAbsent(
            group, _ -> new MemoryBudget(MAX_RUNNING_CALL_COUNT * BYTES_PER_CALL));
    Errors.requireBelowLimit(
        "lists or counts that wait on this node", budget.getWaitingCount(), MAX_WAITING_CALL_COUNT);
    return context.runWithReservation(budget.reserveBytes(BYTES_PER_CALL), attempt);
  }
}
