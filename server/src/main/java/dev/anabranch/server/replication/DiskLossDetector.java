package dev.anabranch.server.replication;

import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.server.store.PartitionTable;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Starts the recovery of a restored or empty partition under format version 1. The global leader
 * can then run release 0.1.0, which does not tell a site that it must catch up.
 */
final class DiskLossDetector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ReplicationSession session;
  private boolean isPending;

  DiskLossDetector(ReplicationSession session, boolean isRestored, boolean isEmpty) {
    this.session = session;
    this.isPending = session.context().topology().getSites().size() > 1 && (isRestored || isEmpty);
  }

  static boolean readMark(KeyValueReader reader) {
    return reader.get(buildKey()) != null;
  }

  /** Returns whether every replicated namespace counts as recovering. */
  boolean isPending() {
    return isPending
        && session.context().directory().getFormatVersion() == FormatVersions.VERSION_1;
  }

  /** Once the site has registered, passes the ID of each namespace that must catch up. */
  void start(Consumer<String> recoveryStarter) {
    if (isPending) {
      // Entries can arrive before the site has registered, and before the next leader starts.
      session.leader().put(buildKey(), new byte[0]);
      awaitRegistration(recoveryStarter);
    }
  }

  private void awaitRegistration(Consumer<String> recoveryStarter) {
    if (!session.context().authority().isSiteRegistered()) {
      session.schedule(POLL_INTERVAL, () -> awaitRegistration(recoveryStarter));
      return;
    }
    if (isPending()) {
      session.context().directory().listNamespaces().stream()
          .filter(
              namespace ->
                  namespace.getReplicated()
                      && session.isStoredAt(namespace.getId(), session.getLocalSite()))
          .forEach(namespace -> recoveryStarter.accept(namespace.getId()));
    }
    isPending = false;
    session.leader().delete(buildKey());
  }

  private static byte[] buildKey() {
    return PartitionTable.RESTORED.startKey().build();
  }
}
