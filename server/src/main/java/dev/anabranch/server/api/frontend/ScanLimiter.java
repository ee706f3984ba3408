package dev.anabranch.server.api.frontend;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.visibility.ExpensiveQuery;
import dev.anabranch.server.namespace.NamespaceShares;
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

  private record Group(MemoryBudget budget, NamespaceShares callCounts) {
    Group() {
      this(
          new MemoryBudget(MAX_RUNNING_CALL_COUNT * BYTES_PER_CALL),
          new NamespaceShares(
              "lists or counts of this namespace in progress on this node",
              NamespaceShares.toCapacity(MAX_RUNNING_CALL_COUNT + MAX_WAITING_CALL_COUNT)));
    }
  }

  private final Map<String, Group> groupsByName = new ConcurrentHashMap<>();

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
      String namespace = getNamespace(request);
      if (context.isServerCall()) {
        // A client's list of schedules holds its reservation while the server lists their runs.
        return runInGroup(group + "/Server", namespace, context, attempt);
      }
      context.setMustBeCheap(true);
      return runInGroup(group, namespace, context, attempt)
          .exceptionallyCompose(
              failure -> {
                if (!ApiException.fromFailure(failure).hasDetail(ExpensiveQuery.class)) {
                  return CompletableFuture.failedFuture(failure);
                }
                context.setMustBeCheap(false);
                return runInGroup(group + "/Expensive", namespace, context, attempt);
              });
    };
  }

  private <R> CompletableFuture<R> runInGroup(
      String groupName,
      String namespace,
      CallContext context,
      Supplier<CompletableFuture<R>> attempt) {
    Group group = groupsByName.computeIfAbsent(groupName, _ -> new Group());
    Runnable release = group.callCounts().reserveAmount(namespace, 1);
    CompletableFuture<R> response =
        context.runWithReservation(group.budget().reserveBytes(BYTES_PER_CALL), attempt);
    Futures.handleOutcome(response, (_, _) -> release.run());
    return response;
  }

  /** Reports on all namespaces, and a job's own scans, which have no request, share one name. */
  private static <Q> String getNamespace(Q request) {
    if (!(request instanceof Message message)) {
      return "";
    }
    FieldDescriptor field = message.getDescriptorForType().findFieldByName("namespace");
    return field == null ? "" : message.getField(field).toString();
  }
}
