package dev.anabranch.simulator.environment;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import dev.anabranch.cluster.storage.AppendableStore;
import dev.anabranch.cluster.storage.KeyBuilder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's handle to the rows of a {@link VirtualDisk}. */
final class VirtualStore implements AppendableStore {
  private final VirtualDisk disk;
  private final VirtualProcess process;

  VirtualStore(VirtualDisk disk, VirtualProcess process) {
    this.disk = disk;
    this.process = process;
  }

  @Override
  public void writeWithAppends(Consumer<? super AppendingWriter> batch) {
    Batch writer = new Batch(disk.readRows(process));
    batch.accept(writer);
    disk.writeRows(process, writer.rows);
  }

  @Override
  public void flush() {
    disk.flushRows(process);
  }

  @Override
  public Snapshot openSnapshot() {
    return new TreeSnapshot(disk.readRows(process));
  }

  @Override
  public void close() {
    if (process.isAlive()) {
      flush();
    }
  }

  private static final class Batch implements AppendingWriter {

    private RowTree rows;

    Batch(RowTree rows) {
      this.rows = rows;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      rows = rows.put(key, value);
    }

    @Override
    public void append(byte[] key, byte[] suffix) {
      byte[] value = rows.get(key);
      put(key, value == null ? suffix : Bytes.concat(value, suffix));
    }

    @Override
    public void delete(byte[] key) {
      rows = rows.deleteRange(key, KeyBuilder.getSuccessor(key));
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      checkArgument(Arrays.compareUnsigned(startKey, endKey) <= 0, "endKey precedes startKey");
      rows = rows.deleteRange(startKey, endKey);
    }
  }

  private final class TreeSnapshot implements Snapshot {
    private final RowTree rows;
    private boolean isClosed;

    TreeSnapshot(RowTree rows) {
      this.rows = rows;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      disk.reportRead(key);
      return getRows().get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      disk.reportRead(startKey);
      getRows()
          .scan(
              startKey,
              endKey,
              (key, value) -> {
                disk.reportScannedRow(key);
                return visitor.visit(key, value);
              });
    }

    @Override
    public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      disk.reportRead(startKey);
      getRows().scanReverse(startKey, endKey, visitor);
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private RowTree getRows() {
      checkState(!isClosed, "the snapshot is closed");
      return rows;
    }
  }
}
