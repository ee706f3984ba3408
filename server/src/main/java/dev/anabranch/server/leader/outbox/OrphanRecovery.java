package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.OrphanInputs;
import dev.anabranch.engine.signal.RefusedSignals;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.PurgedInput;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Applies {@link OrphanInputs} to the inputs of one terminated chain, in their order and in paced
 * pages. Each input gets a later record, so a repetition continues with the remaining ones.
 */
final class OrphanRecovery {
  private static final int MAX_INDEX_BYTES = 16 << 20;
  private static final int MAX_PAGE_SIZE = 128;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_REPLACEMENT_BYTES = 4 << 20;
  private static final Duration MAX_PAGE_DELAY = Duration.ofMillis(40);

  private final Partition partition;
  private final WorkflowKey key;
  private final String startId;
  private final long failoverVersion;
  private final Set<String> runIds = new HashSet<>();

  /** The transitions that can hold an input of the chain, and that no page has read. */
  private final NavigableSet<TransitionId> remainingIds = new TreeSet<>(TransitionIds.ORDER);

  private record ReceivedInput(TransitionId transitionId, WorkflowInput input) {
    String getInputId() {
      return input.getReceipt().getInputId();
    }
  }

  OrphanRecovery(
      Partition partition, WorkflowKey key, WorkflowMessage command, long failoverVersion) {
    this.partition = partition;
    this.key = key;
    this.startId = command.getChildMessageId();
    this.failoverVersion = failoverVersion;
  }

  /** Reads, in their order, the late signals that a replacement of the last chain receives. */
  static CompletableFuture<List<WorkflowInput>> readLateSignals(
      Partition partition, WorkflowKey key) {
    return partition
        .readWorkflow(key)
        .thenCompose(
            snapshot ->
                snapshot.tree().isEmpty() || Runs.isOpen(snapshot.state().getRun())
                    ? completedFuture(List.of())
                    : partition.readRows(key, rows -> readLateSignals(rows, snapshot)));
  }

  /** Signals beyond the limit stay late. The newest are omitted, so that the order holds. */
  private static List<WorkflowInput> readLateSignals(WorkflowRows rows, WorkflowSnapshot snapshot) {
    NavigableSet<WorkflowInput> signals =
        new TreeSet<>(
            Comparator.comparing(
                    (WorkflowInput signal) -> signal.getReceipt().getOriginId(),
                    TransitionIds.ORDER)
                .thenComparing(signal -> signal.getReceipt().getInputId()));
    long[] byteCount = {0};
    LateSignals.scanSignals(
        rows,
        snapshot.getBranch(),
        (signal, occurrence) -> {
          if (OrphanInputs.isForReplacement(snapshot.state(), signal)
              || (OrphanInputs.hasMissedOrphan(snapshot.state(), signal, occurrence)
                  && !wasRefused(rows, signal))) {
            signals.add(signal);
            byteCount[0] += signal.getSerializedSize();
          }
          while (byteCount[0] > MAX_REPLACEMENT_BYTES) {
            byteCount[0] -= signals.removeLast().getSerializedSize();
          }
          return true;
        });
    return List.copyOf(signals);
  }

  /**
   * Call it after the termination has committed. Completes with the tip that has the last record.
   */
  CompletableFuture<TransitionId> recoverInputs(TransitionId tipId) {
    return partition
        .readWorkflow(key)
        .thenCompose(snapshot -> partition.readRows(key, rows -> locateInputs(rows, snapshot)))
        .thenCompose(_ -> recoverPages(tipId));
  }

  private static boolean wasRefused(WorkflowRows rows, WorkflowInput signal) {
    return !rows.readInputOccurrences(RefusedSignals.getRefusalId(signal.getReceipt().getInputId()))
        .isEmpty();
  }

