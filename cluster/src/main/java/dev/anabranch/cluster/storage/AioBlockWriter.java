package dev.anabranch.cluster.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.anabranch.cluster.storage.LinuxCalls.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.List;

/**
 * Submits all writes with one call of Linux's asynchronous I/O, and waits for them with another.
 * That takes a quarter of the CPU of single writes. Containers permit it by default, unlike {@code
 * io_uring}. See journal/page-files.md.
 */
final class AioBlockWriter implements BlockWriter {
  // struct iocb of linux/aio_abi.h, on a little-endian processor
  private static final long REQUEST_BYTES = 64;
  private static final long OPCODE_OFFSET = 16;
  private static final long DESCRIPTOR_OFFSET = 20;
  private static final long BUFFER_OFFSET = 24;
  private static final long LENGTH_OFFSET = 32;
  private static final long POSITION_OFFSET = 40;
  private static final short IOCB_CMD_PWRITE = 1;

  // struct io_event, which starts with the first field of its request
  private static final long EVENT_BYTES = 32;
  private static final long RESULT_OFFSET = 16;

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment requests = allocateArray(REQUEST_BYTES);
  private final MemorySegment requestAddresses = allocateArray(Long.BYTES);
  private final MemorySegment events = allocateArray(EVENT_BYTES);
  private final long context;

  AioBlockWriter() throws IOException {
    MemorySegment result = arena.allocate(JAVA_LONG);
    LinuxCalls.invokeCall(SystemCall.IO_SETUP, MAX_WRITE_COUNT, result.address());
    context = result.get(JAVA_LONG, 0);
  }

  @Override
  public void writeBlocks(List<BlockWrite> writes) throws IOException {
    int requestCount = 0;
    for (int index = 0; index < writes.size(); index++) {
      BlockWrite write = writes.get(index);
      if (write.file() instanceof AlignedFile file) {
        encodeRequest(requestCount++, index, file.getWriteDescriptor(), write);
      } else {
        write.file().write(write.position(), write.blocks());
      }
    }
    long submittedCount = 0;
    try {
      while (submittedCount < requestCount) {
        submittedCount +=
            LinuxCalls.invokeCall(
                SystemCall.IO_SUBMIT,
                context,
                requestCount - submittedCount,
                requestAddresses.address() + submittedCount * Long.BYTES);
      }
    } finally {
      awaitEvents(submittedCount);
      Reference.reachabilityFence(writes);
    }
    for (int index = 0; index < requestCount; index++) {
      finishWrite(events.asSlice(index * EVENT_BYTES), writes);
    }
  }

  @Override
  public void close() throws IOException {
    LinuxCalls.invokeCall(SystemCall.IO_DESTROY, context);
  }

  private MemorySegment allocateArray(long elementBytes) {
    return arena.allocate(elementBytes * MAX_WRITE_COUNT, Long.BYTES);
  }

  private void encodeRequest(int requestIndex, int writeIndex, int descriptor, BlockWrite write) {
    MemorySegment request = requests.asSlice(requestIndex * REQUEST_BYTES, REQUEST_BYTES);
    request.set(JAVA_LONG, 0, writeIndex);
    request.set(JAVA_SHORT, OPCODE_OFFSET, IOCB_CMD_PWRITE);
    request.set(JAVA_INT, DESCRIPTOR_OFFSET, descriptor);
    request.set(JAVA_LONG, BUFFER_OFFSET, MemorySegment.ofBuffer(write.blocks()).address());
    request.set(JAVA_LONG, LENGTH_OFFSET, write.blocks().remaining());
    request.set(JAVA_LONG, POSITION_OFFSET, write.position());
    requestAddresses.setAtIndex(JAVA_LONG, requestIndex, request.address());
  }

  private void awaitEvents(long requestCount) throws IOException {
    for (long eventCount = 0; eventCount < requestCount; ) {
      long remainingCount = requestCount - eventCount;
      eventCount +=
          LinuxCalls.invokeCall(
              SystemCall.IO_GETEVENTS,
              context,
              remainingCount,
              remainingCount,
              events.address() + eventCount * EVENT_BYTES);
    }
  }

  /** A write can end early, for example on a full disk. The rest then reports the cause. */
  private static void finishWrite(MemorySegment event, List<BlockWrite> writes) throws IOException {
    BlockWrite write = writes.get((int) event.get(JAVA_LONG, 0));
    int result = (int) event.get(JAVA_LONG, RESULT_OFFSET);
    if (result < 0) {
      throw new IOException(LinuxCalls.describeError(-result));
    }
    if (result < write.blocks().remaining()) {
      write.file().write(write.position() + result, write.blocks().slice().position(result));
    }
  }
}
