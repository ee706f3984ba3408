package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes all reads of a call in one {@link AioContext}. A slow read delays no other. */
final class AioBlockReader implements BlockReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(AioBlockReader.class);

  private final AioContext context = new AioContext(MAX_READ_COUNT);

  AioBlockReader() throws IOException {}

  @Override
  public void readBlocks(List<BlockRead> reads) {
    List<AlignedFile> retainedFiles = new ArrayList<>(reads.size());
    try {
      context.clearRequests();
      for (int index = 0; index < reads.size(); index++) {
        BlockRead read = reads.get(index);
        if (read.file() instanceof AlignedFile file) {
          int descriptor = file.retainDescriptor();
          retainedFiles.add(file);
          context.addRequest(
              index, AioContext.IOCB_CMD_PREAD, descriptor, read.position(), read.blocks());
        } else {
          BlockReader.readSynchronously(read);
        }
      }
      context.runRequests(1, (index, result) -> finishRead(reads.get(index), result));
    } catch (IOException exception) {
      LOGGER.debug("Cannot submit {} reads", reads.size(), exception);
    } finally {
      retainedFiles.forEach(AlignedFile::releaseDescriptor);
      Reference.reachabilityFence(reads);
    }
  }

  @Override
  public void close() throws IOException {
    context.close();
  }

  private static void finishRead(BlockRead read, int result) {
    if (result == read.blocks().remaining()) {
      read.listener().run();
    }
  }
}