  private boolean locateInputs(WorkflowRows rows, WorkflowSnapshot snapshot) {
    Branch branch = snapshot.getBranch();
    NavigableSet<TransitionId> bounds = new TreeSet<>(TransitionIds.ORDER);
    addRun(snapshot.state().getRun(), bounds);
    rows.hasRunRecord(
        record -> {
          if (record.getFate() == RunFate.RUN_FATE_SUPERSEDED
              && branch.contains(record.getTransitionId())) {
            addRun(record.getRun(), bounds);
          }
          return false;
        });
    if (bounds.isEmpty()) {
      return false;
    }
    TransitionId endId =
        TransitionIds.createId(branch.getTipId().getFailoverVersion(), Long.MAX_VALUE);
    Map<String, InputOccurrence> lastOccurrences = new HashMap<>();
    for (PurgedInput input : rows.readInputsBefore(endId, MAX_INDEX_BYTES)) {
      if (OrphanInputs.mayBeRecoverable(input.getInputId())
          && branch.contains(input.getOccurrence().getTransitionId())) {
        lastOccurrences.merge(
            input.getInputId(),
            input.getOccurrence(),
            BinaryOperator.maxBy(
                Comparator.comparing(InputOccurrence::getTransitionId, TransitionIds.ORDER)));
      }
    }
    lastOccurrences.values().stream()
        .filter(
            occurrence ->
                occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED)
        .map(InputOccurrence::getTransitionId)
        .filter(id -> bounds.floor(id) != null && bounds.ceiling(id) != null)
        .forEach(remainingIds::add);
    return true;
  }

  private void addRun(RunState run, Set<TransitionId> bounds) {
    if (ChainOrigins.getStartId(run).equals(startId)) {
      runIds.add(run.getRunId());
      bounds.add(run.getFirstTransitionId());
      bounds.add(run.getLastEventTransitionId());
    }
  }

  private CompletableFuture<TransitionId> recoverPages(TransitionId tipId) {
    if (remainingIds.isEmpty()) {
      return completedFuture(tipId);
    }
    return partition
        .getPacer()
        .acquirePermit(Math.min(remainingIds.size(), MAX_PAGE_SIZE), MAX_PAGE_DELAY)
        .thenCompose(_ -> partition.readRows(key, this::readPage))
        .thenCompose(
            page ->
                page.isEmpty()
                    ? completedFuture(tipId)
                    : partition.updateWorkflow(
                        key,
                        page.stream().map(ReceivedInput::getInputId).toList(),
                        update -> recoverPage(update, page)))
        .thenCompose(this::recoverPages);
  }

  /** A repair of pages runs it again, so it removes the IDs only after the last read. */
  private List<ReceivedInput> readPage(WorkflowRows rows) {
    List<ReceivedInput> page = new ArrayList<>();
    List<TransitionId> readIds = new ArrayList<>();
    long byteCount = 0;
    for (TransitionId id : remainingIds) {
      if (readIds.size() == MAX_PAGE_SIZE || byteCount >= MAX_PAGE_BYTES) {
        break;
      }
      readIds.add(id);
      Transition transition = rows.findTransition(id);
      if (transition != null) {
        byteCount += transition.getSerializedSize();
        addInputs(transition, page);
      }
    }
    readIds.forEach(remainingIds::remove);
    return page;
  }

  private void addInputs(Transition transition, List<ReceivedInput> page) {
    Set<String> receivedIds = new HashSet<>();
    Transitions.visitRecords(
        transition,
        (runId, record) -> {
          if (runIds.contains(runId) && !record.hasUndeliveredEvent()) {
            receivedIds.add(record.getInput().getInputId());
          }
        });
    for (WorkflowInput input : Transitions.getInputs(transition)) {
      if (receivedIds.remove(input.getReceipt().getInputId())
          && OrphanInputs.isRecoverable(input)) {
        page.add(new ReceivedInput(transition.getId(), input));
      }
    }
  }

  private TransitionId recoverPage(WorkflowTransaction update, List<ReceivedInput> page) {
    Decision decision = update.getDecision();
    OutboxSender.requireVersion(decision, failoverVersion);
    for (ReceivedInput received : page) {
      InputOccurrence last = update.findInput(received.getInputId());
      if (last != null && last.getTransitionId().equals(received.transitionId())) {
        OrphanInputs.recoverInput(decision, startId, received.input());
      }
    }
    return decision.getState().getTipId();
  }
}
