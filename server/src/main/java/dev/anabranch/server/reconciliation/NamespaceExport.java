package dev.anabranch.server.reconciliation;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.PartitionTable;
import dev.anabranch.server.partition.WorkflowRows;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.replication.TransitionSink.ExportPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads all transitions of a namespace in key order, in which parents precede children. */
final class NamespaceExport {
  private static final int PAGE_SIZE = 2048;
  private static final int PAGE_COST = 256;

  private NamespaceExport() {}

  static CompletableFuture<ExportPage> readPage(
      WorkflowStore store, String namespaceId, ByteString cursor) {
    return store
        .getPacer()
        .acquire(PAGE_COST)
        .thenCompose(_ -> store.getSession().read(reader -> scanRows(reader, namespaceId, cursor)));
  }

  private static ExportPage scanRows(KeyValueReader reader, String namespaceId, ByteString cursor) {
    List<Transition> transitions = new ArrayList<>();
    ByteString nextCursor =
        new NamespaceScan(reader, PartitionTable.TRANSITION, namespaceId)
            .scanPage(
                cursor,
                PAGE_SIZE,
                (_, value) -> transitions.add(WorkflowRows.parseRow(Transition.parser(), value)));
    return new ExportPage(transitions, nextCursor);
  }
}
