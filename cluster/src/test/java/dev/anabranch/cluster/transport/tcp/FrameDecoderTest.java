package dev.anabranch.cluster.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

final class FrameDecoderTest {
  private static final int MAX_LENGTH = 300;

  @Property(tries = 300)
  void restoresFramesFromAnySegmentation(
      @ForAll @Size(max = 10) List<byte[]> contents,
      @ForAll @IntRange(min = 1, max = 50) int segmentLength)
      throws RefusedPeerException {
    List<ByteString> frames = contents.stream().map(ByteString::copyFrom).toList();
    ByteBuf stream = Unpooled.buffer();
    frames.forEach(frame -> SendQueue.encodeFrame(frame, stream));

    assertThat(decodeStream(stream, segmentLength)).isEqualTo(frames);
  }

  @Property(tries = 2_000)
  void boundsOrRefusesTheFramesOfArbitraryBytes(
      @ForAll byte[] bytes, @ForAll @IntRange(max = 3) int zeroCount) {
    ByteBuf stream = Unpooled.buffer().writeZero(zeroCount).writeBytes(bytes);
    try {
      assertThat(decodeStream(stream, 7)).allMatch(frame -> frame.size() <= MAX_LENGTH);
    } catch (RefusedPeerException refusal) {
      assertThat(refusal).hasMessageContaining("exceeds the limit of " + MAX_LENGTH);
    }
  }

  private static List<ByteString> decodeStream(ByteBuf stream, int segmentLength)
      throws RefusedPeerException {
    FrameDecoder decoder = new FrameDecoder();
    List<ByteString> frames = new ArrayList<>();
    while (stream.isReadable()) {
      ByteBuf segment = stream.readSlice(Math.min(segmentLength, stream.readableBytes()));
      while (segment.isReadable()) {
        Optional.ofNullable(decoder.readFrame(segment, MAX_LENGTH)).ifPresent(frames::add);
      }
    }
    return frames;
  }
}
