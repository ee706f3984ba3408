package dev.anabranch.server.api.grpc;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the large requests of one connection wait in the client until the node has memory for them.
 *
 * <p>A request that fits the initial HTTP/2 stream window is never delayed. A larger one gets a
 * window for its whole length once that length is reserved, so requests complete even if the client
 * interleaves hundreds of them, as grpc-go does. Confined to the connection's loop.
 */
final class RequestFlowController extends DefaultHttp2LocalFlowController {
  static final int STREAM_WINDOW_BYTES = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  static final int CONNECTION_WINDOW_BYTES = 8 << 20;

  /** The compression flag and the length that precede a gRPC message. */
  private static final int PREFIX_BYTES = 5;

  /** After this time, a slow or stalled request no longer delays those of other connections. */
  private static final long NODE_RESERVATION_SECONDS = 2;

  private final Http2ConnectionHandler handler;
  private final Http2Connection.PropertyKey requestKey;
  private final MemoryBudget connectionBudget = new MemoryBudget(CONNECTION_WINDOW_BYTES);
  private final MemoryBudget nodeBudget;
  private @Nullable ChannelHandlerContext context;

  private RequestFlowController(Http2ConnectionHandler handler, MemoryBudget nodeBudget) {
    super(
        handler.connection(), DEFAULT_WINDOW_UPDATE_RATIO, /* autoRefillConnectionWindow= */ true);
    this.handler = handler;
    this.nodeBudget = nodeBudget;
    this.requestKey = handler.connection().newKey();
  }

  /** Replaces the flow controller of {@code handler}, which must not be in a pipeline yet. */
  static void installController(Http2ConnectionHandler handler, MemoryBudget nodeBudget) {
    RequestFlowController controller = new RequestFlowController(handler, nodeBudget);
    Http2Connection connection = handler.connection();
    connection.local().flowController(controller.frameWriter(handler.encoder().frameWriter()));
    connection.addListener(
        new Http2ConnectionAdapter() {
          @Override
          public void onStreamClosed(Http2Stream stream) {
            IncomingRequest request = stream.getProperty(controller.requestKey);
            if (request != null) {
              request.releaseMemory();
            }
          }
        });
  }

  @Override
  public void channelHandlerContext(ChannelHandlerContext newContext) {
    super.channelHandlerContext(newContext);
    context = newContext;
  }

  @Override
  public void receiveFlowControlledFrame(
      @Nullable Http2Stream stream, ByteBuf data, int padding, boolean endOfStream)
      throws Http2Exception {
    super.receiveFlowControlledFrame(stream, data, padding, endOfStream);
    Http2Stream connectionStream = handler.connection().connectionStream();
    if (initialWindowSize(connectionStream) < CONNECTION_WINDOW_BYTES) {
      // grpc-java has one setting for the windows of the connection and of its streams.
      incrementWindowSize(connectionStream, CONNECTION_WINDOW_BYTES);
    }
    if (stream == null || stream.state() == Http2Stream.State.CLOSED) {
      return;
    }
    IncomingRequest request = stream.getProperty(requestKey);
    if (request == null && !endOfStream) {
      request = new IncomingRequest(stream, getMessageBytes(data));
      stream.setProperty(requestKey, request);
      request.reserveMemory();
    }
    if (request != null) {
      request.countBytes(data.readableBytes());
    }
  }

  @Override
  public boolean consumeBytes(@Nullable Http2Stream stream, int byteCount) throws Http2Exception {
    IncomingRequest request = stream == null ? null : stream.getProperty(requestKey);
    if (request != null && request.isWaiting) {
      request.withheldBytes += byteCount;
      return false;
    }
    return super.consumeBytes(stream, byteCount);
  }

  /** Assumes the largest message if the client has split the prefix over frames. */
  private static int getMessageBytes(ByteBuf firstFrame) {
    long length =
        firstFrame.readableBytes() < PREFIX_BYTES
            ? RequestFrame.MAX_REQUEST_BYTES
            : firstFrame.getUnsignedInt(firstFrame.readerIndex() + 1);
    return PREFIX_BYTES + (int) Math.min(length, RequestFrame.MAX_REQUEST_BYTES);
  }

  /** A request that spans several frames. */
  private final class IncomingRequest {
    private final Http2Stream stream;
    private final int messageBytes;
    private final List<MemoryBudget.Reservation> reservations = new ArrayList<>();
    private @Nullable Future<?> expiry;
    private long receivedBytes;
    private int withheldBytes;
    private boolean isWaiting;

    IncomingRequest(Http2Stream stream, int messageBytes) {
      this.stream = stream;
      this.messageBytes = messageBytes;
    }

    void reserveMemory() {
      if (messageBytes > STREAM_WINDOW_BYTES) {
        isWaiting = true;
        awaitBudget(connectionBudget, () -> awaitBudget(nodeBudget, this::openWindow));
      }
    }

    void countBytes(int byteCount) {
      receivedBytes += byteCount;
      if (receivedBytes >= messageBytes) {
        releaseMemory();
      }
    }

    void releaseMemory() {
      isWaiting = false;
      reservations.forEach(MemoryBudget.Reservation::releaseBytes);
      if (expiry != null) {
        expiry.cancel(false);
      }
    }

    private void awaitBudget(MemoryBudget budget, Runnable nextStep) {
      MemoryBudget.Reservation reservation = budget.reserveBytes(messageBytes);
      reservations.add(reservation);
      Futures.logUnexpectedFailure(
          reservation
              .getGrant()
              .thenRunAsync(
                  () -> {
                    if (isWaiting) {
                      nextStep.run();
                    }
                  },
                  Objects.requireNonNull(context).executor()));
    }

    private void openWindow() {
      ChannelHandlerContext channel = Objects.requireNonNull(context);
      MemoryBudget.Reservation nodeReservation = reservations.getLast();
      isWaiting = false;
      expiry =
          channel
              .executor()
              .schedule(nodeReservation::releaseBytes, NODE_RESERVATION_SECONDS, TimeUnit.SECONDS);
      try {
        incrementWindowSize(stream, messageBytes);
        consumeBytes(stream, withheldBytes);
      } catch (Http2Exception failure) {
        handler.onError(channel, /* outbound= */ false, failure);
      }
      channel.flush();
    }
  }
}
