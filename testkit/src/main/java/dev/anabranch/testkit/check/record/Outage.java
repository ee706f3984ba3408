package dev.anabranch.testkit.check.record;

/**
 * The kill of the active {@code site} after its replication was held.
 *
 * @param startMillis when all earlier faults had been reconciled
 * @param takeoverMillis when every partition of another site was writable
 * @param endMillis when {@code site} had returned and reconciled, or just before its retirement
 * @param isPermanent whether {@code site} was retired, so that its lag window is lost
 */
public record Outage(
    String site,
    long startMillis,
    long holdMillis,
    long killMillis,
    long takeoverMillis,
    long endMillis,
    boolean isPermanent) {
  /** Covers the transitions that were in flight when the hold began. */
  private static final long MAX_LAG_MILLIS = 1_000;

  /** Returns whether only {@code site} can have stored the effect of {@code call}. */
  public boolean canStrand(Call call) {
    return call.endMillis() >= holdMillis - MAX_LAG_MILLIS
        && call.site().equals(site)
        && call.startMillis() <= killMillis;
  }
}
