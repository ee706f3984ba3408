package dev.anabranch.server.api.job;

import com.google.protobuf.Message;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.visibility.ExpensiveQuery;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.api.frontend.ServerCallOptions;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes a job's calls through the local site's client API. A write is answered once it is
 * confirmed. Thread-safe.
 */
public final class ServerCalls {
  /** The identity in the events that jobs cause. */
  public static final String IDENTITY = "anabranch-job";

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final CallHeaders HEADERS = new CallHeaders(IDENTITY, false, "", true);

  private final ApiDispatcher api;
  private final NodeClock clock;
  private final NamespaceDirectory directory;
  private final ServerCallOptions options;

  public ServerCalls(ApiDispatcher api, NodeClock clock, NamespaceDirectory directory) {
    this(api, clock, directory, ServerCallOptions.NONE);
  }

  private ServerCalls(
      ApiDispatcher api, NodeClock clock, NamespaceDirectory directory, ServerCallOptions options) {
    this.api = api;
    this.clock = clock;
    this.directory = directory;
    this.options = options;
  }

  public ServerCalls withOptions(ServerCallOptions newOptions) {
    return new ServerCalls(api, clock, directory, newOptions);
  }

  /** Returns the failure of a call if a retry would fail in the same way, and throws it if not. */
  public static ApiException requirePermanentFailure(Throwable failure) {
    ApiException error = Futures.requireApiException(failure);
    if (!isPermanentFailure(error)) {
      throw error;
    }
    return error;
  }

  /** Returns whether a retry of the call would fail with {@code error} again. */
  public static boolean isPermanentFailure(ApiException error) {
    return switch (error.getCode()) {
      case NOT_FOUND, ALREADY_EXISTS, INVALID_ARGUMENT, UNIMPLEMENTED -> true;
      case FAILED_PRECONDITION ->
          !error.hasDetail(NamespaceNotActiveFailure.class)
              && !error.hasDetail(ExpensiveQuery.class);
      default -> false;
    };
  }

  /** Returns the name that addresses {@code namespaceId}. Throws if the namespace is deleted. */
  public String getNamespaceName(String namespaceId) {
    return getNamespace(namespaceId).getName();
  }

  /** Throws if the namespace is deleted. */
  public NamespaceRecord getNamespace(String namespaceId) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    if (namespace == null || namespace.getDeleted()) {
      throw NamespaceDirectory.createNotFoundError(namespaceId);
    }
    return namespace;
  }

  /** An {@code execution} without a run ID names the current run. */
  public CompletableFuture<DescribeWorkflowExecutionResponse> describeRun(
      String namespace, WorkflowExecution execution) {
    return callMethod(
        WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(namespace)
            .setExecution(execution)
            .build());
  }

  /** The future completes on any thread. */
  public <Q extends Message, R extends Message> CompletableFuture<R> callMethod(
      MethodDescriptor<Q, R> method, Q request) {
    return callMethod(method, request, CALL_TIMEOUT);
  }

  public <Q extends Message, R extends Message> CompletableFuture<R> callMethod(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return api.callAsServer(method, request, createContext(timeout));
  }

  /** Runs {@code list} within the limits on lists. */
  public <R> CompletableFuture<R> runList(Function<CallContext, CompletableFuture<R>> list) {
    return api.runAsServer(
        WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), list, createContext());
  }

  /** Returns the context of one call of a job. */
  public CallContext createContext() {
    return createContext(CALL_TIMEOUT);
  }

  private CallContext createContext(Duration timeout) {
    CallContext context = new CallContext(clock, timeout, HEADERS);
    context.markServerCall(options);
    return context;
  }
}
