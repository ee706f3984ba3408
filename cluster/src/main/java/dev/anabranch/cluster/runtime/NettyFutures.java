package dev.anabranch.cluster.runtime;

import io.netty.util.concurrent.Future;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The counterpart of {@link Futures#logUnexpectedFailure} for Netty's futures. */
public final class NettyFutures {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyFutures.class);

  private NettyFutures() {}

  /** Logs a failure of {@code future}. An I/O error is expected, and has the debug level. */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
  public static void logFailure(Future<?> future) {
    future.addListener(
        _ -> {
          if (!future.isSuccess() && !future.isCancelled()) {
            Level level = future.cause() instanceof IOException ? Level.DEBUG : Level.ERROR;
            LOGGER.atLevel(level).setCause(future.cause()).log("A network task has failed");
          }
        });
  }
}
