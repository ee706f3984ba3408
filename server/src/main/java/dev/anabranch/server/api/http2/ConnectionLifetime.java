package dev.anabranch.server.api.http2;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.anabranch.cluster.runtime.Futures;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** Ends a connection that is old, silent or pings too often. Confined to its loop. */
final class ConnectionLifetime {
  private static final long KEEPALIVE_INTERVAL_NANOS = MINUTES.toNanos(1);
  private static final long KEEPALIVE_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long KEEPALIVE_PAYLOAD = 0;

  /** SDKs ping as often as every 10 s, also with no call open. */
  private static final long MIN_PING_INTERVAL_NANOS = SECONDS.toNanos(5);

  private static final int MAX_EARLY_PING_COUNT = 2;

  /** Reconnecting spreads clients over restarted and added nodes. */
  private static final long MAX_AGE_NANOS = MINUTES.toNanos(5);

  private static final long MAX_AGE_JITTER_NANOS = MAX_AGE_NANOS / 10;

  /** Outlasts a poll. */
  private static final long MAX_AGE_GRACE_SECONDS = 70;

  private static final long DELIVERY_PAYLOAD = 1;

  /** Outlasts the deadline of a poll, after which its client discards the response. */
  private static final long DELIVERY_TIMEOUT_SECONDS = 70;

  private enum State {
    OPEN,
    /** The client has been sent away, and the open streams continue. */
    DRAINING,
    /** The last response is written, and the client has yet to read it. */
    DELIVERING,
    CLOSED
  }

  private final FrameOutput output;
  private final StreamTable streams;
  private final ConnectionProbe probe;
  private final EventExecutor loop;
  private Future<?> keepaliveTimer;
  private Future<?> ageTimer;
  private long lastReadNanos;
  private long lastPingNanos;
  private long writeCountAtLastPing = -1;
  private int earlyPingCount;
  private State state = State.OPEN;

  ConnectionLifetime(
      FrameOutput output, StreamTable streams, ConnectionProbe probe, EventExecutor loop) {
    this.output = output;
    this.streams = streams;
    this.probe = probe;
    this.loop = loop;
    lastReadNanos = loop.ticker().nanoTime();
    keepaliveTimer = loop.schedule(this::checkSilence, KEEPALIVE_INTERVAL_NANOS, NANOSECONDS);
    long jitterNanos =
        ThreadLocalRandom.current().nextLong(-MAX_AGE_JITTER_NANOS, MAX_AGE_JITTER_NANOS);
    ageTimer = loop.schedule(this::expireConnection, MAX_AGE_NANOS + jitterNanos, NANOSECONDS);
  }

  void recordRead() {
    lastReadNanos = loop.ticker().nanoTime();
  }

  /** A client can ping after each part of a response, as those that estimate the bandwidth do. */
  void checkPingRate() throws Http2Exception {
    if (output.getResponseWriteCount() != writeCountAtLastPing) {
      writeCountAtLastPing = output.getResponseWriteCount();
      earlyPingCount = 0;
    } else if (lastReadNanos - lastPingNanos < MIN_PING_INTERVAL_NANOS) {
      if (++earlyPingCount > MAX_EARLY_PING_COUNT) {
        // gRPC clients match this text, and then ping less often.
        throw Http2Exception.connectionError(Http2Error.ENHANCE_YOUR_CALM, "too_many_pings");
      }
      return;
    }
    lastPingNanos = lastReadNanos;
  }

  /** The second GOAWAY follows a round trip, so that it refuses no stream that was in flight. */
  void shutDownGracefully(String reason) {
    if (state != State.OPEN) {
      return;
    }
    state = State.DRAINING;
    output.writeGoAway(Integer.MAX_VALUE, Http2Error.NO_ERROR, reason);
    Futures.handleOutcome(
        probe.joinNextProbe(),
        (_, _) -> {
          output.writeGoAway(streams.getLastAcceptedStreamId(), Http2Error.NO_ERROR, reason);
          streams.drainStreams(this::awaitDelivery);
        });
  }

  void readPingAcknowledgement(long payload) {
    if (state == State.DELIVERING && payload == DELIVERY_PAYLOAD) {
      output.closeAfterFlush();
    }
  }

  void cancelTimers() {
    state = State.CLOSED;
    keepaliveTimer.cancel(false);
    ageTimer.cancel(false);
  }

  private void expireConnection() {
    shutDownGracefully("max_age");
    ageTimer = loop.schedule(this::endGracePeriod, MAX_AGE_GRACE_SECONDS, SECONDS);
  }

  private void endGracePeriod() {
    streams.abortIncompleteResponses();
    awaitDelivery();
  }

  /**
   * A closed socket answers the client's next frame with a TCP reset, which discards the bytes in
   * transit (RFC 9112, 9.6). The acknowledgement of a ping proves that there are none, also behind
   * a TCP proxy.
   */
  private void awaitDelivery() {
    if (state == State.DRAINING) {
      state = State.DELIVERING;
      output.writePing(/* isAcknowledgement= */ false, DELIVERY_PAYLOAD);
      ageTimer.cancel(false);
      ageTimer = loop.schedule(output::closeAfterFlush, DELIVERY_TIMEOUT_SECONDS, SECONDS);
    }
  }

  private void checkSilence() {
    long silentNanos = loop.ticker().nanoTime() - lastReadNanos;
    if (silentNanos < KEEPALIVE_INTERVAL_NANOS) {
      keepaliveTimer =
          loop.schedule(this::checkSilence, KEEPALIVE_INTERVAL_NANOS - silentNanos, NANOSECONDS);
      return;
    }
    output.writePing(/* isAcknowledgement= */ false, KEEPALIVE_PAYLOAD);
    long readNanos = lastReadNanos;
    keepaliveTimer =
        loop.schedule(() -> requireReadAfter(readNanos), KEEPALIVE_TIMEOUT_NANOS, NANOSECONDS);
  }

  private void requireReadAfter(long readNanos) {
    if (lastReadNanos == readNanos) {
      output.closeAfterFlush();
    } else {
      checkSilence();
    }
  }
}
