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
 */
public record ServerOptions(
    boolean restored,
    boolean insecure,
    @Nullable Path backupDirectory,
    boolean allSitesLost,
    @Nullable Path configFile) {
  public ServerOptions(boolean restored, boolean insecure) {
    this(restored, insecure, null, false, null);
  }
}
