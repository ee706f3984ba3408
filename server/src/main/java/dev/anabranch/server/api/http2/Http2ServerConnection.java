package dev.anabranch.server.api.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import com.google.common.base.Throwables;
import dev.anabranch.cluster.runtime.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Serves the streams of one accepted channel. Its public methods are thread-safe. */
public abstract class Http2ServerConnection {
  /** The connection's window never delays a client. Those of its streams do. */
  private static final int RECEIVE_WINDOW_BYTES = 8 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(Http2ServerConnection.class);
  private static final int FRAME_TYPE_OFFSET = 3;

  private final Channel channel;
  private final RequestHeaders headers = new RequestHeaders();
  private final DefaultHttp2FrameReader reader;
  private final FrameListener listener = new FrameListener();
  private final FrameOutput output;
  private final StreamTable streams;
  private final ConnectionProbe probe;
  private final ConnectionLifetime lifetime;
  private int consumedWindowBytes;
  private boolean hasPreface;
  private boolean hasFailed;

  /** Call it on the loop of {@code channel}, which has no other handler than one for TLS. */
  protected Http2ServerConnection(Channel channel, int maxHeaderBytes) {
    this.channel = channel;
    reader = new DefaultHttp2FrameReader(headers.createDecoder(maxHeaderBytes));
    var decoder = new FrameDecoder();
    output = new FrameOutput(channel.pipeline().addLast(decoder).context(decoder), this);
    streams = new StreamTable(this, output, channel.eventLoop());
    probe = new ConnectionProbe(output, channel.eventLoop());
    lifetime = new ConnectionLifetime(output, streams, probe, channel.eventLoop());
    output.writeSettings(
        new Http2Settings()
            .maxConcurrentStreams(StreamTable.MAX_STREAM_COUNT)
            .maxHeaderListSize(maxHeaderBytes));
    output.writeWindowUpdate(0, RECEIVE_WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
  }

  /** Returns the stream that serves a new request. It is called on the loop. */
  protected abstract ServerStream createStream(RequestHeaders headers);

  public final Channel getChannel() {
    return channel;
  }

  public final List<ServerStream> listStreams() {
    return streams.listStreams();
  }

  /** Completes on the loop, after a round trip that starts later than this call. */
  public final CompletableFuture<Void> awaitRoundTrip() {
    return Futures.callOnLoop(channel.eventLoop(), probe::joinNextProbe);
  }

  /** Sends the client away, and closes the connection once it has read its responses. */
  public final void shutDownGracefully() {
    runOnLoop(() -> lifetime.shutDownGracefully("app_requested"));
  }

  /** Closes the connection after the responses that are ready. */
  public final void closeNow() {
    runOnLoop(output::closeAfterFlush);
  }

  /** Runs {@code task} later, unless the loop has stopped, which closes the connection. */
  public final void runOnLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException stopped) {
      LOGGER.debug("The loop of {} has stopped", channel, stopped);
    }
  }

  final FrameOutput getOutput() {
    return output;
  }

  final StreamTable getStreams() {
    return streams;
  }

  private void readFrames(ChannelHandlerContext context, ByteBuf input) {
    try {
      if (hasFailed) {
        input.skipBytes(input.readableBytes());
      } else if (hasPreface || tryReadPreface(input)) {
        reader.readFrame(context, input, listener);
      }
    } catch (Http2Exception.StreamException failure) {
      streams.resetStream(failure.streamId(), failure.error());
    } catch (Http2Exception failure) {
      LOGGER.debug("Closing {} after a protocol error", channel, failure);
      hasFailed = true;
      String reason = Objects.requireNonNullElse(failure.getMessage(), "");
      output.writeGoAway(streams.getLastAcceptedStreamId(), failure.error(), reason);
      output.closeAfterFlush();
    }
  }

  /** The preface is a constant and a SETTINGS frame, which the frame reader consumes. */
  private boolean tryReadPreface(ByteBuf input) throws Http2Exception {
    ByteBuf expected = Http2CodecUtil.connectionPrefaceBuf();
    int length = expected.readableBytes();
    int index = input.readerIndex();
    boolean isComplete = input.readableBytes() >= length + FRAME_HEADER_LENGTH;
    if (!ByteBufUtil.equals(input, index, expected, 0, Math.min(length, input.readableBytes()))
        || (isComplete
            && input.getByte(index + length + FRAME_TYPE_OFFSET) != Http2FrameTypes.SETTINGS)) {
      throw connectionError(PROTOCOL_ERROR, "This port serves only gRPC over HTTP/2.");
    }
    if (isComplete) {
      input.skipBytes(length);
      hasPreface = true;
    }
    return isComplete;
  }

  private final class FrameDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
      lifetime.recordRead();
      readFrames(context, input);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (channel.isWritable()) {
        output.resumeWaiters();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      hasFailed = true;
      super.channelInactive(context);
      lifetime.cancelTimers();
      streams.abortStreams();
      reader.close();
      output.releaseMemory();
    }

    /** A reset connection and a failed TLS handshake are I/O errors. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      boolean isExpected =
          Throwables.getCausalChain(failure).stream().anyMatch(IOException.class::isInstance);
      LOGGER
          .atLevel(isExpected ? Level.DEBUG : Level.ERROR)
          .setCause(failure)
          .log("Closing {} after a failure", channel);
      hasFailed = true;
      output.closeAfterFlush();
    }
  }

  private final class FrameListener extends Http2FrameAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext context, int streamId, Http2Headers sink, int padding, boolean isLast)
        throws Http2Exception {
      streams.readHeaders(streamId, headers, isLast);
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers sink,
        int dependencyId,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isLast)
        throws Http2Exception {
      streams.readHeaders(streamId, headers, isLast);
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast)
        throws Http2Exception {
      int byteCount = data.readableBytes() + padding;
      consumedWindowBytes += byteCount;
      if (consumedWindowBytes >= RECEIVE_WINDOW_BYTES / 2) {
        output.writeWindowUpdate(0, consumedWindowBytes);
        consumedWindowBytes = 0;
      }
      streams.readData(streamId, data, padding, isLast);
      return byteCount;
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode)
        throws Http2Exception {
      streams.readReset(streamId);
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int byteCount)
        throws Http2Exception {
      if (streamId == 0) {
        output.addConnectionWindow(byteCount);
      } else {
        streams.readWindowUpdate(streamId, byteCount);
      }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      Integer windowBytes = settings.initialWindowSize();
      if (windowBytes != null) {
        streams.setInitialSendWindow(windowBytes);
      }
      output.acknowledgeSettings(settings);
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long payload) throws Http2Exception {
      lifetime.checkPingRate();
      output.writePing(/* isAcknowledgement= */ true, payload);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long payload) {
      probe.readAcknowledgement(payload);
      lifetime.readPingAcknowledgement(payload);
    }

    @Override
    public void onPushPromiseRead(
        ChannelHandlerContext context, int streamId, int promisedId, Http2Headers sink, int padding)
        throws Http2Exception {
      throw connectionError(PROTOCOL_ERROR, "A client cannot push a stream.");
    }
  }
}
