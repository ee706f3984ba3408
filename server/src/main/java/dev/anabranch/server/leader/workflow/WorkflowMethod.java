package dev.anabranch.server.leader.workflow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.rpc.Code;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.server.leader.request.RequestPolicy;
import io.grpc.MethodDescriptor;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.time.Duration;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A call that the leader of one workflow's partition serves. A node repeats it after an unknown
 * outcome, so its handler must not apply the same request twice.
 *
 * @param maxWait how long the handler can wait for something to happen; zero unless a long poll
 * @param policySelector returns the durability, the target and the ID of a request
 */
public record WorkflowMethod<Q extends Message, R extends Message>(
    PeerMethod<WorkflowCall, WorkflowReply> peerMethod,
    CallKind kind,
    Duration maxWait,
    Parser<Q> requestParser,
    Parser<R> responseParser,
    Function<Q, RequestPolicy> policySelector) {

  private static final String REPEAT_SUFFIX = ".repeat";
  private static final Set<Parser<?>> START_PARSERS =
      Set.of(
          StartWorkflowExecutionRequest.parser(),
          SignalWithStartWorkflowExecutionRequest.parser(),
          ExecuteMultiOperationRequest.parser(),
          StartActivityExecutionRequest.parser());
  private static final Set<Parser<?>> WAKING_PARSERS =
      Set.of(
          SignalWorkflowExecutionRequest.parser(),
          UpdateWorkflowExecutionRequest.parser(),
          ExecuteMultiOperationRequest.parser());
  private static final Set<Parser<?>> UPDATE_PARSERS =
      Set.of(
          UpdateWorkflowExecutionRequest.parser(),
          PollWorkflowExecutionUpdateRequest.parser(),
          ExecuteMultiOperationRequest.parser());

  /** A client's write is a control operation, unless {@link #withPolicy} says otherwise. */
  public WorkflowMethod(
      PeerMethod<WorkflowCall, WorkflowReply> peerMethod,
      CallKind kind,
      Duration maxWait,
      Parser<Q> requestParser,
      Parser<R> responseParser) {
    this(
        peerMethod,
        kind,
        maxWait,
        requestParser,
        responseParser,
        _ ->
            kind == CallKind.CLIENT_WRITE
                ? RequestPolicy.CONTROL_OPERATION
                : RequestPolicy.SINGLE_SITE);
  }

  /** Declares the partition-side counterpart of a gRPC method, with the same message types. */
  public static <Q extends Message, R extends Message> WorkflowMethod<Q, R> forGrpcMethod(
      MethodDescriptor<Q, R> grpcMethod, CallKind kind) {
    return new WorkflowMethod<>(
        createPeerMethod("workflow." + grpcMethod.getBareMethodName()),
        kind,
        Duration.ZERO,
        getParser(grpcMethod.getRequestMarshaller()),
        getParser(grpcMethod.getResponseMarshaller()));
  }

  public WorkflowMethod<Q, R> withMaxWait(Duration newMaxWait) {
    return new WorkflowMethod<>(
        peerMethod, kind, newMaxWait, requestParser, responseParser, policySelector);
  }

  public WorkflowMethod<Q, R> withKind(CallKind newKind) {
    return new WorkflowMethod<>(
        peerMethod, newKind, maxWait, requestParser, responseParser, policySelector);
  }

  public WorkflowMethod<Q, R> withPolicy(Function<Q, RequestPolicy> newPolicySelector) {
    return new WorkflowMethod<>(
        peerMethod, kind, maxWait, requestParser, responseParser, newPolicySelector);
  }

  /**
   * Returns the variant whose handler serves only a request that its workflow has stored. It adds
   * no work, so neither overload nor a rate limit refuses it.
   */
  public WorkflowMethod<Q, R> toRepeatOnly() {
    return new WorkflowMethod<>(
        createPeerMethod(peerMethod.name() + REPEAT_SUFFIX),
        kind,
        maxWait,
        requestParser,
        responseParser,
        policySelector);
  }

  /** Returns the name without the prefix of its service. */
  public String getBareName() {
    return peerMethod.name().substring(peerMethod.name().indexOf('.') + 1);
  }

  public boolean isRepeatOnly() {
    return peerMethod.name().endsWith(REPEAT_SUFFIX);
  }

  /** Returns whether the call can add a workflow or an activity. */
  public boolean isStart() {
    return START_PARSERS.contains(requestParser) && !isRepeatOnly();
  }

  /** Returns whether the call adds a step to a workflow. One that ends the workflow does not. */
  public boolean wakesWorkflow() {
    return WAKING_PARSERS.contains(requestParser) && !isRepeatOnly();
  }

  boolean awaitsUpdate() {
    return UPDATE_PARSERS.contains(requestParser);
  }

  public boolean isLongPoll() {
    return !maxWait.isZero();
  }

  /** Returns whether the call is a worker's report on a task. */
  public boolean isTaskResult() {
    return kind == CallKind.RELAYED && !isLongPoll();
  }

  /** Returns the parser of a generated method's request or response type. */
  @SuppressWarnings("unchecked") // A generated message's parser returns that message's type.
  public static <M extends Message> Parser<M> getParser(MethodDescriptor.Marshaller<M> marshaller) {
    M prototype = ((MethodDescriptor.PrototypeMarshaller<M>) marshaller).getMessagePrototype();
    return (Parser<M>) requireNonNull(prototype).getParserForType();
  }

  /** Throws {@code INVALID_ARGUMENT} if the request would write to a run of the server. */
  @SuppressWarnings("unchecked") // The router sends only requests of the method's type.
  Q parseRequest(WorkflowCall call, @Nullable Message localRequest) {
    Q request =
        localRequest != null ? (Q) localRequest : parseMessage(requestParser, call.getRequest());
    SystemRunGuard.checkRequest(call.getWorkflowId(), request);
    return request;
  }

  public R parseResponse(ByteString response) {
    return parseMessage(responseParser, response);
  }

  private static PeerMethod<WorkflowCall, WorkflowReply> createPeerMethod(String name) {
    return new PeerMethod<>(name, TrafficClass.DATA, WorkflowCall.parser(), WorkflowReply.parser());
  }

  private <M> M parseMessage(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException failure) {
      throw new ApiException(
          Code.INTERNAL, "Malformed message in " + peerMethod.name() + ": " + failure.getMessage());
    }
  }
}
