package dev.anabranch.server.multisite.failover;

import com.google.common.primitives.Longs;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.server.namespace.MetadataTable;
import java.time.Duration;

/**
 * Reads the directory once after each restart of the site. Until then its partitions serve nothing,
 * so it must not report itself active even for a namespace that needs no lease. Call it on the loop
 * of the site metadata session.
 */
record RestartConfirmation(
    FailoverContext context, LeaderSession session, SiteDirectory siteDirectory) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** Returns the last confirmed restart ID, or 0. */
  static long readRestartId(KeyValueReader reader) {
    byte[] row = reader.get(MetadataTable.CONFIRMED_RESTART.startKey().build());
    return row == null ? 0 : Longs.fromByteArray(row);
  }

  void start(long confirmedRestartId) {
    if (context.isMultiSite() && session.getRestartId() != confirmedRestartId) {
      siteDirectory.setRestartUnconfirmed(true);
      session.getLoop().execute(this::readDirectory);
    }
  }

  private void readDirectory() {
    Futures.handleOnLoop(
        session.getLoop(),
        context.directoryClient().sendCommand(DirectoryCommand.newBuilder(), CALL_TIMEOUT),
        _ -> {
          session.put(
              MetadataTable.CONFIRMED_RESTART.startKey().build(),
              Longs.toByteArray(session.getRestartId()));
          // The nodes get the stored directory, so it must include the result of the read.
          Futures.runOnSuccess(
              siteDirectory.storeCachedDirectory(),
              () -> siteDirectory.setRestartUnconfirmed(false));
        },
        _ -> session.getLoop().schedule(RETRY_INTERVAL, this::readDirectory));
  }
}
