package dev.anabranch.protocol;

/** The versions of everything that a node stores or sends: data directory, backup and messages. */
public final class FormatVersions {
  /** The formats of release 0.1.0. */
  public static final int VERSION_1 = 1;

  /** The formats of release 0.2.0. */
  public static final int VERSION_2 = 2;

  /** The formats of release 0.3.0. */
  public static final int VERSION_3 = 3;

  public static final int VERSION_4 = 4;

  /** The oldest version whose data this release reads, and which other sites can still use. */
  public static final int OLDEST_SUPPORTED = VERSION_1;

  /** The version that this release writes to disk and uses within a site. */
  public static final int CURRENT = VERSION_4;

  private FormatVersions() {}

  public static boolean isSupported(int version) {
    return version >= OLDEST_SUPPORTED && version <= CURRENT;
  }
}
