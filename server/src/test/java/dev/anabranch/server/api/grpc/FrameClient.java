package dev.anabranch.server.api.grpc;

import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A blocking HTTP/2 client of a local listener. It sends only the frames that a test names. */
final class FrameClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();

  record Frame(byte type, Http2Flags flags, int streamId, ByteBuf payload, Http2Headers headers) {
    boolean endsStream() {
      return (type == DATA || type == HEADERS) && flags.endOfStream();
    }
  }

  FrameClient(int port) throws IOException, Http2Exception {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
    socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    writeFrame(SETTINGS, new Http2Flags(), 0, Unpooled.EMPTY_BUFFER);
    readFrame(SETTINGS);
    writeFrame(SETTINGS, new Http2Flags().ack(true), 0, Unpooled.EMPTY_BUFFER);
  }

  static Http2Headers createHeaders(String methodName) {
    return new DefaultHttp2Headers()
        .method("POST")
        .scheme("http")
        .authority("localhost")
        .path("/" + methodName)
        .add("content-type", "application/grpc")
        .add("te", "trailers");
  }

  static ByteBuf encodeMessage(Message message) {
    return Unpooled.buffer()
        .writeByte(0)
        .writeInt(message.getSerializedSize())
        .writeBytes(message.toByteArray());
  }

  void writeCall(int streamId, Http2Headers headers, ByteBuf body)
      throws IOException, Http2Exception {
    writeHeaders(streamId, headers);
    writeFrame(DATA, new Http2Flags().endOfStream(true), streamId, body);
  }

  void writeHeaders(int streamId, Http2Headers headers) throws IOException, Http2Exception {
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(streamId, headers, block);
    writeFrame(HEADERS, new Http2Flags().endOfHeaders(true), streamId, block);
  }

  /** Writes a frame whose payload is one integer: RST_STREAM or WINDOW_UPDATE. */
  void writeIntegerFrame(byte type, int streamId, long value) throws IOException {
    writeFrame(type, new Http2Flags(), streamId, Unpooled.copyInt((int) value));
  }

  void writeFrame(byte type, Http2Flags flags, int streamId, ByteBuf payload) throws IOException {
    ByteBuf frame = Unpooled.buffer();
    Http2CodecUtil.writeFrameHeader(frame, payload.readableBytes(), type, flags, streamId);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frame.writeBytes(payload)));
  }

  /** Returns the frames that precede the acknowledgement of a new ping. */
  List<Frame> readUntilPingAcknowledgement() throws IOException, Http2Exception {
    writeFrame(PING, new Http2Flags(), 0, Unpooled.copyLong(1));
    List<Frame> frames = readUntil(frame -> frame.type() == PING && frame.flags().ack());
    return frames.subList(0, frames.size() - 1);
  }

  /** Skips the frames of other types. */
  Frame readFrame(byte type) throws IOException, Http2Exception {
    return readUntil(frame -> frame.type() == type).getLast();
  }

  /** Returns the frames up to the first that satisfies {@code isLast}, including that one. */
  List<Frame> readUntil(Predicate<Frame> isLast) throws IOException, Http2Exception {
    List<Frame> frames = new ArrayList<>();
    do {
      byte[] payload = new byte[input.readUnsignedByte() << Short.SIZE | input.readUnsignedShort()];
      byte type = input.readByte();
      var flags = new Http2Flags((short) input.readUnsignedByte());
      int streamId = input.readInt();
      input.readFully(payload);
      Http2Headers headers =
          type == HEADERS
              ? decoder.decodeHeaders(streamId, Unpooled.wrappedBuffer(payload))
              : EmptyHttp2Headers.INSTANCE;
      frames.add(new Frame(type, flags, streamId, Unpooled.wrappedBuffer(payload), headers));
    } while (!isLast.test(frames.getLast()));
    return frames;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
