package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.reconciliation.DirtyFlag;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.Subscription;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.PartitionMetrics;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.function.Predicate;

/** Adds one partition's unfinished work to the node's gauges, recounted after it has changed. */
final class BacklogGauges {
  private static final Duration RECOUNT_DELAY = Duration.ofSeconds(10);

  private final LeaderSession session;
  private final PartitionMetrics metrics;
  private final NamespaceDirectory directory;
  private final Subscription directorySubscription;
  private Backlog published = new Backlog(0, 0);
  private boolean isRecountScheduled;

  private record Backlog(long rebuildingCount, long pendingInputCount) {}

  BacklogGauges(WorkflowStore store) {
    this.session = store.getSession();
    this.metrics = store.getContext().getMetrics();
    this.directory = store.getContext().getDirectory();
    this.directorySubscription =
        directory.addListener(
            namespace -> {
              if (namespace.getDeleted()) {
                session.getLoop().execute(this::scheduleRecount);
              }
            });
  }

  void scheduleRecount() {
    if (!isRecountScheduled) {
      isRecountScheduled = true;
      session.getLoop().schedule(RECOUNT_DELAY, this::recountBacklog);
    }
  }

  void close() {
    directorySubscription.cancel();
    publishBacklog(new Backlog(0, 0));
  }

  private void recountBacklog() {
    isRecountScheduled = false;
    Futures.handleOutcome(
        session.awaitCommit().thenCompose(_ -> session.readBulk(this::readBacklog)),
        (backlog, failure) -> {
          if (failure != null) {
            Failures.reportFailure("the reconciliation backlog", failure);
          } else if (session.isOpen()) {
            publishBacklog(backlog);
          }
        });
  }

  private void publishBacklog(Backlog backlog) {
    metrics
        .rebuildingWorkflows()
        .addAndGet(backlog.rebuildingCount() - published.rebuildingCount());
    metrics.pendingInputs().addAndGet(backlog.pendingInputCount() - published.pendingInputCount());
    published = backlog;
  }

  private Backlog readBacklog(KeyValueReader reader) {
    return new Backlog(
        countRows(
            reader,
            PartitionTable.RECONCILIATION,
            value -> StoredRows.parseRow(DirtyFlag.parser(), value).getRebuilding()),
        countRows(reader, PartitionTable.PENDING_INPUT, _ -> true));
  }

  private long countRows(KeyValueReader reader, PartitionTable table, Predicate<byte[]> filter) {
    long[] rowCount = {0};
    reader.scan(
        table.startKey().build(),
        table.startKey().buildPrefixEnd(),
        (key, value) -> {
          rowCount[0] += filter.test(value) && !isInDeletedNamespace(key) ? 1 : 0;
          return true;
        });
    return rowCount[0];
  }

  private boolean isInDeletedNamespace(byte[] rowKey) {
    KeyParser parser = new KeyParser(rowKey);
    parser.readByte();
    NamespaceRecord namespace = directory.findById(parser.readString());
    return namespace != null && namespace.getDeleted();
  }
}
