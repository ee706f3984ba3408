package dev.anabranch.server.api.http;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.api.security.Principal;
import dev.anabranch.server.namespace.NamespaceShares;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * An authenticated HTTP request, and the memory that it holds until its response is written. A
 * handler that calls the node's API passes its headers on, so that the API checks the caller's
 * role.
 */
public final class HttpCall {
  private final String method;
  private final RequestTarget target;
  private final Principal principal;
  private final CallHeaders headers;
  private final HttpCapacity capacity;
  private final TcpProbe probe;
  private final NamespaceShares.Account bodyAccount;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final List<Runnable> releaseTasks = new ArrayList<>();
  private final ByteString.Output body = ByteString.newOutput();
  private Runnable responseRelease = () -> {};
  private boolean isReleased;

  /** Throws {@code RESOURCE_EXHAUSTED} if there are too many calls. */
  HttpCall(
      String method,
      RequestTarget target,
      Principal principal,
      CallHeaders headers,
      HttpCapacity capacity,
      TcpProbe probe) {
    this.method = method;
    this.target = target;
    this.principal = principal;
    this.headers = headers;
    this.capacity = capacity;
    this.probe = probe;
    bodyAccount = capacity.getBodyAccount(target.getNamespace());
    releaseTasks.add(capacity.admitCall(target.getNamespace()));
    releaseTasks.add(() -> bodyAccount.addAmount(-body.size()));
  }

  public String getMethod() {
    return method;
  }

  public RequestTarget getTarget() {
    return target;
  }

  public Principal getPrincipal() {
    return principal;
  }

  public CallHeaders getHeaders() {
    return headers;
  }

  /** Returns the context of an API call, which is cancelled if the client disconnects. */
  public CallContext createContext(NodeClock clock, Duration timeout) {
    var context =
        new CallContext(
            clock, timeout, headers, probe.getClientAddress(), capacity.getResponseBudget());
    probe.attachProbe(context);
    Futures.runOnSuccess(cancellation, context::cancelCall);
    return context;
  }

  /** Applies {@code decoder} to the body, on a thread for conversions of its size. */
  public <T> CompletableFuture<T> decodeBody(Function<byte[], T> decoder) {
    return runConversion(body.toByteString(), bytes -> decoder.apply(bytes.toByteArray()));
  }

  /**
   * Charges {@code response} before it returns, and applies {@code encoder} on a thread for
   * conversions of its size.
   */
  public CompletableFuture<HttpReply> encodeResponse(
      ByteString response, Function<ByteString, HttpReply> encoder) {
    capacity.checkResponse(response.size(), HttpCapacity.MAX_QUEUED_RESPONSE_BYTES);
    chargeResponse(response.size());
    return runConversion(
        response,
        bytes -> {
          // JSON is larger than its message.
          capacity.checkResponse(bytes.size(), 2 * HttpCapacity.MAX_QUEUED_RESPONSE_BYTES);
          HttpReply reply = encoder.apply(bytes);
          chargeResponse(reply.body().size());
          return reply;
        });
  }

  int getBodySize() {
    return body.size();
  }

  /** Throws {@code RESOURCE_EXHAUSTED} instead of holding too many bytes. */
  void appendBody(ByteBuf data) {
    int byteCount = data.readableBytes();
    if (body.size() + byteCount > HttpCapacity.SMALL_MESSAGE_BYTES) {
      bodyAccount.requireCapacity();
    }
    bodyAccount.addAmount(byteCount);
    body.write(ByteBufUtil.getBytes(data), 0, byteCount);
  }

  void cancelCall() {
    cancellation.complete(true);
  }

  /** Replaces the previous charge. */
  synchronized void chargeResponse(int byteCount) {
    if (!isReleased) {
      Runnable previousRelease = responseRelease;
      responseRelease = capacity.chargeResponse(byteCount);
      capacity.getLoop().execute(previousRelease);
    }
  }

  /** Call it once, on the listener's loop. */
  void releaseCall() {
    synchronized (this) {
      isReleased = true;
    }
    releaseTasks.forEach(Runnable::run);
    responseRelease.run();
  }

  /** A client that has only ended its output still gets a small response. */
  private <T> CompletableFuture<T> runConversion(
      ByteString input, Function<ByteString, T> conversion) {
    boolean isLarge = input.size() > HttpCapacity.SMALL_MESSAGE_BYTES;
    return CompletableFuture.supplyAsync(
        () -> {
          if (isLarge && cancellation.isDone()) {
            throw new ApiException(Code.CANCELLED, "The client has disconnected.");
          }
          return conversion.apply(input);
        },
        isLarge ? capacity.getLargeMessageExecutor() : capacity.getExecutor());
  }
}
