package dev.anabranch.server.api.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.partition.HistoryPageToken;
import dev.anabranch.server.api.archive.ArchiveReader.RunPart;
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
  private final NamespaceDirectory directory;
  private final ArchiveReader reader;

  ArchiveFallback(NamespaceDirectory directory, ArchiveReader reader) {
    this.directory = directory;
    this.reader = reader;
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
            request.getNamespace(),
            execution.getWorkflowId(),
            execution.getRunId(),
            ArchivedRun::description,
            context)
        .thenApply(
            found ->
                found.map(
                    part -> parseLastField(DescribeWorkflowExecutionResponse.parser(), part)));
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
    long eventId = isCloseEventRequest(request) ? Long.MAX_VALUE : getFirstEventId(token);
    return readRun(
            request.getNamespace(),
            workflowId,
            token.getRunId(),
            run -> run.findSegment(eventId),
            context)
        .thenApply(found -> found.map(part -> createResponse(part, request, token, context)));
  }

  private static GetWorkflowExecutionHistoryResponse createResponse(
      RunPart part,
      GetWorkflowExecutionHistoryRequest request,
      HistoryPageToken token,
      CallContext context) {
    if (!isCloseEventRequest(request)) {
      HistoryPage page = createPage(part, token, request.getMaximumPageSize());
      return page.buildResponse().toBuilder().setArchived(true).build();
    }
    HistoryEvent closeEvent = parseLastField(HistoryEvent.parser(), part);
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
            run -> run.findSegment(getFirstEventId(token)),
            context)
        .thenApply(
            found ->
                found
                    .map(part -> createPage(part, token, request.getMaximumPageSize()))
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

  private static boolean isCloseEventRequest(GetWorkflowExecutionHistoryRequest request) {
    return request.getHistoryEventFilterType()
        == HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
  }

  /** The first page of a reverse read starts at the last event. */
  private static long getFirstEventId(HistoryPageToken token) {
    return token.getNextEventId() == 0 ? Long.MAX_VALUE : token.getNextEventId();
  }

  private static <M> M parseLastField(Parser<M> parser, RunPart part) {
    try {
      return parser.parseFrom(part.fields().getLast());
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A page ends with its segment at the latest. */
  private static HistoryPage createPage(RunPart part, HistoryPageToken token, int maxSize) {
    int pageSize =
        maxSize <= 0 ? HistoryPage.MAX_PAGE_SIZE : Math.min(maxSize, HistoryPage.MAX_PAGE_SIZE);
    long firstEventId = part.segment().firstEventId();
    long lastEventId = firstEventId + part.fields().size() - 1;
    long eventId = token.getNextEventId() == 0 ? lastEventId : token.getNextEventId();
    List<ByteString> events = new ArrayList<>();
    while (eventId >= firstEventId && eventId <= lastEventId && events.size() < pageSize) {
      events.add(part.fields().get((int) (eventId - firstEventId)));
      eventId += token.getReverse() ? -1 : 1;
    }
    if (eventId < 1 || (eventId > lastEventId && part.isLast())) {
      return new HistoryPage(EncodedEvents.copyEvents(events).bytes(), ByteString.EMPTY);
    }
    // A site that still stores the run can continue from this token.
    HistoryPageToken.Builder nextToken =
        HistoryTokens.createToken(token.getRunId(), token.getReverse()).setNextEventId(eventId);
    return new HistoryPage(
        EncodedEvents.copyEvents(events).bytes(), nextToken.build().toByteString());
  }

  private CompletableFuture<Optional<RunPart>> readRun(
      String namespaceName,
      String workflowId,
      String runId,
      Function<ArchivedRun, ArchivedRun.Segment> selector,
      CallContext context) {
    return runId.isEmpty()
        ? completedFuture(Optional.empty())
        : reader.readRun(
            reader.resolveNamespace(namespaceName), workflowId, runId, selector, context);
  }
}
