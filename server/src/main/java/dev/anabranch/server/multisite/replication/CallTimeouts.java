package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.replication.SiteWatermarks;
import java.time.Duration;

/**
 * The timeouts of a partition's replication calls to one site. After an exchange has timed out, a
 * probe with a long timeout measures the round trip, and the timeouts grow with it. A slow link
 * thus causes lag, and a silent site is still suspected early. Confined to the partition's loop.
 */
final class CallTimeouts {
  private static final Duration MIN_EXCHANGE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_SEGMENT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_TIMEOUT = Duration.ofMinutes(1);

  private final ReplicationSession session;
  private final String site;
  private long roundTripNanos;
  private boolean isProbing;

  CallTimeouts(ReplicationSession session, String site) {
    this.session = session;
    this.site = site;
  }

  Duration getExchangeTimeout() {
    return MIN_EXCHANGE_TIMEOUT.plusNanos(2 * roundTripNanos);
  }

  Duration getSegmentTimeout() {
    return MIN_SEGMENT_TIMEOUT.plusNanos(2 * roundTripNanos);
  }

  void recordExchange(long startNanos) {
    roundTripNanos = Math.min(roundTripNanos, session.getMonotonicNanos() - startNanos);
  }

  void recordFailedExchange(long startNanos) {
    long nowNanos = session.getMonotonicNanos();
    if (isProbing || nowNanos - startNanos < MIN_EXCHANGE_TIMEOUT.toNanos()) {
      return;
    }
    isProbing = true;
    SiteWatermarks probe =
        SiteWatermarks.newBuilder().setSite(session.getLocalSite()).setPartial(true).build();
    session.continueWith(
        session.callPeer(site, ReplicationMethods.EXCHANGE_WATERMARKS, probe, PROBE_TIMEOUT),
        _ -> {
          isProbing = false;
          roundTripNanos = session.getMonotonicNanos() - nowNanos;
        },
        _ -> isProbing = false);
  }
}
