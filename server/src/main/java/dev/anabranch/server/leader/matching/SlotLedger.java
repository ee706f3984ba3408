package dev.anabranch.server.leader.matching;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.matching.SyncSlotsRequest;
import dev.anabranch.protocol.matching.SyncSlotsResponse;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Counts the running attempts of a queue with a concurrency limit, at its rendezvous node. Confined
 * to the queue's loop.
 *
 * <p>An attempt starts only with a permit, and a partition accepts the permits of one ledger. A
 * ledger claims all partitions, and then verifies all claims. At some moment it has therefore had
 * all of them, and it never claims under that ID again. So no earlier ledger's permit can still
 * start an attempt, and the verification has listed all that did.
 *
 * <p>A permit counts until its attempt's end has committed, or its partition has agreed to refuse
 * it.
 */
final class SlotLedger {
  private static final Duration SYNC_INTERVAL = Duration.ofMillis(500);
  private static final Duration CLAIM_RETRY_DELAY = Duration.ofMillis(250);

  /** An older permit that has started nothing is revoked. A start waits up to 2 s for its load. */
  private static final Duration PERMIT_LIFETIME = Duration.ofSeconds(3);

  private final MatchingContext context;
  private final QueueKey queue;
  private final EventLoop loop;
  private final Listener listener;

  /** In the order of their grants. */
  private final Map<Long, Slot> slotsByPermitId = new LinkedHashMap<>();

  private final Multiset<String> slotCountsByKey = HashMultiset.create();

  /** The partitions that have had a permit since their last sync. */
  private final BitSet usedPartitions = new BitSet();

  private State state = State.INACTIVE;
  private int ledgerId;
  private int nextSequence;
  private boolean isSyncing;

  private enum State {
    INACTIVE,
    CLAIMING,
    ACTIVE
  }

  /** Learns when further permits can be granted. */
  interface Listener {
    void handleFreedSlot(String fairnessKey);

    void handleActivation();

    boolean hasWaitingTasks();
  }

  private record Slot(int partitionIndex, String fairnessKey, long grantNanos) {}

  SlotLedger(MatchingContext context, QueueKey queue, Listener listener) {
    this.context = context;
    this.queue = queue;
    this.loop = context.getLoop(queue);
    this.listener = listener;
  }

  static int getLedgerId(long permitId) {
    return (int) (permitId >>> Integer.SIZE);
  }

  static int getSequence(long permitId) {
    return (int) permitId;
  }

  /** Returns whether the counts are valid. If not, it begins to claim the partitions. */
  boolean prepareGrant() {
    if (state == State.INACTIVE || nextSequence == Integer.MAX_VALUE) {
      claimPartitions();
    }
    scheduleSync();
    return state == State.ACTIVE;
  }

  int getSlotCount() {
    return slotsByPermitId.size();
  }

  int getSlotCount(String fairnessKey) {
    return slotCountsByKey.count(fairnessKey);
  }

  /** Call it only after {@link #prepareGrant} has returned true. */
  long grantPermit(TaskHint hint) {
    int partitionIndex =
        new WorkflowKey(queue.namespaceId(), hint.getWorkflowId())
            .getGroupId(context.topology().getPartitionCount())
            .index();
    long permitId = (long) ledgerId << Integer.SIZE | ++nextSequence;
    addSlot(permitId, partitionIndex, hint.getFairnessKey());
    usedPartitions.set(partitionIndex);
    return permitId;
  }

  /** Call it once no attempt runs or can start under {@code permitId}. */
  void freePermit(long permitId) {
    Slot slot = slotsByPermitId.remove(permitId);
    if (slot != null) {
      slotCountsByKey.remove(slot.fairnessKey());
      listener.handleFreedSlot(slot.fairnessKey());
    }
  }

  private void addSlot(long permitId, int partitionIndex, String fairnessKey) {
    Slot slot = new Slot(partitionIndex, fairnessKey, context.getNowNanos());
    if (slotsByPermitId.putIfAbsent(permitId, slot) == null) {
      slotCountsByKey.add(fairnessKey);
    }
  }

