package dev.anabranch.server.partition;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DecisionContext;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;

/**
 * A workflow is <em>unknown</em> if it has no open run, and a stranded tail can still win. That
 * tail can hold an acknowledged start, which any transition of this site would roll back. {@link
 * TransitionPipeline} therefore refuses each decision for which {@link
 * WorkflowTransaction#canRollBackStart} is true.
 */
public final class UnknownWorkflows {
  private UnknownWorkflows() {}

  /**
   * Returns the failover versions whose stranded starts are protected. That ends with the
   * namespace's unknown workflow timeout.
   */
  public static List<Long> listProtectedVersions(
      LagWindows lagWindows, String namespaceId, NamespaceSettings settings) {
    return !settings.hasUnknownWorkflowTimeout()
            || lagWindows.hasFailedOverWithin(
                namespaceId,
                Duration.ofMillis(Times.toMillis(settings.getUnknownWorkflowTimeout())))
        ? lagWindows.listAwaitedVersions(namespaceId)
        : List.of();
  }

  static boolean isUnknown(Decision decision, WorkflowState state, LagWindows lagWindows) {
    return !Runs.isOpen(state.getRun()) && canStartArrive(decision, state, lagWindows);
  }

  static boolean canStartArrive(Decision decision, WorkflowState state, LagWindows lagWindows) {
    DecisionContext context = decision.getContext();
    return listProtectedVersions(lagWindows, context.namespaceId(), context.settings()).stream()
        .anyMatch(version -> state.getTipId().getFailoverVersion() <= version);
  }

  /**
   * A new run is a rival of the stranded start. A workflow without an open run enqueues a message
   * to repair the loss of confirmed history, which must not wait for the lost sites. Only the
   * message to a lost child also follows an ordinary rollback.
   */
  static boolean canRollBackStart(Decision decision, LagWindows lagWindows) {
    if (!decision.hasRecords() || !isUnknown(decision, decision.getParentState(), lagWindows)) {
      return false;
    }
    List<TransitionRecord> records = decision.toTransition().getRecordsList();
    return records.stream().noneMatch(TransitionRecord::hasRunStarted)
        && (records.stream().noneMatch(TransitionRecord::hasMessageEnqueued)
            || records.stream().anyMatch(TransitionRecord::hasChildOrphaned));
  }

  public static ApiException createError(WorkflowKey key, LagWindows lagWindows) {
    return new ApiException(
        Code.UNAVAILABLE,
        ("Workflow %s has no open run at this site, but the lag window of %s is open, so its start can still arrive."
                + " Repeat the request with the same request ID, or use signal-with-start."
                + " This ends when the earlier site returns or is retired, or after the namespace's --unknown-workflow-timeout.")
            .formatted(key.workflowId(), lagWindows.describeLastFailover(key.namespaceId())),
        RetryAtClient.getDefaultInstance());
  }
}
