package dev.anabranch.server.api.http2;

import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.GO_AWAY;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timers and the limits of a connection, on a virtual clock. */
final class Http2ServerConnectionTest {
  private static final Http2Flags NO_FLAGS = new Http2Flags();

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final List<TestStream> streams = new ArrayList<>();

  private Http2ServerConnection connection;

  private record Frame(byte type, int streamId, ByteBuf payload) {}

  private static final class TestStream extends ServerStream {
    final List<Boolean> closeOutcomes = new ArrayList<>();

    TestStream(Http2ServerConnection connection) {
      super(connection);
    }

    void sendResponse(int byteCount) {
      if (!hasResponseEnded()) {
        appendData(
            new DefaultHttp2Headers().status("200"), ByteString.copyFrom(new byte[byteCount]));
        endResponse(null);
      }
    }

    @Override
    protected void readHeaders(RequestHeaders headers) {}

    @Override
    protected void readData(ByteBuf data, boolean isLast) {}

    @Override
    protected void handleTimeout() {
      sendResponse(0);
    }

    @Override
    protected void handleClose(boolean isSent) {
      closeOutcomes.add(isSent);
    }
  }

  @BeforeEach
  void openConnection() {
    channel.freezeTime();
    connection =
        new Http2ServerConnection(channel, /* maxHeaderBytes= */ 1 << 10) {
          @Override
          protected ServerStream createStream(RequestHeaders headers) {
            streams.add(new TestStream(this));
            return streams.getLast();
          }
        };
    assertThat(connection.listStreams()).isEmpty();
    channel.writeInbound(Http2CodecUtil.connectionPrefaceBuf());
    writeFrame(SETTINGS, NO_FLAGS, 0, Unpooled.EMPTY_BUFFER);
    assertThat(readFrames())
        .extracting(Frame::type)
        .containsExactly(SETTINGS, WINDOW_UPDATE, SETTINGS);
  }

  @Test
  void silentClientIsPingedAndThenDisconnected() throws Http2Exception {
    TestStream stream = openStream(1);

    assertThat(advanceTime(60)).extracting(Frame::type).containsExactly(PING);
    assertThat(advanceTime(9)).isEmpty();
    assertThat(channel.isOpen()).isTrue();

    assertThat(advanceTime(1)).isEmpty();
    assertThat(channel.isOpen()).isFalse();
    assertThat(stream.closeOutcomes).containsExactly(false);
  }

  @Test
  void oldConnectionRefusesNewStreamsAndClosesAfterTheGracePeriod() throws Http2Exception {
    TestStream stream = openStream(1);
    int ageSeconds = 0;
    List<Frame> frames = List.of();
    for (; frames.stream().noneMatch(frame -> frame.type() == GO_AWAY); ageSeconds++) {
      frames = advanceTime(1);
      acknowledgePings(frames);
    }
    assertThat(ageSeconds).isBetween(270, 331);
    assertThat(readFrames().getLast().payload().getInt(0)).isEqualTo(1);

    writeHeaders(3, createHeaders());
    assertReset(3, Http2Error.REFUSED_STREAM);

    for (int second = 0; second < 70; second++) {
      assertThat(channel.isOpen()).isTrue();
      acknowledgePings(advanceTime(1));
    }
    assertThat(stream.closeOutcomes).containsExactly(false);
  }

  @Test
  void drainedConnectionStaysOpenUntilItsClientHasReadTheLastResponse() throws Http2Exception {
    TestStream stream = openStreamOnDrainingConnection();

    stream.sendResponse(50_000);
    List<Frame> frames = readFrames();
    for (int second = 0; second < 30; second++) {
      writeFrame(WINDOW_UPDATE, NO_FLAGS, 0, Unpooled.copyInt(1_000));
      assertThat(advanceTime(1)).isEmpty();
      assertThat(channel.isOpen()).isTrue();
    }

    assertThat(frames.getLast().type()).isEqualTo(PING);
    acknowledgePings(frames);
    assertThat(channel.isOpen()).isFalse();
    assertThat(stream.closeOutcomes).containsExactly(true);
  }

