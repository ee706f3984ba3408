package dev.anabranch.server.api.backup;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.GroupSnapshot;
import dev.anabranch.cluster.consensus.WriteBatch;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.DirectoryStore;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.namespace.SurvivorDeclarations;
import java.util.concurrent.CompletableFuture;

/** A node's copy of the directory, as the rows of the global metadata group. */
final class DirectoryCopySnapshot implements GroupSnapshot {
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final DirectorySnapshot directory;

  DirectoryCopySnapshot(DirectorySnapshot directory) {
    this.directory = directory;
  }

  /** Exceeds 1, the index of the entry with which the other founders start. */
  @Override
  public long getAppliedIndex() {
    return directory.getRevision() + 1;
  }

  @Override
  public CompletableFuture<Void> resumeGroup() {
    return CompletableFuture.completedFuture(null);
  }

  /** {@code startKey} is a namespace ID, or empty for the first chunk. */
  @Override
  public CompletableFuture<StateChunk> readChunk(ByteString startKey) {
    WriteBatch rows = new WriteBatch();
    if (startKey.isEmpty()) {
      DirectoryStore.writeHeader(directory.createDelta(0), rows::put);
    }
    String firstNamespaceId = startKey.toStringUtf8();
    StateChunk.Builder chunk = StateChunk.newBuilder().setLast(true);
    for (NamespaceRecord namespace : directory.listNamespaces()) {
      if (namespace.getId().compareTo(firstNamespaceId) < 0) {
        continue;
      }
      if (rows.getEncodedBytes() >= MAX_CHUNK_BYTES) {
        chunk.setLast(false).setNextKey(namespace.getIdBytes());
        break;
      }
      // The copy can lack failovers whose transitions are in a backup.
      long version = FailoverVersions.skipUnknownVersions(namespace.getFailoverVersion());
      DirectoryStore.writeNamespace(
          SurvivorDeclarations.clearPendingState(namespace).setFailoverVersion(version).build(),
          rows::put);
    }
    return CompletableFuture.completedFuture(chunk.setWrites(rows.drainEncoded()).build());
  }

  @Override
  public void close() {}
}
