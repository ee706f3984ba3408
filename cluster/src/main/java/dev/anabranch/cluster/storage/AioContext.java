package dev.anabranch.cluster.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.anabranch.cluster.storage.LinuxCalls.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Submits requests with one call of Linux's asynchronous I/O, and waits for them with another. That
 * takes a quarter of the CPU of single calls. Containers permit it by default, unlike {@code
 * io_uring}. One thread uses it at a time. See journal/page-files.md.
 */
final class AioContext implements AutoCloseable {
  static final short IOCB_CMD_PREAD = 0;
  static final short IOCB_CMD_PWRITE = 1;

  // struct iocb of linux/aio_abi.h, on a little-endian processor
  private static final long REQUEST_BYTES = 64;
  private static final long OPCODE_OFFSET = 16;
  private static final long DESCRIPTOR_OFFSET = 20;
  private static final long BUFFER_OFFSET = 24;
  private static final long LENGTH_OFFSET = 32;
  private static final long POSITION_OFFSET = 40;

  // struct io_event, which starts with the first field of its request
  private static final long EVENT_BYTES = 32;
  private static final long RESULT_OFFSET = 16;

  private final MemorySegment requests;
  private final MemorySegment requestAddresses;
  private final MemorySegment events;
  private final long context;
  private int requestCount;

  /** Must not throw. {@code result} is a byte count, or a negated error number. */
  interface CompletionListener {
    void handleCompletion(int requestId, int result);
  }

  AioContext(int maxRequestCount) throws IOException {
    Arena arena = Arena.ofAuto();
    requests = arena.allocate(REQUEST_BYTES * maxRequestCount, Long.BYTES);
    requestAddresses = arena.allocate(JAVA_LONG, maxRequestCount);
    events = arena.allocate(EVENT_BYTES * maxRequestCount, Long.BYTES);
    MemorySegment result = arena.allocate(JAVA_LONG);
    LinuxCalls.invokeCall(SystemCall.IO_SETUP, maxRequestCount, result.address());
    context = result.get(JAVA_LONG, 0);
  }

  /** Discards the requests that have been added but not run. */
  void clearRequests() {
    requestCount = 0;
  }

  /** The direct {@code buffer} must stay reachable until {@link #runRequests} returns. */
  void addRequest(int requestId, short opcode, int descriptor, long position, ByteBuffer buffer) {
    MemorySegment request = requests.asSlice(requestCount * REQUEST_BYTES, REQUEST_BYTES);
    request.set(JAVA_LONG, 0, requestId);
    request.set(JAVA_SHORT, OPCODE_OFFSET, opcode);
    request.set(JAVA_INT, DESCRIPTOR_OFFSET, descriptor);
    request.set(JAVA_LONG, BUFFER_OFFSET, MemorySegment.ofBuffer(buffer).address());
    request.set(JAVA_LONG, LENGTH_OFFSET, buffer.remaining());
    request.set(JAVA_LONG, POSITION_OFFSET, position);
    requestAddresses.setAtIndex(JAVA_LONG, requestCount++, request.address());
  }

  /**
   * Runs the added requests, and wakes up whenever {@code minEventCount} of them, or all, have
   * completed. Also after a failure, it returns only once the kernel has released every buffer.
   */
  void runRequests(int minEventCount, CompletionListener listener) throws IOException {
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
      clearRequests();
      awaitEvents(submittedCount, minEventCount, listener);
    }
  }

  @Override
  public void close() throws IOException {
    LinuxCalls.invokeCall(SystemCall.IO_DESTROY, context);
  }

  private void awaitEvents(long submittedCount, int minEventCount, CompletionListener listener)
      throws IOException {
    for (long remainingCount = submittedCount; remainingCount > 0; ) {
      long eventCount =
          LinuxCalls.invokeCall(
              SystemCall.IO_GETEVENTS,
              context,
              Math.min(minEventCount, remainingCount),
              remainingCount,
              events.address());
      remainingCount -= eventCount;
      for (long offset = 0; offset < eventCount * EVENT_BYTES; offset += EVENT_BYTES) {
        listener.handleCompletion(
            (int) events.get(JAVA_LONG, offset),
            (int) events.get(JAVA_LONG, offset + RESULT_OFFSET));
      }
    }
  }
}
