package dev.anabranch.server.api.visibility;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueReader;
import java.util.Arrays;
import java.util.function.Consumer;

/** One snapshot, and the cost that a scan may still incur on it. Reading a posting costs 1. */
final class Slice {
  static final int SEEK_COST = 8;
  private static final int BYTES_PER_COST_UNIT = 256;
  private static final int COMPARISONS_PER_COST_UNIT = 8;

  private final KeyValueReader reader;
  private int remainingCost;

  Slice(KeyValueReader reader, int maxCost) {
    this.reader = reader;
    this.remainingCost = maxCost;
  }

  KeyValueReader getReader() {
    return reader;
  }

  boolean hasBudget() {
    return remainingCost > 0;
  }

  void chargeCost(int cost) {
    remainingCost -= cost;
  }

  void chargeComparisons(int comparisonCount) {
    chargeCost(comparisonCount / COMPARISONS_PER_COST_UNIT);
  }

  void chargeBytes(int byteCount) {
    chargeCost(byteCount / BYTES_PER_COST_UNIT);
  }

  /** Runs {@code action} with the remaining budget divided by {@code divisor}. */
  void runWithShare(int divisor, Consumer<Slice> action) {
    int reservedCost = remainingCost - remainingCost / divisor;
    remainingCost -= reservedCost;
    action.accept(this);
    remainingCost += reservedCost;
  }

  /** Visits the rows from {@code start} to before {@code end}, with keys after {@code prefix}. */
  void scanRows(
      ByteString prefix,
      ByteString start,
      ByteString end,
      boolean isAscending,
      KeyValueReader.RowVisitor visitor) {
    byte[] startKey = prefix.concat(start).toByteArray();
    byte[] endKey = prefix.concat(end).toByteArray();
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return;
    }
    chargeCost(SEEK_COST);
    int prefixLength = prefix.size();
    KeyValueReader.RowVisitor suffixVisitor =
        (key, value) -> {
          chargeCost(1);
          chargeBytes(value.length);
          return visitor.visit(Arrays.copyOfRange(key, prefixLength, key.length), value);
        };
    if (isAscending) {
      reader.scan(startKey, endKey, suffixVisitor);
    } else {
      reader.scanReverse(startKey, endKey, suffixVisitor);
    }
  }
}
