package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.lang.ref.Reference;
import java.util.List;

/** Makes all writes of a call in one {@link AioContext}. */
final class AioBlockWriter implements BlockWriter {
  private final AioContext context = new AioContext(MAX_WRITE_COUNT);

  AioBlockWriter() throws IOException {}

  @Override
  public void writeBlocks(List<BlockWrite> writes) throws IOException {
    int[] results = new int[writes.size()];
    context.clearRequests();
    for (int index = 0; index < writes.size(); index++) {
      BlockWrite write = writes.get(index);
      if (write.file() instanceof AlignedFile file) {
        context.addRequest(
            index,
            AioContext.IOCB_CMD_PWRITE,
            file.getDescriptor(),
            write.position(),
            write.blocks());
      }
    }
    try {
      context.runRequests(MAX_WRITE_COUNT, (index, result) -> results[index] = result);
    } finally {
      Reference.reachabilityFence(writes);
    }
    for (int index = 0; index < writes.size(); index++) {
      finishWrite(writes.get(index), results[index]);
    }
  }

  @Override
  public void close() throws IOException {
    context.close();
  }

  /**
   * Writes the part after the first {@code result} bytes: all of a file that is not aligned, or the
   * rest of a write that has ended early, for example on a full disk. That reports the cause.
   */
  private static void finishWrite(BlockWrite write, int result) throws IOException {
    if (result < 0) {
      throw new IOException(LinuxCalls.describeError(-result));
    }
    if (result < write.blocks().remaining()) {
      write.file().write(write.position() + result, write.blocks().slice().position(result));
    }
  }
}
