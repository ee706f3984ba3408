package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.cluster.storage.ValueFile;
import dev.anabranch.protocol.membership.SiteState;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the {@link SiteState}. It can be fetched again, so no failure is fatal. */
final class SiteStateFile {
  private static final Logger LOG = LoggerFactory.getLogger(SiteStateFile.class);
  private static final int FORMAT_VERSION = 1;

  private final ValueFile file;
  private final ValueFile removalMarker;
  private final Executor writer;

  SiteStateFile(NodeRuntime runtime, Disk disk) {
    this.file = openFile(disk);
    this.removalMarker = new ValueFile(disk, "membership/served-after-removal", FORMAT_VERSION);
    this.writer = runtime.createSerialExecutor("membership-writer");
  }

  /** Blocks. Returns null if there is no intact copy. */
  @Nullable SiteState readState() throws IOException {
    return readState(file);
  }

  static @Nullable SiteState readState(Disk disk) throws IOException {
    return readState(openFile(disk));
  }

  private static ValueFile openFile(Disk disk) {
    return new ValueFile(disk, "membership/site-state", FORMAT_VERSION);
  }

  private static @Nullable SiteState readState(ValueFile file) throws IOException {
    try {
      byte[] value = file.readValue();
      return value == null ? null : SiteState.parseFrom(value);
    } catch (StorageCorruptionException e) {
      LOG.warn("The stored site state is corrupt, and will be fetched from the site", e);
      return null;
    }
  }

  /** Blocks. See {@link #markServedAfterRemoval}. */
  boolean hasServedAfterRemoval() throws IOException {
    try {
      return removalMarker.readValue() != null;
    } catch (StorageCorruptionException _) {
      return true;
    }
  }

  /**
   * Records that the replicas can have writes that the site lacks, so that no later process deletes
   * them. Then it runs {@code callback}.
   */
  void markServedAfterRemoval(Runnable callback) {
    writer.execute(
        () -> {
          try {
            removalMarker.writeValue(new byte[0]);
          } catch (IOException e) {
            LOG.warn("Cannot record that this node has served with a removed ID", e);
          }
          callback.run();
        });
  }

  /** Writes in the background. */
  void writeState(SiteState state) {
    writer.execute(
        () -> {
          try {
            file.writeValue(state.toByteArray());
          } catch (IOException e) {
            LOG.warn("Cannot store version {} of the site state", state.getVersion(), e);
          }
        });
  }
}
