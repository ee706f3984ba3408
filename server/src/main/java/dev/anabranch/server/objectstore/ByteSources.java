package dev.anabranch.server.objectstore;

import com.google.common.base.Optional;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;

/** Contents that are read as a stream, so that their size is not limited by the heap. */
public final class ByteSources {
  public static final int CHUNK_BYTES = 2 << 20;

  private ByteSources() {}

  /** Reads a part of some content. Blocking. */
  public interface ChunkReader {
    /** Returns exactly {@code length} bytes from {@code offset}. */
    ByteString readChunk(long offset, int length) throws IOException;
  }

  /** Unlike {@link ByteSource#wrap}, it needs no contiguous copy. */
  public static ByteSource wrapBytes(ByteString bytes) {
    return createSource(
        bytes.size(), (offset, length) -> bytes.substring((int) offset, (int) offset + length));
  }

  /** Returns {@code size} bytes, of which each stream holds {@link #CHUNK_BYTES} at a time. */
  public static ByteSource createSource(long size, ChunkReader reader) {
    return new ByteSource() {
      @Override
      public InputStream openStream() {
        return new ChunkStream(size, reader);
      }

      @Override
      public Optional<Long> sizeIfKnown() {
        return Optional.of(size);
      }
    };
  }

  private static final class ChunkStream extends InputStream {
    private final long size;
    private final ChunkReader reader;
    private InputStream chunk = InputStream.nullInputStream();
    private long offset;
    private long chunkEndOffset;

    ChunkStream(long size, ChunkReader reader) {
      this.size = size;
      this.reader = reader;
    }

    @Override
    public int read() throws IOException {
      byte[] target = new byte[1];
      return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) throws IOException {
      if (length == 0 || offset == size) {
        return length == 0 ? 0 : -1;
      }
      if (offset == chunkEndOffset) {
        int chunkLength = (int) Math.min(CHUNK_BYTES, size - offset);
        chunk = reader.readChunk(offset, chunkLength).newInput();
        chunkEndOffset += chunkLength;
      }
      int byteCount = chunk.read(target, targetOffset, length);
      if (byteCount < 0) {
        throw new IOException("the content ends at byte %d of %d".formatted(offset, size));
      }
      offset += byteCount;
      return byteCount;
    }
  }
}
