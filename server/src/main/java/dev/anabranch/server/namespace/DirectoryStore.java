package dev.anabranch.server.namespace;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * The directory in a metadata group during one leader session: the original in the global group, or
 * the copy in a site's group. Call it on the session's loop.
 */
public final class DirectoryStore {
  private final LeaderSession session;
  private DirectorySnapshot staged;
  private DirectorySnapshot committed;

  private DirectoryStore(LeaderSession session, DirectorySnapshot stored) {
    this.session = session;
    this.staged = stored;
    this.committed = stored;
  }

  public static CompletableFuture<DirectoryStore> loadStore(LeaderSession session) {
    return session
        .read(DirectoryStore::readSnapshot)
        .thenApply(stored -> new DirectoryStore(session, stored));
  }

  /** Returns the directory with all staged changes. It must not leave the session. */
  public DirectorySnapshot getStaged() {
    return staged;
  }

  public DirectorySnapshot getCommitted() {
    return committed;
  }

  /** Stages {@code delta} if it applies to the staged directory. */
  public void stageDelta(DirectoryDelta delta) {
    DirectorySnapshot previous = staged;
    staged = previous.applyDelta(delta);
    if (staged.getRevision() == previous.getRevision()) {
      return;
    }
    delta.getNamespacesList().forEach(namespace -> writeNamespace(namespace, session::put));
    writeHeader(delta, session::put);
  }

  /** Passes the key and value of the row of {@code namespace} to {@code rowWriter}. */
  public static void writeNamespace(
      NamespaceRecord namespace, BiConsumer<byte[], byte[]> rowWriter) {
    rowWriter.accept(
        MetadataTable.NAMESPACE.startKey().addString(namespace.getId()).build(),
        namespace.toByteArray());
  }

  /** Passes the row with the revision and the sites of {@code delta} to {@code rowWriter}. */
  public static void writeHeader(DirectoryDelta delta, BiConsumer<byte[], byte[]> rowWriter) {
    DirectoryDelta header = delta.toBuilder().clearBaseRevision().clearNamespaces().build();
    rowWriter.accept(MetadataTable.DIRECTORY_HEADER.startKey().build(), header.toByteArray());
  }

  /** Completes when everything staged so far is part of {@link #getCommitted}. */
  public CompletableFuture<Void> awaitCommit() {
    DirectorySnapshot awaited = staged;
    // The session completes its futures in call order, so the revision never decreases.
    return session.awaitCommit().thenRun(() -> committed = awaited);
  }

  private static DirectorySnapshot readSnapshot(KeyValueReader reader) {
    byte[] header = reader.get(MetadataTable.DIRECTORY_HEADER.startKey().build());
    if (header == null) {
      return DirectorySnapshot.EMPTY;
    }
    DirectoryDelta.Builder delta = StoredRows.parseRow(DirectoryDelta.parser(), header).toBuilder();
    reader.scan(
        MetadataTable.NAMESPACE.startKey().build(),
        MetadataTable.NAMESPACE.startKey().buildPrefixEnd(),
        (_, value) -> {
          delta.addNamespaces(StoredRows.parseRow(NamespaceRecord.parser(), value));
          return true;
        });
    return DirectorySnapshot.EMPTY.applyDelta(delta.build());
  }
}
