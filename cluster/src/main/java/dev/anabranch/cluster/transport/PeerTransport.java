package dev.anabranch.cluster.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.rpc.Code;
import com.google.rpc.Status;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.Envelope.Kind;
import dev.anabranch.protocol.ApiException;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Transport} over a {@link PeerNetwork}. Register the handlers, then call {@link
 * #start}.
 *
 * <p>A call or message to this node runs its handler in the caller's thread, without serialization.
 * Nothing is retried, so a handler runs at most once per frame that the network delivers.
 */
public final class PeerTransport implements Transport {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);

  private final NodeId localNode;
  private final PeerNetwork network;
  private final List<EventLoop> dataLoops;
  private final PendingCalls pendingCalls;
  private final HandlerTable<RequestHandler<?>> requestHandlers = new HandlerTable<>();
  private final HandlerTable<MessageHandler<?>> messageHandlers = new HandlerTable<>();
  private final List<BiConsumer<NodeId, TrafficClass>> disconnectListeners =
      new CopyOnWriteArrayList<>();
  private final Counter malformedFrames;

  public PeerTransport(NodeId localNode, NodeRuntime runtime, PeerNetwork network) {
    this.localNode = localNode;
    this.network = network;
    this.dataLoops = runtime.getDataLoops();
    this.pendingCalls = new PendingCalls(runtime);
    this.malformedFrames = runtime.getMeterRegistry().counter("anabranch.peer.frames.malformed");
    runtime
        .getMeterRegistry()
        .gauge("anabranch.peer.calls.pending", pendingCalls, PendingCalls::getCallCount);
  }

  /** Starts the network and the delivery of its frames. */
  public void start() {
    network.start(new FrameReceiver());
  }

  public PeerNetwork getNetwork() {
    return network;
  }

  @Override
  public NodeId getLocalNode() {
    return localNode;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      NodeId target, PeerMethod<Q, R> method, Q request, Duration timeout) {
    return sendCall(target, method, 0, getCallerStripe(), request, timeout);
  }

  /**
   * Like {@link #call}, and passes {@code routingKey} to a {@link KeyedHandler}. The call arrives
   * on the data loop whose index is {@code routingKey} modulo the loop count.
   */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callWithKey(
      NodeId target, PeerMethod<Q, R> method, int routingKey, Q request, Duration timeout) {
    int loopIndex = Math.floorMod(routingKey, dataLoops.size());
    int stripeIndex =
        target.site().equals(localNode.site()) && findCallerLoop() < 0
            ? DataStripes.getForwardingStripe(localNode, target, loopIndex)
            : DataStripes.getOrdinaryStripe(loopIndex);
    return sendCall(target, method, routingKey, stripeIndex, request, timeout);
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> sendCall(
      NodeId target,
      PeerMethod<Q, R> method,
      int routingKey,
      int stripeIndex,
      Q request,
      Duration timeout) {
    if (target.equals(localNode)) {
      return callLocally(method, routingKey, request, timeout);
    }
    if (isOversized(request)) {
      return CompletableFuture.failedFuture(createOversizeFailure(request));
    }
    PendingCall<R> call = pendingCalls.addCall(target, method, timeout);
    int handlerId = requestHandlers.getHandlerId(method.name());
    ByteString frame =
        Envelope.encodeFrame(Kind.REQUEST, handlerId, routingKey, call.id(), request);
    if (!network.send(target, method.trafficClass(), stripeIndex, frame)) {
      failUndeliveredCall(call.id(), target);
    }
    return call.response();
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      PeerMethod<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
    registerWithKey(method, (source, _, request) -> handler.apply(source, request));
  }

  public <Q extends MessageLite, R extends MessageLite> void registerWithKey(
      PeerMethod<Q, R> method, KeyedHandler<Q, R> handler) {
    requestHandlers.addHandler(
        method.name(), new RequestHandler<>(method.requestParser(), handler));
  }

  @Override
  @SuppressWarnings("unchecked") // The type's name identifies its handler's message class.
  public <M extends MessageLite> void send(NodeId target, PeerMessageType<M> type, M message) {
    int handlerId = messageHandlers.getHandlerId(type.name());
    if (!target.equals(localNode)) {
      ByteString frame = Envelope.encodeFrame(Kind.MESSAGE, handlerId, 0, 0, message);
      network.send(target, type.trafficClass(), getCallerStripe(), frame);
      return;
    }
    MessageHandler<M> handler = (MessageHandler<M>) messageHandlers.findHandler(handlerId);
    if (handler != null) {
      handler.handleMessage(localNode, message);
    }
  }

  @Override
  public <M extends MessageLite> void subscribe(
      PeerMessageType<M> type, BiConsumer<NodeId, M> handler) {
    messageHandlers.addHandler(type.name(), new MessageHandler<>(type, handler));
  }

  @Override
  public void addDisconnectListener(BiConsumer<NodeId, TrafficClass> listener) {
    disconnectListeners.add(listener);
  }

  @SuppressWarnings("unchecked") // The method's name identifies its handler's message classes.
  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLocally(
      PeerMethod<Q, R> method, int routingKey, Q request, Duration timeout) {
    RequestHandler<?> handler =
        requestHandlers.findHandler(requestHandlers.getHandlerId(method.name()));
    if (handler == null) {
      return CompletableFuture.failedFuture(createUnknownMethodFailure(method.name()));
    }
    PendingCall<R> call = pendingCalls.addCall(localNode, method, timeout);
    Futures.handleOutcome(
        ((RequestHandler<Q>) handler).handleRequest(localNode, routingKey, request),
        (response, failure) -> {
          pendingCalls.removeCall(call.id(), localNode);
          if (failure == null) {
            call.response().complete((R) response);
          } else {
            call.response().completeExceptionally(convertHandlerFailure(failure));
          }
        });
    return call.response();
  }

  private int getCallerStripe() {
    return DataStripes.getOrdinaryStripe(Math.max(0, findCallerLoop()));
  }

  /** Returns the index of the calling data loop, or -1 in any other thread. */
  private int findCallerLoop() {
    for (int index = 0; index < dataLoops.size(); index++) {
      if (dataLoops.get(index).isCurrent()) {
        return index;
      }
    }
    return -1;
  }

  private void failUndeliveredCall(long callId, NodeId target) {
    PendingCall<?> call = pendingCalls.removeCall(callId, target);
    if (call != null) {
      call.failAsUndelivered();
    }
  }

  private static boolean isOversized(MessageLite payload) {
    return payload.getSerializedSize() > PeerNetwork.MAX_FRAME_BYTES - Kind.REQUEST.getHeaderSize();
  }

  private static ApiException createOversizeFailure(MessageLite payload) {
    return new ApiException(
        Code.RESOURCE_EXHAUSTED,
        "peer message of %d bytes exceeds the limit of %d bytes"
            .formatted(payload.getSerializedSize(), PeerNetwork.MAX_FRAME_BYTES));
  }

  private ApiException createUnknownMethodFailure(String method) {
    return new ApiException(Code.UNIMPLEMENTED, localNode + " has no peer method " + method);
  }

  private static ApiException convertHandlerFailure(Throwable failure) {
    if (!(Futures.unwrapFailure(failure) instanceof ApiException)) {
      LOG.error("Peer request handler failed", failure);
    }
    return UndeliveredRequests.removeMark(ApiException.fromFailure(failure));
  }

  /** Serves one method for several objects of a node, which the routing key tells apart. */
  @FunctionalInterface
  public interface KeyedHandler<Q, R> {
    CompletableFuture<R> handleRequest(NodeId source, int routingKey, Q request);
  }

  private record RequestHandler<Q>(
      Parser<Q> parser, KeyedHandler<Q, ? extends MessageLite> handler) {

    CompletableFuture<? extends MessageLite> handleEnvelope(NodeId source, Envelope envelope) {
      try {
        return handleRequest(source, envelope.routingKey(), envelope.parsePayload(parser));
      } catch (InvalidProtocolBufferException e) {
        return CompletableFuture.failedFuture(
            new ApiException(Code.INVALID_ARGUMENT, "malformed peer request: " + e.getMessage()));
      }
    }

    CompletableFuture<? extends MessageLite> handleRequest(
        NodeId source, int routingKey, Q request) {
      try {
        return handler.handleRequest(source, routingKey, request);
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  private record MessageHandler<M extends MessageLite>(
      PeerMessageType<M> type, BiConsumer<NodeId, M> consumer) {

    void handleEnvelope(NodeId source, Envelope envelope) throws InvalidProtocolBufferException {
      handleMessage(source, envelope.parsePayload(type.parser()));
    }

    void handleMessage(NodeId source, M message) {
      try {
        consumer.accept(source, message);
      } catch (RuntimeException e) {
        LOG.error("Handler of peer message {} from {} failed", type.name(), source, e);
      }
    }
  }

  private final class FrameReceiver implements PeerNetwork.Receiver {
    @Override
    public void receiveFrame(
        NodeId source, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
      try {
        Envelope envelope = Envelope.decodeFrame(frame);
        switch (envelope.kind()) {
          case MESSAGE -> receiveMessage(source, envelope);
          case REQUEST -> receiveRequest(source, trafficClass, stripeIndex, envelope);
          case RESPONSE, FAILURE -> receiveResponse(source, envelope);
        }
      } catch (InvalidProtocolBufferException e) {
        malformedFrames.increment();
        LOG.warn("Dropped a malformed frame from {}: {}", source, e.getMessage());
      }
    }

    @Override
    public void handleUndeliveredFrame(NodeId target, ByteString frame) {
      try {
        Envelope envelope = Envelope.decodeFrame(frame);
        if (envelope.kind() == Kind.REQUEST) {
          failUndeliveredCall(envelope.callId(), target);
        }
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalArgumentException("frame was not sent by this transport", e);
      }
    }

    @Override
    public void handleDisconnect(NodeId peer, TrafficClass trafficClass) {
      disconnectListeners.forEach(listener -> listener.accept(peer, trafficClass));
      pendingCalls.removeCalls(peer, trafficClass).forEach(call -> call.fail("connection lost"));
    }

    private void receiveMessage(NodeId source, Envelope envelope)
        throws InvalidProtocolBufferException {
      MessageHandler<?> handler = messageHandlers.findHandler(envelope.handlerId());
      if (handler == null) {
        throw new InvalidProtocolBufferException(
            "message has the unknown type ID " + envelope.handlerId());
      }
      handler.handleEnvelope(source, envelope);
    }

    private void receiveRequest(
        NodeId source, TrafficClass trafficClass, int stripeIndex, Envelope envelope) {
      long callId = envelope.callId();
      RequestHandler<?> handler = requestHandlers.findHandler(envelope.handlerId());
      CompletableFuture<? extends MessageLite> result =
          handler == null
              ? CompletableFuture.failedFuture(
                  createUnknownMethodFailure("with ID " + envelope.handlerId()))
              : handler.handleEnvelope(source, envelope);
      Futures.handleOutcome(
          result,
          (response, failure) -> {
            ByteString frame =
                failure == null
                    ? encodeResponse(callId, response)
                    : encodeFailure(callId, convertHandlerFailure(failure));
            if (!network.send(source, trafficClass, stripeIndex, frame)
                && frame.size() > PeerNetwork.MAX_PRIORITY_FRAME_BYTES) {
              String message =
                  "%s could not queue a response of %d bytes".formatted(localNode, frame.size());
              ApiException error = new ApiException(Code.UNAVAILABLE, message);
              network.send(source, trafficClass, stripeIndex, encodeFailure(callId, error));
            }
          });
    }

    private static ByteString encodeResponse(long callId, MessageLite response) {
      return isOversized(response)
          ? encodeFailure(callId, createOversizeFailure(response))
          : Envelope.encodeFrame(Kind.RESPONSE, 0, 0, callId, response);
    }

    private static ByteString encodeFailure(long callId, ApiException failure) {
      return Envelope.encodeFrame(Kind.FAILURE, 0, 0, callId, failure.getStatus());
    }

    private void receiveResponse(NodeId source, Envelope envelope)
        throws InvalidProtocolBufferException {
      PendingCall<?> call = pendingCalls.removeCall(envelope.callId(), source);
      if (call == null) {
        return;
      }
      try {
        if (envelope.kind() == Kind.RESPONSE) {
          call.completeWith(envelope);
        } else {
          Status status = envelope.parsePayload(Status.parser());
          call.response().completeExceptionally(new ApiException(status));
        }
      } catch (InvalidProtocolBufferException e) {
        call.fail("malformed response");
        throw e;
      }
    }
  }
}
