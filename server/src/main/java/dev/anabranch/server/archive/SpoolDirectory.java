package dev.anabranch.server.archive;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.objectstore.ByteSources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The temporary files of histories that exceed a batch's memory until their upload ends. */
public final class SpoolDirectory {
  private static final String DIRECTORY = "archive-spool";

  private final Disk disk;
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong totalReservedBytes = new AtomicLong();

  private SpoolDirectory(Disk disk) {
    this.disk = disk;
  }

  /** Deletes the files of earlier processes. */
  public static SpoolDirectory openDirectory(Disk disk) throws IOException {
    for (String name : disk.listFiles(DIRECTORY)) {
      disk.deleteFile(DIRECTORY + "/" + name);
    }
    return new SpoolDirectory(disk);
  }

  /** Does not block, because the first append creates the file. */
  public SpoolFile createFile() {
    return new SpoolFile(DIRECTORY + "/" + fileCount.incrementAndGet());
  }

  /** Blocking and thread-safe. */
  public final class SpoolFile {
    private final String path;
    private @Nullable DiskFile file;
    private volatile long size;
    private long reservedBytes;
    private boolean isDeleted;

    private SpoolFile(String path) {
      this.path = path;
    }

    public synchronized void appendBytes(ByteString bytes) {
      try {
        DiskFile opened = openFile();
        reserveBytes(bytes.size());
        opened.write(size, bytes.asReadOnlyByteBuffer());
      } catch (IOException failure) {
        throw new UncheckedIOException("cannot write " + path, failure);
      }
      size += bytes.size();
    }

    /**
     * Only an upload lets retention free a full disk, so the files may take half of what is left.
     */
    private void reserveBytes(int byteCount) {
      reservedBytes += byteCount;
      long totalBytes = totalReservedBytes.addAndGet(byteCount);
      long freeBytes = disk.getFreeBytes();
      if (disk.isFull() && totalBytes > freeBytes - byteCount) {
        throw new ApiException(
            Code.RESOURCE_EXHAUSTED,
            "The disk has %d bytes free, which is too little for the temporary copy of a large history."
                .formatted(freeBytes));
      }
    }

    /** Returns the bytes appended so far. Does not block. */
    public ByteSource getContent() {
      return ByteSources.createSource(size, this::readChunk);
    }

    public synchronized void deleteFile() {
      isDeleted = true;
      totalReservedBytes.addAndGet(-reservedBytes);
      reservedBytes = 0;
      try {
        if (file != null) {
          file.close();
          file = null;
          disk.deleteFile(path);
        }
      } catch (IOException failure) {
        throw new UncheckedIOException("cannot delete " + path, failure);
      }
    }

    private synchronized ByteString readChunk(long offset, int length) throws IOException {
      byte[] bytes = new byte[length];
      int byteCount = openFile().read(offset, ByteBuffer.wrap(bytes));
      return UnsafeByteOperations.unsafeWrap(bytes, 0, Math.max(0, byteCount));
    }

    private DiskFile openFile() throws IOException {
      if (isDeleted) {
        throw new ApiException(Code.UNAVAILABLE, "The upload of %s has ended.".formatted(path));
      }
      if (file == null) {
        file = disk.openFile(path);
      }
      return file;
    }
  }
}
