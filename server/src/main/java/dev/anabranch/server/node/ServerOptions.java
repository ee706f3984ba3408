package dev.anabranch.server.node;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The command-line switches of a server.
 *
 * @param restored whether the data directory is an old copy
 * @param insecure whether to listen beyond loopback without TLS and authentication
 * @param backupDirectory the backup with which an empty site is founded
 * @param allSitesLost whether the namespaces are restored from that backup too
 * @param configFile the file from which API keys are reloaded, or null if they are fixed
 * @param acceptDataLoss whether the data that this node has lost is given up
 */
public record ServerOptions(
    boolean restored,
    boolean insecure,
    @Nullable Path backupDirectory,
    boolean allSitesLost,
    @Nullable Path configFile,
    boolean acceptDataLoss) {
  public ServerOptions(
      boolean restored,
      boolean insecure,
      @Nullable Path backupDirectory,
      boolean allSitesLost,
      @Nullable Path configFile) {
    this(restored, insecure, backupDirectory, allSitesLost, configFile, false);
  }

  public ServerOptions(boolean restored, boolean insecure) {
    this(restored, insecure, null, false, null);
  }

  /** Returns the options for a restart of a node that has joined its site. */
  ServerOptions withoutRecoveryOptions() {
    return new ServerOptions(restored, insecure, null, false, configFile);
  }
}
