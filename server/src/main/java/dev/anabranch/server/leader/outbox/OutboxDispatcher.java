package dev.anabranch.server.leader.outbox;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a sender running for each workflow of one partition whose outbox is not empty.
 *
 * <p>Every site indexes those workflows in the commit that changes their state. The active site
 * starts a sender when a message is enqueued, and scans the index when it becomes writable or when
 * a sender could not be started or could not finish. The index is a hint: a sender reads its
 * messages from the state.
 */
final class OutboxDispatcher implements GroupLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboxDispatcher.class);
  private static final int MAX_SENDER_COUNT = 1_024;

  /** A namespace can always have this many, because another's senders can wait without end. */
  private static final int RESERVED_SENDER_COUNT = 128;

  private static final int SCAN_PAGE_SIZE = 64;
  private static final Duration RESCAN_DELAY = Duration.ofSeconds(2);
  private static final byte[] EMPTY_VALUE = {};

  private final Partition partition;
  private final OutboxClient client;
  private final NodeRuntime runtime;
  private final Map<WorkflowKey, OutboxSender> senders = new HashMap<>();
  private final Multiset<String> senderNamespaceIds = HashMultiset.create();
  private final Set<String> retainedMessageIds = new HashSet<>();

  /** The namespaces with a scan in progress or scheduled, and whether another must follow it. */
  private final Map<String, Boolean> scans = new HashMap<>();

  private OutboxDispatcher(Partition partition, OutboxClient client, NodeRuntime runtime) {
    this.partition = partition;
    this.client = client;
    this.runtime = runtime;
  }

  static OutboxDispatcher attachTo(Partition partition, OutboxClient client, NodeRuntime runtime) {
    OutboxDispatcher dispatcher = new OutboxDispatcher(partition, client, runtime);
    partition.addStateListener(dispatcher::handleStateChange);
    partition
        .getWriteLease()
        .addWritableListener(
            namespaceId -> {
              dispatcher.retainedMessageIds.clear();
              dispatcher.requestScan(namespaceId, Duration.ZERO);
            });
    return dispatcher;
  }

  Partition getPartition() {
    return partition;
  }

  @Override
  public void close() {
    senders.clear();
    senderNamespaceIds.clear();
  }

  private void handleStateChange(StateChange change, KeyValueWriter writer) {
    List<WorkflowMessage> before = change.before().getOutboxList();
    List<WorkflowMessage> after = change.after().getOutboxList();
    if (before.isEmpty() && !after.isEmpty()) {
      writer.put(PartitionTable.OUTBOX.startKey(change.key()).build(), EMPTY_VALUE);
    } else if (after.isEmpty() && !before.isEmpty()) {
      writer.delete(PartitionTable.OUTBOX.startKey(change.key()).build());
    }
    boolean isDecision = change.cause() == StateChange.Cause.DECISION;
    if (!after.isEmpty() && !(isDecision && before.contains(after.getLast()))) {
      partition.getSession().getLoop().execute(() -> wakeSender(change.key()));
    }
  }

  private void wakeSender(WorkflowKey key) {
    if (!partition.getWriteLease().isWritable(key.namespaceId())) {
      return;
    }
    OutboxSender sender = senders.get(key);
    if (sender == null) {
      if (!canAddSenders(key.namespaceId(), 1, MAX_SENDER_COUNT)) {
        requestScan(key.namespaceId(), RESCAN_DELAY);
        return;
      }
      sender =
          new OutboxSender(
              partition,
              client,
              runtime,
              key,
              retainedMessageIds,
              isComplete -> removeSender(key, isComplete));
      senders.put(key, sender);
      senderNamespaceIds.add(key.namespaceId());
    }
    sender.readMessages();
  }

  private boolean canAddSenders(String namespaceId, int senderCount, int maxSenderCount) {
    return senders.size() + senderCount <= maxSenderCount
        || senderNamespaceIds.count(namespaceId) + senderCount <= RESERVED_SENDER_COUNT;
  }

  private void removeSender(WorkflowKey key, boolean isComplete) {
    senders.remove(key);
    senderNamespaceIds.remove(key.namespaceId());
    if (!isComplete) {
      requestScan(key.namespaceId(), RESCAN_DELAY);
    }
  }

  private void requestScan(String namespaceId, Duration delay) {
    if (scans.containsKey(namespaceId)) {
      scans.put(namespaceId, true);
      return;
    }
    scans.put(namespaceId, false);
    byte[] startKey = PartitionTable.OUTBOX.startKey().addString(namespaceId).build();
    partition.getSession().getLoop().schedule(delay, () -> scanPage(namespaceId, startKey));
  }

  private void scanPage(String namespaceId, byte[] startKey) {
    if (!partition.getWriteLease().isWritable(namespaceId)) {
      scans.remove(namespaceId);
      return;
    }
    // Deferred messages must leave senders for new ones.
    if (!canAddSenders(namespaceId, SCAN_PAGE_SIZE, MAX_SENDER_COUNT * 3 / 4)) {
      partition
          .getSession()
          .getLoop()
          .schedule(RESCAN_DELAY, () -> scanPage(namespaceId, startKey));
      return;
    }
    LeaderSession session = partition.getSession();
    Futures.handleOrHalt(
        runtime,
        session
            .awaitCommit()
            .thenCompose(_ -> session.read(reader -> readKeys(reader, namespaceId, startKey)))
            .thenCompose(
                keys -> partition.getPacer().acquirePermit(keys.size()).thenApply(_ -> keys)),
        keys -> {
          keys.forEach(key -> wakeSender(WorkflowKey.parseKey(key)));
          if (keys.size() == SCAN_PAGE_SIZE) {
            scanPage(namespaceId, KeyBuilder.getSuccessor(keys.getLast()));
          } else if (Boolean.TRUE.equals(scans.remove(namespaceId))) {
            requestScan(namespaceId, RESCAN_DELAY);
          }
        },
        failure -> {
          LOGGER.debug("The outbox scan of namespace {} failed", namespaceId, failure);
          scans.remove(namespaceId);
          requestScan(namespaceId, RESCAN_DELAY);
        });
  }

  private static List<byte[]> readKeys(KeyValueReader reader, String namespaceId, byte[] startKey) {
    List<byte[]> keys = new ArrayList<>();
    reader.scan(
        startKey,
        PartitionTable.OUTBOX.startKey().addString(namespaceId).buildPrefixEnd(),
        (key, _) -> {
          keys.add(key);
          return keys.size() < SCAN_PAGE_SIZE;
        });
    return keys;
  }
}
