package dev.anabranch.server.leader.matching;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.engine.state.Priorities;
import dev.anabranch.protocol.matching.SyncSlotsRequest;
import dev.anabranch.protocol.matching.SyncSlotsResponse;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.matching.TaskOffer;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.namespace.TaskQueueLimits;
import dev.anabranch.server.partition.StateListener;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.PartitionTable;
import io.temporal.api.common.v1.Priority;
import io.temporal.api.taskqueue.v1.TaskQueue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The running attempts of one partition that count towards a concurrency limit, and the {@link
 * SlotLedger} whose permits the partition accepts. Every site maintains the rows, so the count
 * survives a failover. Confined to the partition's loop.
 */
public final class AttemptSlots implements StateListener {
  private final MatchingContext context;
  private final LeaderSession session;
  private final WriteLease lease;
  private final TaskBacklog backlog;

  /** The queues that a ledger has claimed during this session, without versions. */
  private final Map<QueueKey, QueueSlots> queues = new HashMap<>();

  private record Slot(String queueName, long permitId, String fairnessKey) {}

  private static final class QueueSlots {
    final Map<Long, String> keysByPermitId = new TreeMap<>();

    /** The attempts that have ended during the read of the rows. Null after it. */
    @Nullable Set<Long> endedPermitIds = new HashSet<>();

    CompletableFuture<?> load = completedFuture(true);
    int ledgerId;
    int minSequence;
    long failoverVersion;
  }

  public AttemptSlots(
      Matcher matcher, LeaderSession session, WriteLease lease, TaskBacklog backlog) {
    this.context = matcher.getContext();
    this.session = session;
    this.lease = lease;
    this.backlog = backlog;
  }

  /** Returns whether a task of {@code queue} can start for {@code hint}. */
  public boolean acceptsHint(QueueKey queue, TaskHint hint, long failoverVersion) {
    long permitId = hint.getPermitId();
    if (permitId == 0) {
      return !TaskQueueLimits.hasConcurrencyLimit(context.getSettings(queue));
    }
    QueueSlots slots = queues.get(queue.removeVersion());
    return slots != null
        && slots.failoverVersion == failoverVersion
        && slots.ledgerId == SlotLedger.getLedgerId(permitId)
        && slots.minSequence <= SlotLedger.getSequence(permitId);
  }

  public CompletableFuture<SyncSlotsResponse> syncSlots(SyncSlotsRequest request) {
    QueueKey queue = QueueKey.fromProto(request.getQueue());
    long version = lease.getNextTransitionId(queue.namespaceId()).getFailoverVersion();
    QueueSlots slots =
        request.getClaimsPartition() ? claimQueue(queue, request, version) : queues.get(queue);
    if (slots == null
        || slots.ledgerId != request.getLedgerId()
        || slots.failoverVersion != version) {
      return completedFuture(SyncSlotsResponse.getDefaultInstance());
    }
    slots.minSequence = Math.max(slots.minSequence, request.getMinSequence());
    return slots.load.thenCompose(
        _ -> {
          var response =
              SyncSlotsResponse.newBuilder()
                  .setIsOwner(true)
                  .putAllKeysByPermitId(slots.keysByPermitId)
                  .build();
          // A deposed leader, or an end that does not commit, would free a slot that is in use.
          return session
              .awaitCommit()
              .thenCompose(_ -> session.confirmLeadership())
              .thenApply(_ -> response);
        });
  }

  @Override
  public void handleStateChange(StateChange change, KeyValueWriter writer) {
    Set<Slot> oldSlots = listSlots(change.before().getRun());
    Set<Slot> newSlots = listSlots(change.after().getRun());
    if (oldSlots.isEmpty() && newSlots.isEmpty()) {
      return;
    }
    String namespaceId = change.key().namespaceId();
    for (Slot slot : Sets.difference(oldSlots, newSlots)) {
      QueueKey queue = QueueKey.forActivities(namespaceId, slot.queueName());
      writer.delete(startKey(queue).addLong(slot.permitId()).build());
      endSlot(queue, slot.permitId());
    }
    for (Slot slot : Sets.difference(newSlots, oldSlots)) {
      QueueKey queue = QueueKey.forActivities(namespaceId, slot.queueName());
      writer.put(
          startKey(queue).addLong(slot.permitId()).build(), slot.fairnessKey().getBytes(UTF_8));
      QueueSlots slots = queues.get(queue);
      if (slots != null) {
        slots.keysByPermitId.put(slot.permitId(), slot.fairnessKey());
      }
    }
  }

