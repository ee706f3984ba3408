package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The keys of the node's store that start with a 16-bit {@code number}. Its views hide that. */
record KeySpace(int number) {
  private static final int PREFIX_BYTES = 2;
  private static final byte[] EMPTY_KEY = {};

  KeyValueWriter createWriter(KeyValueWriter store) {
    return new KeyValueWriter() {
      @Override
      public void put(byte[] key, byte[] value) {
        store.put(addPrefix(key), value);
      }

      @Override
      public void delete(byte[] key) {
        store.delete(addPrefix(key));
      }

      @Override
      public void deleteRange(byte[] startKey, byte[] endKey) {
        store.deleteRange(addPrefix(startKey), addPrefix(endKey));
      }
    };
  }

  KeyValueReader createReader(KeyValueReader store) {
    return new KeyValueReader() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return store.get(addPrefix(key));
      }

      @Override
      public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
        store.scan(addPrefix(startKey), addPrefix(endKey), hidePrefix(visitor));
      }

      @Override
      public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
        store.scanReverse(addPrefix(startKey), addPrefix(endKey), hidePrefix(visitor));
      }
    };
  }

  /** Visits the rows from {@code startKey} to the end of the key space. */
  void scanFrom(KeyValueReader store, byte[] startKey, KeyValueReader.RowVisitor visitor) {
    store.scan(addPrefix(startKey), getEndKey(), hidePrefix(visitor));
  }

  void deleteAllRows(KeyValueWriter store) {
    store.deleteRange(addPrefix(EMPTY_KEY), getEndKey());
  }

  byte[] addPrefix(byte[] key) {
    byte[] prefixedKey = new byte[PREFIX_BYTES + key.length];
    prefixedKey[0] = (byte) (number >>> Byte.SIZE);
    prefixedKey[1] = (byte) number;
    System.arraycopy(key, 0, prefixedKey, PREFIX_BYTES, key.length);
    return prefixedKey;
  }

  private byte[] getEndKey() {
    return new KeySpace(number + 1).addPrefix(EMPTY_KEY);
  }

  private static KeyValueReader.SliceVisitor hidePrefix(KeyValueReader.RowVisitor visitor) {
    return (key, bytes, offset, length) ->
        visitor.visitSlice(
            Arrays.copyOfRange(key, PREFIX_BYTES, key.length), bytes, offset, length);
  }
}
