package dev.anabranch.server.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time. It reads during a call, to cancel the call
 * if its client disconnects. Confined to the listener's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int WRITE_BYTES = 64 << 10;

  /** For a request's headers, for its body, and for each {@link #WRITE_BYTES} of a response. */
  private static final long TIMEOUT_SECONDS = 30;

  private enum State {
    IDLE,
    RECEIVING,
    SERVING,
    RESPONDING,
    /** The input is dropped until the client closes, because a TCP reset discards the response. */
    CLOSING
  }

  private final SocketChannel channel;
  private final HttpRouter router;
  private final HttpCapacity capacity;
  private final TcpProbe probe;
  private State state = State.IDLE;
  private @Nullable Future<?> timeout;
  private HttpRoute route = HttpRouter.UNKNOWN_ROUTE;
  private @Nullable HttpCall call;
  private boolean keepsAlive;
  private boolean isHeadRequest;
  private boolean hasInputEnded;

  HttpConnection(SocketChannel channel, HttpRouter router, HttpCapacity capacity, TcpProbe probe) {
    this.channel = channel;
    this.router = router;
    this.capacity = capacity;
    this.probe = probe;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    enterState(State.IDLE);
    capacity.addConnection(channel);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (state != (message instanceof HttpRequest ? State.IDLE : State.RECEIVING)) {
      // A client repeats the pipelined requests that get no response (RFC 9112, 9.3.2).
      keepsAlive &= !(message instanceof HttpRequest);
      return;
    }
    try {
      if (message.decoderResult().isFailure()) {
        keepsAlive = false;
        throw Errors.createInvalidArgument(
            "Malformed HTTP request: %s", message.decoderResult().cause().getMessage());
      }
      if (message instanceof HttpRequest request) {
        readHeaders(request);
      } else {
        readContent((HttpContent) message);
      }
    } catch (RuntimeException failure) {
      sendReply(HttpRouter.createErrorReply(route, failure));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
      hasInputEnded = true;
      cancelCall();
      if (state != State.SERVING && state != State.RESPONDING) {
        channel.close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    capacity.removeConnection(channel);
    cancelCall();
    // A call that is being served holds its memory until it ends.
    if (state != State.SERVING) {
      releaseCall();
      enterState(State.CLOSING);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.debug("Closing {} after a failure", channel, failure);
    channel.close();
  }

  private void readHeaders(HttpRequest request) {
    long contentLength = HttpUtil.getContentLength(request, 0L);
    boolean hasBody = contentLength > 0 || HttpUtil.isTransferEncodingChunked(request);
    // After a refusal, the rest of a body would be in the way of the next request.
    keepsAlive = HttpUtil.isKeepAlive(request) && !hasBody;
    isHeadRequest = request.method().equals(HttpMethod.HEAD);
    // A URL that cannot be decoded is refused in the format of its route too.
    route = router.findRoute(request.method().name(), request.uri());
    RequestTarget target = RequestTarget.parseTarget(request.uri());
    HttpReply publicReply = router.servePublicRoute(target.getPath());
    if (publicReply != null) {
      sendReply(publicReply);
      return;
    }
    route = router.findRoute(request.method().name(), target.getPath());
    call = router.admitCall(request, target, capacity, probe);
    capacity.setIdle(channel, false);
    if (contentLength > MAX_BODY_BYTES) {
      refuseBody();
      return;
    }
    keepsAlive = HttpUtil.isKeepAlive(request);
    enterState(State.RECEIVING);
    if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(Unpooled.copiedBuffer("HTTP/1.1 100 Continue\r\n\r\n", US_ASCII));
    }
  }

  private void readContent(HttpContent content) {
    HttpCall currentCall = requireNonNull(call);
    if (currentCall.getBodySize() + content.content().readableBytes() > MAX_BODY_BYTES) {
      refuseBody();
      return;
    }
    currentCall.appendBody(content.content());
    if (content instanceof LastHttpContent) {
      enterState(State.SERVING);
      Futures.handleSuccess(
          router
              .serveCall(route, currentCall, capacity.getExecutor())
              .thenApplyAsync(reply -> reply, channel.eventLoop()),
          this::sendReply);
    }
  }

  private void refuseBody() {
    String message = "the body exceeds " + MAX_BODY_BYTES + " bytes";
    HttpReply refusal = route.createErrorReply(new ApiException(Code.INVALID_ARGUMENT, message));
    sendReply(new HttpReply(413, refusal.contentType(), refusal.body()));
  }

  private void sendReply(HttpReply reply) {
    keepsAlive &= state != State.RECEIVING && !hasInputEnded;
    enterState(State.RESPONDING);
    if (call != null) {
      call.chargeResponse(reply.body().size());
    }
    String head = HttpMessages.formatHead(reply, keepsAlive).substring(probe.startResponse());
    ByteString body = isHeadRequest ? ByteString.EMPTY : reply.body();
    writeResponse(ByteString.copyFromUtf8(head).concat(body), 0);
  }

  /** One write would copy the whole response into direct memory. */
  private void writeResponse(ByteString response, int offset) {
    int endOffset = Math.min(response.size(), offset + WRITE_BYTES);
    channel
        .writeAndFlush(Unpooled.wrappedBuffer(response.substring(offset, endOffset).toByteArray()))
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                releaseCall();
                channel.close();
              } else if (endOffset < response.size()) {
                enterState(State.RESPONDING);
                channel.eventLoop().execute(() -> writeResponse(response, endOffset));
              } else {
                finishResponse();
              }
            });
  }

  private void finishResponse() {
    releaseCall();
    route = HttpRouter.UNKNOWN_ROUTE;
    capacity.setIdle(channel, true);
    enterState(keepsAlive ? State.IDLE : State.CLOSING);
    if (hasInputEnded) {
      channel.close();
    } else if (keepsAlive) {
      probe.startRequest();
    } else {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
          .addListener(_ -> channel.shutdownOutput());
    }
  }

  /** A route limits the duration of its own calls. */
  private void enterState(State newState) {
    state = newState;
    if (timeout != null) {
      timeout.cancel(false);
    }
    timeout =
        state == State.SERVING || !channel.isActive()
            ? null
            : channel.eventLoop().schedule(() -> channel.close(), TIMEOUT_SECONDS, SECONDS);
  }

  private void cancelCall() {
    if (call != null) {
      call.cancelCall();
    }
  }

  private void releaseCall() {
    HttpCall endedCall = call;
    call = null;
    if (endedCall != null) {
      endedCall.releaseCall();
    }
  }
}
