package dev.anabranch.cluster.transport.tcp;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into length-prefixed frames, and copies each byte once. */
final class FrameDecoder {
  private int headerByteCount;
  private int frameLength;
  private byte @Nullable [] frame;
  private int frameByteCount;

  /**
   * Consumes {@code input} up to the end of the next frame, and returns that frame. Returns null if
   * the input ends first.
   */
  @Nullable ByteString readFrame(ByteBuf input, int maxLength) throws RefusedPeerException {
    if (frame == null) {
      for (; headerByteCount < Integer.BYTES; headerByteCount++) {
        if (!input.isReadable()) {
          return null;
        }
        frameLength = frameLength << Byte.SIZE | input.readUnsignedByte();
      }
      if (frameLength < 0 || frameLength > maxLength) {
        throw new RefusedPeerException(
            "its frame of %s bytes exceeds the limit of %d"
                .formatted(Integer.toUnsignedString(frameLength), maxLength));
      }
      frame = new byte[frameLength];
    }
    int copyLength = Math.min(input.readableBytes(), frame.length - frameByteCount);
    input.readBytes(frame, frameByteCount, copyLength);
    frameByteCount += copyLength;
    if (frameByteCount < frame.length) {
      return null;
    }
    ByteString completeFrame = UnsafeByteOperations.unsafeWrap(frame);
    frame = null;
    headerByteCount = 0;
    frameLength = 0;
    frameByteCount = 0;
    return completeFrame;
  }
}
