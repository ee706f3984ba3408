package dev.anabranch.server.node;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.server.api.frontend.ClientListener;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Publishes a node's readiness, and sends its clients elsewhere while it is not ready. Runs on the
 * control loop.
 *
 * <p>The node refuses no call, because a client can have no other address. Connections are closed
 * repeatedly, because a load balancer sends clients back until its own health check has failed.
 */
final class ReadinessMonitor {

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Connections are closed every 500 ms for 4 s, and then every 10 s. */
  private static final int EARLY_CHECK_COUNT = 16;

  private static final int EARLY_CHECKS_PER_CLOSE = 2;
  private static final int LATER_CHECKS_PER_CLOSE = 40;

  /** Lets the GOAWAY frame leave first, so that a worker's next poll uses a new connection. */
  private static final Duration POLL_END_DELAY = Duration.ofMillis(20);

  private final EventLoop loop;
  private final BooleanSupplier readiness;
  private final ClientListener listener;
  private final Runnable endPolls;

  private long failedCheckCount;

  ReadinessMonitor(
      EventLoop loop, BooleanSupplier readiness, ClientListener listener, Runnable endPolls) {
    this.loop = loop;
    this.readiness = readiness;
    this.listener = listener;
    this.endPolls = endPolls;
  }

  void runChecks() {
    if (readiness.getAsBoolean()) {
      listener.setServing(true);
      failedCheckCount = 0;
    } else {
      handleFailedCheck();
    }
    loop.scheduleTick(CHECK_INTERVAL, this::runChecks);
  }

  private void handleFailedCheck() {
    int checksPerClose =
        failedCheckCount <= EARLY_CHECK_COUNT ? EARLY_CHECKS_PER_CLOSE : LATER_CHECKS_PER_CLOSE;
    if (failedCheckCount % checksPerClose == 0) {
      listener.setServing(false);
      listener.closeConnections();
      loop.schedule(POLL_END_DELAY, endPolls);
    }
    failedCheckCount++;
  }
}
