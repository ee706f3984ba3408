package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects batches in memory, and writes them to another store as one sorted batch, before a read
 * or when they reach a size. A commit then costs its loop no native call, and a row that each
 * commit replaces is inserted once. See journal/step-cost.md.
 *
 * <p>Whole batches are passed on in order, so a crash still keeps a prefix of them. A read first
 * waits for a write that another thread is passing on, so it sees every earlier batch. Batches stay
 * buffered if that write fails, and every later read then repeats it.
 */
public final class BufferedStore implements KeyValueStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BufferedStore.class);
  private static final int MAX_BUFFERED_BYTES = 256 << 10;

  /** A writer that finds this much waits for the target. */
  private static final int STALL_BYTES = 16 << 20;

  private final KeyValueStore target;
  private volatile Executor drainExecutor = Runnable::run;

  private final Object bufferLock = new Object();
  private final List<RecordedBatch> bufferedBatches = new ArrayList<>();
  private long bufferedBytes;

  /** Taken before {@code bufferLock}, and held while the target is written. */
  private final Object drainLock = new Object();

  private final List<RecordedBatch> drainingBatches = new ArrayList<>();

  public BufferedStore(KeyValueStore target) {
    this.target = target;
  }

  /** Passes a full buffer on in a task of {@code executor}, and no longer in the writing thread. */
  public void setDrainExecutor(Executor executor) {
    drainExecutor = executor;
  }

  @Override
  public void write(Consumer<KeyValueWriter> batch) {
    var recorded = new RecordedBatch();
    batch.accept(recorded);
    long previousBytes;
    synchronized (bufferLock) {
      bufferedBatches.add(recorded);
      previousBytes = bufferedBytes;
      bufferedBytes += recorded.byteCount;
    }
    if (previousBytes >= STALL_BYTES) {
      drainBuffer();
    } else if (previousBytes < MAX_BUFFERED_BYTES
        && previousBytes + recorded.byteCount >= MAX_BUFFERED_BYTES) {
      drainExecutor.execute(this::drainBuffer);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    drainBuffer();
    return target.get(key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    drainBuffer();
    target.scan(startKey, endKey, visitor);
  }

  @Override
  public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    drainBuffer();
    target.scanReverse(startKey, endKey, visitor);
  }

  @Override
  public Snapshot openSnapshot() {
    drainBuffer();
    return target.openSnapshot();
  }

  @Override
  public void flush() {
    drainBuffer();
    target.flush();
  }

  /** Also closes a target that refuses writes, as a corrupt one does. That equals a crash. */
  @Override
  public void close() {
    try {
      drainBuffer();
    } catch (RuntimeException exception) {
      LOGGER.warn("Closing the store without its buffered batches: {}", exception.toString());
    }
    target.close();
  }

  private void drainBuffer() {
    synchronized (drainLock) {
      synchronized (bufferLock) {
        drainingBatches.addAll(bufferedBatches);
        bufferedBatches.clear();
        bufferedBytes = 0;
      }
      if (!drainingBatches.isEmpty()) {
        target.write(this::mergeBatches);
        drainingBatches.clear();
      }
    }
  }

  private void mergeBatches(KeyValueWriter writer) {
    var merger = new MergingWriter(writer);
    for (RecordedBatch batch : drainingBatches) {
      batch.operations.forEach(operation -> operation.accept(merger));
    }
    merger.flushWrites();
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