  private void endSlot(QueueKey queue, long permitId) {
    QueueSlots slots = queues.get(queue);
    if (slots == null) {
      return;
    }
    slots.keysByPermitId.remove(permitId);
    if (slots.endedPermitIds != null) {
      slots.endedPermitIds.add(permitId);
    }
    TaskOffer offer =
        TaskOffer.newBuilder().setQueue(queue.toProto()).addEndedPermitIds(permitId).build();
    NodeId node = context.selector().getPrimaryNode(queue);
    Futures.runOnSuccess(
        session.awaitCommit(),
        () -> context.transport().send(node, MatchingMethods.OFFER_TASKS, offer));
  }

  private QueueSlots claimQueue(QueueKey queue, SyncSlotsRequest request, long failoverVersion) {
    QueueSlots slots = queues.get(queue);
    if (slots == null || slots.load.isCompletedExceptionally()) {
      slots = loadSlots(queue);
      queues.put(queue, slots);
    }
    slots.ledgerId = request.getLedgerId();
    slots.minSequence = 0;
    slots.failoverVersion = failoverVersion;
    backlog.repeatOffers(queue);
    return slots;
  }

  private QueueSlots loadSlots(QueueKey queue) {
    QueueSlots slots = new QueueSlots();
    slots.load =
        session
            .awaitCommit()
            .thenCompose(_ -> session.read(reader -> readSlots(reader, queue)))
            .thenAccept(
                rows -> {
                  rows.keySet().removeAll(requireNonNull(slots.endedPermitIds));
                  slots.keysByPermitId.putAll(rows);
                  slots.endedPermitIds = null;
                });
    return slots;
  }

  private static Map<Long, String> readSlots(KeyValueReader reader, QueueKey queue) {
    Map<Long, String> rows = new HashMap<>();
    byte[] prefix = startKey(queue).build();
    reader.scan(
        prefix,
        KeyBuilder.getPrefixEnd(prefix),
        (key, value) -> {
          KeyParser parser = new KeyParser(Arrays.copyOfRange(key, prefix.length, key.length));
          rows.put(parser.readLong(), new String(value, UTF_8));
          return true;
        });
    return rows;
  }

  private static Set<Slot> listSlots(RunState run) {
    Set<Slot> slots = Set.of();
    for (int index = 0; index < run.getActivitiesCount(); index++) {
      PendingActivity activity = run.getActivities(index);
      if (activity.getPermitId() != 0) {
        slots = slots.isEmpty() ? new LinkedHashSet<>() : slots;
        slots.add(createSlot(run, activity));
      }
    }
    return slots;
  }

  /** A change of the options applies to the next attempt, and leaves the running one its slot. */
  private static Slot createSlot(RunState run, PendingActivity activity) {
    boolean hasChanged = activity.hasPermitOptions();
    TaskQueue queue =
        hasChanged
            ? activity.getPermitOptions().getTaskQueue()
            : activity.getAttributes().getTaskQueue();
    Priority priority =
        hasChanged
            ? activity.getPermitOptions().getPriority()
            : activity.getAttributes().getPriority();
    return new Slot(
        queue.getName(),
        activity.getPermitId(),
        Priorities.inheritPriority(run.getStart().getPriority(), priority).getFairnessKey());
  }

  private static KeyBuilder startKey(QueueKey queue) {
    return PartitionTable.ATTEMPT_SLOT
        .startKey()
        .addString(queue.namespaceId())
        .addString(queue.name());
  }
}