  @Test
  void drainedConnectionClosesIfItsClientNeverAcknowledges() throws Http2Exception {
    openStreamOnDrainingConnection().sendResponse(10);
    assertThat(readFrames()).isNotEmpty();

    for (int second = 0; second < 70; second++) {
      writeFrame(WINDOW_UPDATE, NO_FLAGS, 0, Unpooled.copyInt(1));
      advanceTime(1);
    }

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void endOfTheGracePeriodDoesNotTruncateAResponseInTransit() throws Http2Exception {
    TestStream unanswered = openStream(1);
    TestStream answered = openStream(3);
    List<Frame> frames = List.of();
    while (frames.stream().noneMatch(frame -> frame.type() == GO_AWAY)) {
      frames = advanceTime(1);
      acknowledgePings(frames);
    }
    for (int second = 0; second < 69; second++) {
      acknowledgePings(advanceTime(1));
    }

    answered.sendResponse(50_000);
    frames = advanceTime(2);

    assertThat(unanswered.closeOutcomes).containsExactly(false);
    assertThat(channel.isOpen()).isTrue();
    acknowledgePings(frames);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void clientThatReadsNoAcknowledgementIsDisconnected() {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);

    for (int index = 0; index < 10_000; index++) {
      writeFrame(SETTINGS, NO_FLAGS, 0, Unpooled.EMPTY_BUFFER);
    }

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void responseWaitsForTheSocketAndIsNotSentAfterItsReset() throws Http2Exception {
    TestStream cancelled = openStream(1);
    TestStream served = openStream(3);
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    cancelled.sendResponse(10);
    served.sendResponse(10);
    assertThat(readFrames()).isEmpty();

    writeFrame(RST_STREAM, NO_FLAGS, 1, Unpooled.copyInt(8));
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);

    assertThat(readFrames()).extracting(Frame::streamId).containsExactly(3, 3);
    assertThat(cancelled.closeOutcomes).containsExactly(false);
    assertThat(served.closeOutcomes).containsExactly(true);
  }

  @Test
  void timeoutResetsAResponseThatItsClientDoesNotRead() throws Http2Exception {
    TestStream stream = openStream(1);
    stream.setTimeout(SECONDS.toNanos(3));
    stream.sendResponse(1 << 20);
    assertThat(advanceTime(2)).extracting(Frame::type).containsOnly(HEADERS, DATA);

    channel.advanceTimeBy(1, SECONDS);

    assertReset(1, Http2Error.CANCEL);
    assertThat(stream.closeOutcomes).containsExactly(false);
  }

  @Test
  void answeredRequestIsResetWhenItsWindowIsUsedUp() throws Http2Exception {
    openStream(1).sendResponse(0);
    assertThat(readFrames()).extracting(Frame::type).containsExactly(HEADERS, DATA);

    for (int index = 0; index < 5; index++) {
      byte[] data = new byte[ServerStream.INITIAL_WINDOW_BYTES / 5];
      writeFrame(DATA, NO_FLAGS, 1, Unpooled.wrappedBuffer(data));
    }

    assertReset(1, Http2Error.NO_ERROR);
  }

  @ParameterizedTest
  @CsvSource({"Upper, 1", ":other, 1", ":path, 1", "connection, 1", "te, 1", "long, 1000"})
  void invalidHeaderFailsOnlyItsStream(String name, int valueLength) throws Http2Exception {
    writeHeaders(1, createHeaders().add(name, "x".repeat(valueLength)));

    assertReset(1, Http2Error.PROTOCOL_ERROR);
    assertThat(streams).isEmpty();
    assertThat(openStream(3).closeOutcomes).isEmpty();
  }

  @Test
  void everyStreamClosesOnceAndNoWindowIsExceededUnderRandomFrames() throws Http2Exception {
    Random random = new Random(1);
    long connectionWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    for (int streamId = 1; streamId < 4_000; streamId += 2) {
      writeHeaders(streamId, createHeaders());
      TestStream stream = streams.get(Math.max(0, streams.size() - 1 - random.nextInt(20)));
      int byteCount = 1 + random.nextInt(1 << random.nextInt(18));
      switch (random.nextInt(7)) {
        case 0 -> writeFrame(RST_STREAM, NO_FLAGS, stream.id, Unpooled.copyInt(8));
        case 1 -> writeFrame(WINDOW_UPDATE, NO_FLAGS, stream.id, Unpooled.copyInt(byteCount));
        case 2 ->
            writeFrame(DATA, new Http2Flags().endOfStream(true), stream.id, Unpooled.buffer());
        case 3 -> channel.unsafe().outboundBuffer().setUserDefinedWritability(1, byteCount > 100);
        case 4 -> {
          connectionWindow += byteCount;
          writeFrame(WINDOW_UPDATE, NO_FLAGS, 0, Unpooled.copyInt(byteCount));
        }
        default -> stream.sendResponse(byteCount);
      }
      for (Frame frame : readFrames()) {
        connectionWindow -= frame.type() == DATA ? frame.payload().readableBytes() : 0;
      }
      assertThat(connectionWindow).isNotNegative();
    }

    channel.close().syncUninterruptibly();

    assertThat(streams).hasSize(2_000).allMatch(stream -> stream.closeOutcomes.size() == 1);
    assertThat(streams).filteredOn(each -> each.closeOutcomes.getFirst()).hasSizeGreaterThan(100);
  }

  private TestStream openStream(int streamId) throws Http2Exception {
    writeHeaders(streamId, createHeaders());
    return streams.getLast();
  }

  private TestStream openStreamOnDrainingConnection() throws Http2Exception {
    TestStream stream = openStream(1);
    writeFrame(DATA, new Http2Flags().endOfStream(true), 1, Unpooled.buffer());
    connection.shutDownGracefully();
    acknowledgePings(readFrames());
    assertThat(readFrames()).extracting(Frame::type).containsExactly(GO_AWAY);
    return stream;
  }

  private static Http2Headers createHeaders() {
    return new DefaultHttp2Headers(/* validate= */ false).method("POST").scheme("http").path("/");
  }

  private void writeHeaders(int streamId, Http2Headers headers) throws Http2Exception {
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(streamId, headers, block);
    writeFrame(HEADERS, new Http2Flags().endOfHeaders(true), streamId, block);
  }

  private void writeFrame(byte type, Http2Flags flags, int streamId, ByteBuf payload) {
    ByteBuf frame = Unpooled.buffer();
    Http2CodecUtil.writeFrameHeader(frame, payload.readableBytes(), type, flags, streamId);
    channel.writeInbound(frame.writeBytes(payload));
  }

  private void acknowledgePings(List<Frame> frames) {
    for (Frame frame : frames) {
      if (frame.type() == PING) {
        writeFrame(PING, new Http2Flags().ack(true), 0, frame.payload());
      }
    }
  }

  private void assertReset(int streamId, Http2Error error) {
    assertThat(readFrames())
        .containsExactly(new Frame(RST_STREAM, streamId, Unpooled.copyInt((int) error.code())));
  }

  private List<Frame> advanceTime(int seconds) {
    channel.advanceTimeBy(seconds, SECONDS);
    runDueTimers();
    return readFrames();
  }

  /**
   * Outside a channel operation, an embedded channel runs its due timers after each write, so one
   * timer's frame could split another's. A real event loop never does.
   */
  private void runDueTimers() {
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                context.pipeline().remove(this);
                channel.runPendingTasks();
              }
            });
    channel.flush();
  }

  private List<Frame> readFrames() {
    channel.runPendingTasks();
    channel.runPendingTasks();
    ByteBuf bytes = Unpooled.buffer();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      bytes.writeBytes(part);
      part.release();
    }
    List<Frame> frames = new ArrayList<>();
    while (bytes.isReadable()) {
      int length = bytes.readUnsignedMedium();
      byte type = bytes.readByte();
      frames.add(new Frame(type, bytes.skipBytes(1).readInt(), bytes.readSlice(length)));
    }
    return frames;
  }
}
