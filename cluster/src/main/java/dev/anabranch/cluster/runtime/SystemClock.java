package dev.anabranch.cluster.runtime;

/** The clocks of the operating system. */
public final class SystemClock implements NodeClock {
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  @Override
  public long getBootTimeNanos() {
    return IS_LINUX ? LinuxBootClock.readNanos() : System.nanoTime();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }
}
