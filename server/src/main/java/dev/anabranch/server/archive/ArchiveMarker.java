package dev.anabranch.server.archive;

import com.google.protobuf.ByteString;
import dev.anabranch.server.objectstore.ObjectStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The object that distinguishes a namespace's archive from another one at the same URL, and from an
 * empty mount point. Its second line is the archive's ID, which release 0.4.0 did not write.
 */
record ArchiveMarker(ObjectStore store, String namespaceId) {
  private static final String FIRST_LINE = Manifest.FORMAT_VERSION + "\n";
  private static final int MAX_BYTES = 256;

  String getKey() {
    return namespaceId + "/anabranch-archive";
  }

  /** Returns false if the marker exists. */
  boolean createMarker(String archiveId) {
    return store.createObject(getKey(), ByteString.copyFromUtf8(FIRST_LINE + archiveId));
  }

  /** Returns null if the marker is missing. */
  @Nullable String readId() throws IOException {
    ByteString content = store.readRange(getKey(), 0, MAX_BYTES);
    if (content == null) {
      return null;
    }
    String text = content.toStringUtf8();
    if (!text.startsWith(FIRST_LINE)) {
      throw new IOException("it does not start with the format version " + FIRST_LINE.strip());
    }
    return text.substring(FIRST_LINE.length()).strip();
  }

  /** An empty {@code expectedId} matches every marker. */
  void requireId(String expectedId) throws IOException {
    String archiveId = readId();
    if (archiveId == null) {
      throw new IOException("it is missing; all nodes must reach the same store");
    }
    if (!expectedId.isEmpty() && !expectedId.equals(archiveId)) {
      throw new IOException(
          "it has the ID '%s' instead of '%s'; all nodes must reach the same store"
              .formatted(archiveId, expectedId));
    }
  }
}
