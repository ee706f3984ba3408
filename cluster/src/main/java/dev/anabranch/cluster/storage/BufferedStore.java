package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.cluster.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects batches in memory, and writes them to another store as one batch when they reach a size.
 * A commit then costs its loop no native call, a row that each commit replaces is inserted once,
 * and a read waits for no write. See journal/cold-steps.md.
 *
 * <p>Whole batches are passed on in order, so a crash still keeps a prefix of them. They stay
 * buffered and readable if that write fails, and the next drain repeats it.
 */
public final class BufferedStore implements KeyValueStore {
  public static final int DEFAULT_BUFFER_BYTES = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(BufferedStore.class);

  /** A writer that finds this many times the buffer size waits for the target. */
  private static final int STALL_FACTOR = 16;

  /** Far above what the other writers can have added before they wait. */
  private static final int PRIORITY_STALL_FACTOR = 16 * STALL_FACTOR;

  private static final Duration DRAIN_INTERVAL = Duration.ofSeconds(2);

  private final KeyValueStore target;
  private final int bufferBytes;

  /** Taken before {@code writeLock}, and held while the target is written. */
  private final Object drainLock = new Object();

  private final Object writeLock = new Object();
  private volatile Buffers buffers = new Buffers(new WriteBuffer(), null);
  private volatile Executor drainExecutor = Runnable::run;
  private volatile BooleanSupplier isPriorityWriter = () -> false;
  private long activeBytes;

  private record Buffers(WriteBuffer active, @Nullable WriteBuffer draining) {}

  public BufferedStore(KeyValueStore target, int bufferBytes) {
    this.target = target;
    this.bufferBytes = bufferBytes;
  }

  /** Passes a full buffer on in a task of {@code executor}, and no longer in the writing thread. */
  public void setDrainExecutor(Executor executor) {
    drainExecutor = executor;
  }

  /**
   * Also passes a buffer on that is not full, in a task of {@code loop}. The target frees disk
   * space only for the deletions that it has seen, and those of an idle node never fill the buffer.
   */
  public void drainPeriodically(EventLoop loop) {
    loop.scheduleTick(
        DRAIN_INTERVAL,
        () -> {
          boolean hasWrites;
          synchronized (writeLock) {
            hasWrites = activeBytes > 0;
          }
          if (hasWrites) {
            drainExecutor.execute(this::drainBuffers);
          }
          drainPeriodically(loop);
        });
  }

  /** Lets a thread with few writes, for which {@code isCurrent} is true, pass a stalled target. */
  public void setPriorityWriter(BooleanSupplier isCurrent) {
    isPriorityWriter = isCurrent;
  }

  @Override
  public void write(Consumer<KeyValueWriter> batch) {
    var recorded = new RecordedBatch();
    batch.accept(recorded);
    long previousBytes;
    synchronized (writeLock) {
      WriteBuffer active = buffers.active;
      recorded.operations.forEach(operation -> operation.accept(active));
      active.finishBatch();
      previousBytes = activeBytes;
      activeBytes += recorded.byteCount;
    }
    int stallFactor = isPriorityWriter.getAsBoolean() ? PRIORITY_STALL_FACTOR : STALL_FACTOR;
    if (previousBytes >= (long) stallFactor * bufferBytes) {
      drainBuffers();
    } else if (previousBytes < bufferBytes && previousBytes + recorded.byteCount >= bufferBytes) {
      drainExecutor.execute(this::drainBuffers);
    }
  }

  /**
   * Repeats if a drain begins or ends meanwhile: the target could then be newer than the buffers.
   */
  @Override
  public Snapshot openSnapshot() {
    while (true) {
      Buffers current = buffers;
      Snapshot base = target.openSnapshot();
      if (current.equals(buffers)) {
        KeyValueReader older = current.draining == null ? base : current.draining.createView(base);
        return new ReaderSnapshot(base, current.active.createView(older));
      }
      base.close();
    }
  }

  @Override
  public double getWritePressure() {
    return target.getWritePressure();
  }

  @Override
  public void flush() {
    drainBuffers();
    target.flush();
  }

  @Override
  public void flushPaced() {
    drainBuffers();
    target.flushPaced();
  }

  /** Also closes a target that refuses writes, as a corrupt one does. That equals a crash. */
  @Override
  public void close() {
    try {
      drainBuffers();
    } catch (RuntimeException exception) {
      LOGGER.warn("Closing the store without its buffered batches: {}", exception.toString());
    }
    target.close();
  }

  private void drainBuffers() {
    synchronized (drainLock) {
      writeDrainingBuffer();
      synchronized (writeLock) {
        buffers = new Buffers(new WriteBuffer(), buffers.active);
        activeBytes = 0;
      }
      writeDrainingBuffer();
    }
  }

  private void writeDrainingBuffer() {
    Buffers current = buffers;
    if (current.draining != null) {
      target.write(current.draining::replayWrites);
      buffers = new Buffers(current.active, null);
    }
  }

  private static final class RecordedBatch implements KeyValueWriter {
    private final List<Consumer<KeyValueWriter>> operations = new ArrayList<>();
    private long byteCount;

    @Override
    public void put(byte[] key, byte[] value) {
      operations.add(writer -> writer.put(key, value));
      byteCount += key.length + value.length;
    }

    @Override
    public void delete(byte[] key) {
      operations.add(writer -> writer.delete(key));
      byteCount += key.length;
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      checkArgument(Arrays.compareUnsigned(startKey, endKey) <= 0, "endKey precedes startKey");
      operations.add(writer -> writer.deleteRange(startKey, endKey));
      byteCount += startKey.length + endKey.length;
    }
  }
}
