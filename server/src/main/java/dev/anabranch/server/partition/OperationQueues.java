package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.server.namespace.NamespaceShares;
import dev.anabranch.server.partition.cache.WorkflowCache;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.InputFilter;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operations on each workflow in order, each once the workflow is loaded, its inputs have
 * been looked up and no rebuild is due.
 *
 * <p>One read looks up the inputs of many queued operations, and one loop task runs only a few of
 * them, so that a busy workflow neither waits for a read per signal nor delays other workflows.
 */
public final class OperationQueues {
  private static final int MAX_OPERATIONS_PER_WORKFLOW = 16_384;
  private static final int MAX_OPERATIONS_PER_PARTITION = 65_536;
  private static final int MAX_OPERATIONS_PER_TASK = 16;

  /**
   * Limits one workflow to about 10,000 operations per second. See journal/backlog-and-bursts.md.
   */
  private static final Duration BUSY_WORKFLOW_DELAY = Duration.ofNanos(1_500_000);

  private static final int MAX_INPUTS_PER_READ = 256;

  private final LeaderSession session;
  private final PartitionContext context;
  private final WorkflowCache cache;
  private final WorkflowWriter writer;
  private final WorkflowFailures failures;
  private final Map<WorkflowKey, WorkflowQueue> queues = new LinkedHashMap<>();
  private final NamespaceShares operationCounts =
      new NamespaceShares(
          "queued requests of this namespace in this partition",
          NamespaceShares.toCapacity(MAX_OPERATIONS_PER_PARTITION));
  private Consumer<WorkflowEntry> rebuildRequestHandler = _ -> {};
  private boolean running;

  /** The work of an operation. It must not throw, and its entry stays valid for the loop task. */
  public interface Action<R> extends BiFunction<WorkflowEntry, InputLookup, CompletableFuture<R>> {}

  private static final class Operation<R> {
    final List<String> inputIds;
    final Action<R> action;
    final CompletableFuture<R> result = new CompletableFuture<>();
    @Nullable Map<String, List<InputOccurrence>> occurrences;

    Operation(List<String> inputIds, Action<R> action) {
      this.inputIds = inputIds;
      this.action = action;
      this.occurrences = inputIds.isEmpty() ? Map.of() : null;
    }

    /** Looks up the inputs in the read that loads the workflow, off the loop. */
    void readInputs(WorkflowRows rows, WorkflowEntry entry) {
      var query = InputLookup.createQuery(entry);
      Map<String, List<InputOccurrence>> found = new HashMap<>();
      for (String inputId : inputIds) {
        found.put(
            inputId,
            InputFilter.mayContain(entry.getHead(), inputId)
                ? query.apply(rows, inputId)
                : List.of());
      }
      occurrences = found;
    }

    void run(WorkflowEntry entry, Map<String, List<InputOccurrence>> storedOccurrences) {
      Futures.forwardResult(action.apply(entry, new InputLookup(entry, storedOccurrences)), result);
    }
  }

  private static final class WorkflowQueue {
    final WorkflowKey key;
    final Queue<Operation<?>> operations = new ArrayDeque<>(2);
    @Nullable WorkflowEntry entry;
    boolean awaitsRebuild;

    WorkflowQueue(WorkflowKey key) {
      this.key = key;
    }
  }

  OperationQueues(
      LeaderSession session,
      PartitionContext context,
      WorkflowCache cache,
      WorkflowWriter writer,
      WorkflowFailures failures) {
    this.session = session;
    this.context = context;
    this.cache = cache;
    this.writer = writer;
    this.failures = failures;
  }

  /** {@code handler} must rebuild or quarantine the entry, and then call {@link #resumeQueue}. */
  public void setRebuildRequestHandler(Consumer<WorkflowEntry> handler) {
    rebuildRequestHandler = handler;
  }

  public <R> CompletableFuture<R> submitOperation(
      WorkflowKey key, List<String> inputIds, Action<R> action) {
    WorkflowQueue queue = queues.get(key);
    ApiException refusal = findRefusal(key, queue);
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    Operation<R> operation = new Operation<>(inputIds, action);
    getAccount(key).addAmount(1);
    if (queue != null) {
      queue.operations.add(operation);
    } else {
      openQueue(key, operation);
    }
    return operation.result;
  }

  /** Continues the operations that waited for the rebuild of {@code key}. */
  public void resumeQueue(WorkflowKey key) {
    WorkflowQueue queue = queues.get(key);
    if (queue != null && queue.awaitsRebuild) {
      queue.awaitsRebuild = false;
      session.getLoop().execute(() -> drainQueue(queue));
    }
  }

  void close() {
    List.copyOf(queues.values())
        .forEach(queue -> failQueue(queue, Failures.createSessionClosedError()));
  }

