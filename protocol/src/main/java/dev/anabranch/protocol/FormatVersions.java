package dev.anabranch.protocol;

/** The versions of everything that a node stores or sends: data directory, backup and messages. */
public final class FormatVersions {

  /** The formats of release 0.3.0. */
  public static final int VERSION_3 = 3;

  /** The formats of release 0.4.0. */
  public static final int VERSION_4 = 4;

  public static final int VERSION_5 = 5;

  /** The oldest version whose data directories and backups this release opens: that of 0.1.0. */
  public static final int OLDEST_SUPPORTED = 1;

  /**
   * The oldest version that another site can use. A deployment whose stored version is older has
   * this one, because its nodes refuse every peer that lacks it.
   */
  public static final int OLDEST_PEER = VERSION_3;

  /** The version that this release writes to disk and uses within a site. */
  public static final int CURRENT = VERSION_5;

  private FormatVersions() {}

  public static boolean isSupported(int version) {
    return version >= OLDEST_SUPPORTED && version <= CURRENT;
  }
}
