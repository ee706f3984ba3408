package dev.anabranch.server.namespace;

import static com.google.common.base.Preconditions.checkArgument;

/** Assigns failover versions to sites, so that each version has one writer. */
public final class FailoverVersions {
  /** The modulus of all versions, and therefore the maximum site count of a deployment. */
  public static final int INCREMENT = 10;

  private FailoverVersions() {}

  /** Returns the index of the site that writes {@code version}. */
  public static int getSiteIndex(long version) {
    return (int) (version % INCREMENT);
  }

  /** Returns the first version of a namespace that is created at the site {@code siteIndex}. */
  public static long getInitialVersion(int siteIndex) {
    return getNextVersion(INCREMENT - 1, siteIndex);
  }

  /** Returns whether a namespace can have had a version before {@code version}. */
  public static boolean hasPredecessor(long version) {
    return version > getInitialVersion(0);
  }

  /** Returns a version of the same site that exceeds those of 1,000 later failovers. */
  public static long skipUnknownVersions(long version) {
    return version + 1_000L * INCREMENT;
  }

  /**
   * Returns the version of a declaration at the wall-clock time {@code nowMillis}. Nothing but the
   * time distinguishes two declarations on the same copy of a site's disks.
   */
  public static long getDeclaredVersion(long highestVersion, int siteIndex, long nowMillis) {
    return getNextVersion(skipUnknownVersions(highestVersion) + nowMillis * INCREMENT, siteIndex);
  }

  /**
   * Returns whether a declaration or a restore lies between two versions: no failover skips as
   * many.
   */
  public static boolean spansLoss(long earlierVersion, long laterVersion) {
    return laterVersion >= skipUnknownVersions(earlierVersion);
  }

  /** Returns the least version above {@code version} that belongs to the site {@code siteIndex}. */
  public static long getNextVersion(long version, int siteIndex) {
    checkArgument(
        siteIndex >= 0 && siteIndex < INCREMENT,
        "siteIndex must be between 0 and %s: %s",
        INCREMENT - 1,
        siteIndex);
    long candidate = version - getSiteIndex(version) + siteIndex;
    return candidate > version ? candidate : candidate + INCREMENT;
  }
}