  private @Nullable ApiException findRefusal(WorkflowKey key, @Nullable WorkflowQueue queue) {
    if (!session.isOpen()) {
      return Failures.createSessionClosedError();
    }
    if (queue != null && queue.operations.size() >= MAX_OPERATIONS_PER_WORKFLOW) {
      return Failures.createOverloadError(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW,
          "The workflow has " + queue.operations.size() + " queued requests.");
    }
    try {
      getAccount(key).requireCapacity();
      return null;
    } catch (ApiException refusal) {
      return refusal;
    }
  }

  private NamespaceShares.Account getAccount(WorkflowKey key) {
    return operationCounts.getAccount(key.namespaceId());
  }

  private void openQueue(WorkflowKey key, Operation<?> firstOperation) {
    WorkflowQueue queue = new WorkflowQueue(key);
    queue.operations.add(firstOperation);
    queues.put(key, queue);
    WorkflowEntry cachedEntry = cache.findEntry(key);
    if (cachedEntry != null) {
      attachEntry(queue, cachedEntry);
      return;
    }
    cache
        .useEntry(
            key,
            firstOperation::readInputs,
            entry -> {
              attachEntry(queue, entry);
              return CompletableFuture.completedFuture(null);
            })
        .exceptionally(
            failure -> {
              failQueue(queue, ApiException.fromFailure(failure));
              return null;
            });
  }

  private void attachEntry(WorkflowQueue queue, WorkflowEntry entry) {
    entry.pin();
    queue.entry = entry;
    if (running || writer.isNotifying()) {
      // A decision must not start inside another: both would take the same transition ID.
      session.getLoop().execute(() -> drainQueue(queue));
    } else {
      drainQueue(queue);
    }
  }

  private void drainQueue(WorkflowQueue queue) {
    WorkflowEntry entry = queue.entry;
    if (entry == null) {
      return;
    }
    for (int runCount = 0; !queue.operations.isEmpty(); runCount++) {
      Operation<?> operation = queue.operations.element();
      if ((entry.isRebuilding() || entry.hasUncheckedSteps()) && !entry.isQuarantined()) {
        queue.awaitsRebuild = true;
        rebuildRequestHandler.accept(entry);
        return;
      }
      if (operation.occurrences == null) {
        lookUpInputs(queue, entry);
        return;
      }
      if (runCount == MAX_OPERATIONS_PER_TASK) {
        session.getLoop().schedule(BUSY_WORKFLOW_DELAY, () -> drainQueue(queue));
        return;
      }
      queue.operations.remove();
      getAccount(queue.key).addAmount(-1);
      runOperation(operation, entry, operation.occurrences);
    }
    closeQueue(queue);
  }

  private void runOperation(
      Operation<?> operation, WorkflowEntry entry, Map<String, List<InputOccurrence>> occurrences) {
    running = true;
    try {
      operation.run(entry, occurrences);
    } catch (RuntimeException e) {
      failures.quarantineWorkflow(entry.getKey(), e);
      operation.result.completeExceptionally(Failures.createSessionClosedError());
    } catch (Error e) {
      context.getRuntime().halt("an operation on workflow " + entry.getKey() + " failed", e);
    } finally {
      running = false;
    }
  }

  private void lookUpInputs(WorkflowQueue queue, WorkflowEntry entry) {
    // Operations run in order, so none that is queued holds the result of an earlier read.
    entry.getStagedInputs().removeCommittedRows();
    Map<String, List<InputOccurrence>> occurrences = new HashMap<>();
    boolean mayHaveRows = false;
    for (Operation<?> operation : queue.operations) {
      if (occurrences.size() >= MAX_INPUTS_PER_READ) {
        break;
      }
      for (String inputId : operation.inputIds) {
        occurrences.put(inputId, List.of());
        mayHaveRows = mayHaveRows || InputFilter.mayContain(entry.getHead(), inputId);
      }
      operation.occurrences = occurrences;
    }
    if (!mayHaveRows) {
      drainQueue(queue);
      return;
    }
    var query = InputLookup.createQuery(entry);
    CompletableFuture<Boolean> read =
        session.read(
            reader -> {
              WorkflowRows rows = new WorkflowRows(reader, queue.key);
              occurrences.replaceAll((inputId, _) -> query.apply(rows, inputId));
              return true;
            });
    Futures.handleOrHalt(
        context.getRuntime(),
        read,
        _ -> drainQueue(queue),
        failure -> failQueue(queue, Failures.reportFailure(queue.key, failure)));
  }

  private void failQueue(WorkflowQueue queue, ApiException failure) {
    List<Operation<?>> operations = List.copyOf(queue.operations);
    queue.operations.clear();
    getAccount(queue.key).addAmount(-operations.size());
    closeQueue(queue);
    operations.forEach(operation -> operation.result.completeExceptionally(failure));
  }

  private void closeQueue(WorkflowQueue queue) {
    queues.remove(queue.key, queue);
    if (queue.entry != null) {
      queue.entry.unpin();
      queue.entry = null;
    }
  }
}
