package dev.anabranch.server.api.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.partition.HistoryPageToken;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.ApiHandler;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.SuccessorEvents;
import dev.anabranch.server.archive.ArchivedRun;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.history.EncodedEvents;
import dev.anabranch.server.partition.history.HistoryPage;
import dev.anabranch.server.partition.history.HistoryTokens;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Answers a client's history read or description from the archive, if it names a run that the site
 * does not store. Schedules and batch operations never wait for the archive. Thread-safe.
 */
final class ArchiveFallback {
  // With one event of the maximum size, a page stays below gRPC's limit of 4 MB.
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final long MAX_CACHED_BYTES = 64 << 20;
  private static final Duration CACHE_TIME = Duration.ofSeconds(30);

  private final NamespaceDirectory directory;
  private final ArchiveReader reader;
  // Only the later pages of a history use it, so a new read never finds a removed run.
  private final Cache<RunKey, ArchivedRun> pagedRuns;

  private record RunKey(String namespaceId, String workflowId, String runId) {}

  ArchiveFallback(NamespaceDirectory directory, ArchiveReader reader, NodeClock clock) {
    this.directory = directory;
    this.reader = reader;
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return clock.getMonotonicNanos();
          }
        };
    pagedRuns =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .ticker(ticker)
            .expireAfterWrite(CACHE_TIME)
            .maximumWeight(MAX_CACHED_BYTES)
            .<RunKey, ArchivedRun>weigher(
                (_, run) -> run.events().stream().mapToInt(ByteString::size).sum())
            .build();
  }

  void registerCalls(ApiDispatcher api) {
    addFallback(
        api,
        WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
        DescribeWorkflowExecutionRequest::getNamespace,
        this::describeRun);
    addFallback(
        api,
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
        GetWorkflowExecutionHistoryRequest::getNamespace,
        this::readHistory);
    addFallback(
        api,
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
        GetWorkflowExecutionHistoryReverseRequest::getNamespace,
        this::readHistoryReverse);
  }

  private <Q extends Message, R extends Message> void addFallback(
      ApiDispatcher api,
      MethodDescriptor<Q, R> method,
      Function<Q, String> namespaceGetter,
      ApiHandler<Q, Optional<R>> fallback) {
    api.decorateHandler(
        method,
        handler ->
            (request, context) -> {
              CompletableFuture<ByteString> response = handler.handleCall(request, context);
              if (context.isServerCall()
                  || !Archives.hasArchive(directory.findByName(namespaceGetter.apply(request)))) {
                return response;
              }
              return response.exceptionallyCompose(
                  failure -> {
                    ApiException error = ApiException.fromFailure(failure);
                    return error.getCode() != Code.NOT_FOUND
                        ? response
                        : fallback
                            .handleCall(request, context)
                            .thenApply(
                                archived -> archived.orElseThrow(() -> error).toByteString());
                  });
            });
  }

  private CompletableFuture<Optional<DescribeWorkflowExecutionResponse>> describeRun(
      DescribeWorkflowExecutionRequest request, CallContext context) {
    WorkflowExecution execution = request.getExecution();
    return readRun(
            request.getNamespace(), execution.getWorkflowId(), execution.getRunId(), false, context)
        .thenApply(run -> run.map(ArchivedRun::description));
  }

  private CompletableFuture<Optional<GetWorkflowExecutionHistoryResponse>> readHistory(
      GetWorkflowExecutionHistoryRequest request, CallContext context) {
    HistoryPageToken token =
        HistoryTokens.parseToken(
            request.getNextPageToken(), request.getExecution().getRunId(), false);
    if (token.getLastEventId() > 0) {
      // The token is that of a workflow task, which cannot complete any more.
      return completedFuture(Optional.empty());
    }
    String workflowId = request.getExecution().getWorkflowId();
    return readRun(
            request.getNamespace(),
            workflowId,
            token.getRunId(),
            token.getNextEventId() > 1,
            context)
        .thenApply(found -> found.map(run -> createResponse(run, request, token, context)));
  }

  private static GetWorkflowExecutionHistoryResponse createResponse(
      ArchivedRun run,
      GetWorkflowExecutionHistoryRequest request,
      HistoryPageToken token,
      CallContext context) {
    if (request.getHistoryEventFilterType()
        != HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT) {
      HistoryPage page = createPage(run, token, request.getMaximumPageSize());
      return page.buildResponse().toBuilder().setArchived(true).build();
    }
    HistoryEvent closeEvent;
    try {
      closeEvent = HistoryEvent.parseFrom(run.events().getLast());
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
    var response =
        GetWorkflowExecutionHistoryResponse.newBuilder()
            .setHistory(History.newBuilder().addEvents(closeEvent))
            .setArchived(true)
            .build();
    return context.getHeaders().followsNextRunId()
        ? response
        : SuccessorEvents.presentAsContinuedAsNew(response);
  }

  private CompletableFuture<Optional<GetWorkflowExecutionHistoryReverseResponse>>
      readHistoryReverse(GetWorkflowExecutionHistoryReverseRequest request, CallContext context) {
    HistoryPageToken token =
        HistoryTokens.parseToken(
            request.getNextPageToken(), request.getExecution().getRunId(), true);
    String workflowId = request.getExecution().getWorkflowId();
    return readRun(
            request.getNamespace(),
            workflowId,
            token.getRunId(),
            token.getNextEventId() > 0,
            context)
        .thenApply(
            found ->
                found
                    .map(run -> createPage(run, token, request.getMaximumPageSize()))
                    .map(
                        page ->
                            GetWorkflowExecutionHistoryReverseResponse.newBuilder()
                                .setUnknownFields(
                                    page.encodeField(
                                        GetWorkflowExecutionHistoryReverseResponse
                                            .HISTORY_FIELD_NUMBER))
                                .setNextPageToken(page.nextPageToken())
                                .build()));
  }

  private static HistoryPage createPage(ArchivedRun run, HistoryPageToken token, int maxSize) {
    int pageSize =
        maxSize <= 0 ? HistoryPage.MAX_PAGE_SIZE : Math.min(maxSize, HistoryPage.MAX_PAGE_SIZE);
    int eventCount = run.events().size();
    long eventId = token.getNextEventId() == 0 ? eventCount : token.getNextEventId();
    List<ByteString> events = new ArrayList<>();
    long byteCount = 0;
    while (eventId >= 1 && eventId <= eventCount) {
      ByteString event = run.events().get((int) eventId - 1);
      byteCount += event.size();
      if (events.size() == pageSize || (byteCount > MAX_PAGE_BYTES && !events.isEmpty())) {
        // A site that still stores the run can continue from this token.
        HistoryPageToken.Builder nextToken =
            HistoryTokens.createToken(token.getRunId(), token.getReverse()).setNextEventId(eventId);
        return new HistoryPage(
            EncodedEvents.copyEvents(events).bytes(), nextToken.build().toByteString());
      }
      events.add(event);
      eventId += token.getReverse() ? -1 : 1;
    }
    return new HistoryPage(EncodedEvents.copyEvents(events).bytes(), ByteString.EMPTY);
  }

  private CompletableFuture<Optional<ArchivedRun>> readRun(
      String namespaceName,
      String workflowId,
      String runId,
      boolean isLaterPage,
      CallContext context) {
    if (runId.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    NamespaceRecord namespace = reader.resolveNamespace(namespaceName);
    RunKey key = new RunKey(namespace.getId(), workflowId, runId);
    ArchivedRun cachedRun = isLaterPage ? pagedRuns.getIfPresent(key) : null;
    if (cachedRun != null) {
      return completedFuture(Optional.of(cachedRun));
    }
    return reader
        .readRun(namespace, workflowId, runId, context)
        .thenApply(
            run -> {
              if (isLaterPage && run.isPresent()) {
                pagedRuns.put(key, run.get());
              }
              return run;
            });
  }
}
