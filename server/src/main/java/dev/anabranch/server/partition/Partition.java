package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.context.StepMetrics;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.pacing.LoadQueue;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The workflows of one partition during one leader session, as services use them.
 *
 * <p>Call every method on the session's loop. Futures complete there, and fail with an {@link
 * dev.anabranch.protocol.ApiException}. Operations on one workflow run in call order. Every result,
 * also an error, is linearizable. An operation waits while its workflow is being rebuilt.
 */
public interface Partition {
  LeaderSession getSession();

  WriteLease getWriteLease();

  Confirmations getConfirmations();

  LagWindows getLagWindows();

  HistoryReader getHistoryReader();

  /** Returns the node's permits for workflow tasks whose history is yet to be read. */
  MemoryBudget getTaskReadPermits();

  BackgroundPacer getPacer();

  PendingInputDrainer getPendingInputDrainer();

  /** Returns whether a running pass has re-injected only some signals of one lost workflow task. */
  boolean hasIncompleteTask(WorkflowKey key);

  LoadQueue getLoadQueue();

  /** Lets a termination or deletion pass the quarantine of {@link WorkflowFailures}. */
  CompletableFuture<Void> prepareRemoval(WorkflowKey key);

  /**
   * Accounts for {@code run} while a query holds it, or throws {@code RESOURCE_EXHAUSTED}. Returns
   * the task that releases it.
   */
  Runnable chargeQueriedRun(WorkflowKey key, RunState run);

  StepMetrics getStepMetrics();

  /**
   * Waits until the namespace is writable, runs {@code handler} and then each {@link DecisionHook}
   * on the workflow's state, and stores their records as one transition. Completes after the commit
   * and a second check of the lease (R1). If {@code handler} throws, nothing is stored. It runs at
   * most once, and can run before this method returns.
   *
   * @param inputIds the IDs that {@code handler} passes to {@link WorkflowTransaction#hasInput}
   */
  <R> CompletableFuture<R> updateWorkflow(
      WorkflowKey key, List<String> inputIds, Function<WorkflowTransaction, R> handler);

  default <R> CompletableFuture<R> updateWorkflow(
      WorkflowKey key, Function<WorkflowTransaction, R> handler) {
    return updateWorkflow(key, List.of(), handler);
  }

  /** Like {@link #updateWorkflow}, and then waits for the future that {@code handler} returns. */
  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  default <R> CompletableFuture<R> updateWorkflowAndAwait(
      WorkflowKey key, Function<WorkflowTransaction, CompletableFuture<R>> handler) {
    return updateWorkflow(key, handler).thenCompose(Function.identity());
  }

  /** Reads the winning branch, at any site. An unknown workflow ID has the default state. */
  CompletableFuture<WorkflowSnapshot> readWorkflow(WorkflowKey key);

  /**
   * Reads any run, or the current one if {@code runId} is empty. A run that was lost with its
   * branch reads as terminated. Fails with {@code NOT_FOUND} for an unknown or deleted run.
   */
  CompletableFuture<RunState> readRun(WorkflowKey key, String runId);

  /** Runs {@code query} off the loop, on the committed rows of all branches of one workflow. */
  <T> CompletableFuture<T> readRows(WorkflowKey key, Function<WorkflowRows, T> query);

  /**
   * Deletes any run, and terminates it if it is open. Use it instead of the engine's deletion
   * handler.
   */
  CompletableFuture<Void> deleteRun(WorkflowKey key, String runId);

  /**
   * Replaces the state of the current run at this site, to add fields that an earlier release did
   * not fold. No listener is called. Completes with whether the state has changed.
   */
  CompletableFuture<Boolean> amendRun(
      WorkflowKey key, Function<WorkflowSnapshot, RunState> amendment);

  /**
   * Completes with the first committed snapshot that satisfies {@code condition}, the present one
   * included, or with the latest snapshot after {@code timeout}.
   */
  CompletableFuture<WorkflowSnapshot> awaitWorkflow(
      WorkflowKey key, Predicate<WorkflowSnapshot> condition, Duration timeout);

  /** Call it from the service's factory. Hooks run in the order in which they were added. */
  void addDecisionHook(DecisionHook hook);

  /** Delays further calls of {@link #updateWorkflow} for {@code key} until their release. */
  UpdateHold holdUpdates(WorkflowKey key);

  /** Call it from the service's factory. */
  void addStateListener(StateListener listener);

  /**
   * Sets the handler that decides on a workflow with a due deadline. Call it from the service's
   * factory.
   */
  void setDeadlineHandler(Consumer<WorkflowTransaction> handler);

  /** Call it from the service's factory. */
  void setChildResultChecker(ChildResultChecker checker);
}
