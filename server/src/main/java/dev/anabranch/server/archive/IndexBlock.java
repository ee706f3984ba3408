package dev.anabranch.server.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The 16^{@code level} consecutive batches from {@code firstNumber}, which is a multiple of that
 * count. At level 0 it is one batch.
 */
public record IndexBlock(int level, long firstNumber) {
  static final int BITS_PER_LEVEL = 4;
  static final int FAN_OUT = 1 << BITS_PER_LEVEL;
  static final int MAX_LEVEL = 4;

  /** Returns the fewest blocks that cover the batches before {@code endNumber}, oldest first. */
  public static List<IndexBlock> listBlocks(long endNumber) {
    List<IndexBlock> blocks = new ArrayList<>();
    for (long number = 0; number < endNumber; number = blocks.getLast().getEndNumber()) {
      blocks.add(findLargestBlock(number, endNumber));
    }
    return blocks;
  }

  /** Returns the largest block from {@code firstNumber} that ends by {@code endNumber}. */
  static IndexBlock findLargestBlock(long firstNumber, long endNumber) {
    int level = Math.min(MAX_LEVEL, Long.numberOfTrailingZeros(firstNumber) / BITS_PER_LEVEL);
    while (level > 0 && new IndexBlock(level, firstNumber).getEndNumber() > endNumber) {
      level--;
    }
    return new IndexBlock(level, firstNumber);
  }

  /** Returns the block of {@code level} that has the batch {@code number}. */
  static IndexBlock getEnclosingBlock(int level, long number) {
    int bitCount = BITS_PER_LEVEL * level;
    return new IndexBlock(level, number >> bitCount << bitCount);
  }

  long getEndNumber() {
    return firstNumber + (1L << (BITS_PER_LEVEL * level));
  }

  /** Each level has 16 times as many shards as the one below, so all shards have a similar size. */
  int getShardCount() {
    return level <= 1 ? 1 : 1 << (BITS_PER_LEVEL * (level - 1));
  }

  /** Selects by the leading bits of {@code hash}. */
  int selectShard(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, getShardCount());
  }

  List<IndexBlock> listChildren() {
    long childSize = (getEndNumber() - firstNumber) / FAN_OUT;
    return IntStream.range(0, FAN_OUT)
        .mapToObj(index -> new IndexBlock(level - 1, firstNumber + index * childSize))
        .toList();
  }
}
