package dev.anabranch.cluster.storage;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Says which rows an {@link ExtentStore} keeps together.
 *
 * @param prefixLength returns the length of the extent key with which a key starts, or 0 if there
 *     is none. No row may have an extent key as its own key. Part of the disk format.
 * @param maxRowBytes a larger value is stored as a plain row
 * @param maxExtentBytes the rows of a larger extent are soon moved to plain rows
 * @param isReplacement tests whether a value can replace a plain row, whose space is then freed. A
 *     lookup for each value would slow the appends.
 */
public record ExtentLayout(
    ToIntFunction<byte[]> prefixLength,
    int maxRowBytes,
    int maxExtentBytes,
    Predicate<byte[]> isReplacement) {
  public ExtentLayout(ToIntFunction<byte[]> prefixLength, int maxRowBytes, int maxExtentBytes) {
    this(prefixLength, maxRowBytes, maxExtentBytes, _ -> false);
  }

  byte @Nullable [] findExtentKey(byte[] key) {
    int length = prefixLength.applyAsInt(key);
    return length == 0 ? null : Arrays.copyOf(key, length);
  }
}
