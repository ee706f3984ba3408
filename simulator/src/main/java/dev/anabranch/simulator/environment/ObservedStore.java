package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.storage.KeyValueWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reports the rows that a node writes, before its store has buffered or rearranged them. */
record ObservedStore(
    KeyValueStore target,
    VirtualProcess process,
    Consumer<List<Map.Entry<byte[], byte[]>>> putListener)
    implements KeyValueStore {
  @Override
  public void write(Consumer<KeyValueWriter> batch) {
    process.requireAlive();
    List<Map.Entry<byte[], byte[]>> puts = new ArrayList<>();
    target.write(writer -> batch.accept(new RecordingWriter(writer, puts)));
    putListener.accept(puts);
  }

  @Override
  public void flush() {
    target.flush();
  }

  @Override
  public Snapshot openSnapshot() {
    return target.openSnapshot();
  }

  @Override
  public void close() {
    if (process.isAlive()) {
      target.close();
    }
  }

  private record RecordingWriter(KeyValueWriter target, List<Map.Entry<byte[], byte[]>> puts)
      implements KeyValueWriter {
    @Override
    public void put(byte[] key, byte[] value) {
      target.put(key, value);
      puts.add(Map.entry(key, value));
    }

    @Override
    public void delete(byte[] key) {
      target.delete(key);
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      target.deleteRange(startKey, endKey);
    }
  }
}
