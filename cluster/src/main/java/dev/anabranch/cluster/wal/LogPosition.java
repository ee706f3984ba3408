package dev.anabranch.cluster.wal;

/** Packs a segment number and a byte offset into a {@code long} that sorts in log order. */
public final class LogPosition {
  private LogPosition() {}

  public static long create(int segment, int offset) {
    return ((long) segment << Integer.SIZE) | offset;
  }

  public static int getSegment(long position) {
    return (int) (position >>> Integer.SIZE);
  }

  public static int getOffset(long position) {
    return (int) position;
  }
}