  private void claimPartitions() {
    // Two nodes would otherwise take the partitions from each other until their hints expire.
    if (!context.selector().getPrimaryNode(queue).equals(context.topology().getLocalNode())
        || !(context.authority().getAuthority(queue.namespaceId()) instanceof Authority.Active)) {
      state = State.CLAIMING;
      loop.schedule(CLAIM_RETRY_DELAY, this::deactivate);
      return;
    }
    state = State.CLAIMING;
    ledgerId = context.runtime().getRandom().nextInt(Integer.MAX_VALUE);
    nextSequence = 0;
    slotsByPermitId.clear();
    slotCountsByKey.clear();
    SyncSlotsRequest verification = createRequest(0);
    Futures.handleOutcome(
        callAllPartitions(verification.toBuilder().setClaimsPartition(true).build())
            .thenCompose(_ -> callAllPartitions(verification)),
        loop,
        (responses, failure) -> {
          if (failure == null && responses.stream().allMatch(SyncSlotsResponse::getIsOwner)) {
            activate(responses);
          } else {
            loop.schedule(CLAIM_RETRY_DELAY, this::deactivate);
          }
        });
  }

  private void activate(List<SyncSlotsResponse> responses) {
    for (int index = 0; index < responses.size(); index++) {
      for (Map.Entry<Long, String> slot : responses.get(index).getKeysByPermitIdMap().entrySet()) {
        addSlot(slot.getKey(), index, slot.getValue());
      }
    }
    state = State.ACTIVE;
    listener.handleActivation();
  }

  /** The listener's next {@link #prepareGrant} claims the partitions again. */
  private void deactivate() {
    state = State.INACTIVE;
    listener.handleActivation();
  }

  private void scheduleSync() {
    if (state == State.ACTIVE && !isSyncing) {
      isSyncing = true;
      loop.schedule(SYNC_INTERVAL, this::syncPartitions);
    }
  }

  /**
   * Frees the slots whose messages were lost, and notices the partitions that have a new leader.
   */
  private void syncPartitions() {
    if (state != State.ACTIVE) {
      isSyncing = false;
      return;
    }
    ListMultimap<Integer, Long> oldPermitIds = MultimapBuilder.treeKeys().arrayListValues().build();
    int minSequence = 0;
    for (Map.Entry<Long, Slot> entry : slotsByPermitId.entrySet()) {
      boolean isOwn = getLedgerId(entry.getKey()) == ledgerId;
      Slot slot = entry.getValue();
      if (!isOwn || context.getNowNanos() - slot.grantNanos() > PERMIT_LIFETIME.toNanos()) {
        oldPermitIds.put(slot.partitionIndex(), entry.getKey());
        usedPartitions.set(slot.partitionIndex());
        minSequence = isOwn ? getSequence(entry.getKey()) + 1 : minSequence;
      }
    }
    SyncSlotsRequest request = createRequest(minSequence);
    List<CompletableFuture<Boolean>> syncs =
        usedPartitions.stream()
            .mapToObj(index -> syncPartition(index, request, oldPermitIds.get(index)))
            .toList();
    usedPartitions.clear();
    Futures.handleOutcome(
        Futures.collectAll(syncs),
        loop,
        (_, _) -> {
          isSyncing = false;
          if (listener.hasWaitingTasks()) {
            scheduleSync();
          }
        });
  }

  private CompletableFuture<Boolean> syncPartition(
      int index, SyncSlotsRequest request, List<Long> oldPermitIds) {
    return callPartition(index, request)
        .handleAsync(
            (response, failure) -> {
              if (state != State.ACTIVE || request.getLedgerId() != ledgerId) {
                return false;
              }
              if (failure != null) {
                usedPartitions.set(index);
              } else if (!response.getIsOwner()) {
                deactivate();
              } else {
                oldPermitIds.stream()
                    .filter(permitId -> !response.containsKeysByPermitId(permitId))
                    .forEach(this::freePermit);
              }
              return true;
            },
            loop);
  }

  private SyncSlotsRequest createRequest(int minSequence) {
    return SyncSlotsRequest.newBuilder()
        .setQueue(queue.toProto())
        .setLedgerId(ledgerId)
        .setMinSequence(minSequence)
        .build();
  }

  private CompletableFuture<List<SyncSlotsResponse>> callAllPartitions(SyncSlotsRequest request) {
    return Futures.collectAll(
        IntStream.range(0, context.topology().getPartitionCount())
            .mapToObj(index -> callPartition(index, request))
            .toList());
  }

  private CompletableFuture<SyncSlotsResponse> callPartition(int index, SyncSlotsRequest request) {
    return context
        .router()
        .callLeader(
            context.topology().getLocalNode().site(),
            GroupId.forPartition(index),
            MatchingMethods.SYNC_SLOTS,
            request,
            PERMIT_LIFETIME);
  }
}
