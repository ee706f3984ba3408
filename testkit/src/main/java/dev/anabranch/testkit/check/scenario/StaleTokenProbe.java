package dev.anabranch.testkit.check.scenario;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Forks two workflows so that each branch has a running task with the same event ID and attempt: a
 * workflow task in one workflow, and an activity in the other. Only the transition that started a
 * task then distinguishes the two tokens, and the losing one must get {@code NOT_FOUND}. For the
 * activity, that is due only once the stranded tail, which can hold its result, has arrived.
 */
final class StaleTokenProbe {
  private record Tokens(ByteString workflowTask, ByteString activity) {}

  private final CheckRun run;
  private final String oldSite;
  private final String newSite;
  private final ScriptedWorkflow taskWorkflow;
  private final ScriptedWorkflow activityWorkflow;
  private Tokens losingTokens = new Tokens(ByteString.EMPTY, ByteString.EMPTY);
  private Tokens winningTokens = losingTokens;

  /** Starts both workflows, and returns when {@code newSite} has them. */
  StaleTokenProbe(CheckRun run, String oldSite, String newSite) throws IOException {
    this.run = run;
    this.oldSite = oldSite;
    this.newSite = newSite;
    taskWorkflow = ScriptedWorkflow.startWorkflow(run, oldSite);
    activityWorkflow = ScriptedWorkflow.startWorkflow(run, oldSite);
    taskWorkflow.waitUntilStored(newSite);
    activityWorkflow.waitUntilStored(newSite);
  }

  /** Requires that the old site is active and its replication is held. */
  void startLosingTasks() throws IOException {
    losingTokens = startTasks(oldSite).orElseThrow();
  }

  /**
   * Requires that the new site is active. Returns false if it has the old site's tasks, so that no
   * fork exists. An activation fetches those if another site is recovering or answers late.
   */
  boolean tryStartWinningTasks() throws IOException {
    Optional<Tokens> tokens = startTasks(newSite);
    winningTokens = tokens.orElse(winningTokens);
    return tokens.isPresent();
  }

  /** Presents the tokens at the new site, and at the old one, which relays them. */
  void presentLosingTokens(boolean isReplicationHeld) throws IOException {
    for (String site : List.of(newSite, oldSite)) {
      expectNotFound(
          "workflow task token of " + taskWorkflow.workflowId() + " at " + site,
          () -> {
            taskWorkflow.scheduleActivity(site, losingTokens.workflowTask(), oldSite);
            return true;
          });
      Polling.waitUntil(
          site + " to refuse the activity token of " + activityWorkflow.workflowId(),
          run.getReports().timeout(),
          () -> tryPresentActivityToken(site) || isReplicationHeld);
    }
  }

  /** Returns false if the site awaits the stranded tail. */
  private boolean tryPresentActivityToken(String site) {
    return expectNotFound(
        "activity token of " + activityWorkflow.workflowId() + " at " + site,
        () -> activityWorkflow.tryCompleteActivity(site, losingTokens.activity(), oldSite));
  }

  /** Shows that the winning tasks were still running, and that the refusals changed nothing. */
  void completeWinningTasks() {
    taskWorkflow.scheduleActivity(newSite, winningTokens.workflowTask(), newSite);
    activityWorkflow.completeActivity(newSite, winningTokens.activity(), newSite);
  }

  /** Returns empty if {@code site} has a task of another site. */
  private Optional<Tokens> startTasks(String site) throws IOException {
    ByteString schedulingToken = activityWorkflow.startWorkflowTask(site);
    if (schedulingToken.isEmpty()) {
      return Optional.empty();
    }
    activityWorkflow.scheduleActivity(site, schedulingToken, site);
    ByteString workflowTaskToken = taskWorkflow.startWorkflowTask(site);
    return workflowTaskToken.isEmpty()
        ? Optional.empty()
        : Optional.of(new Tokens(workflowTaskToken, activityWorkflow.startActivityTask(site)));
  }

  /** Returns false if {@code completion} does, because it has got no final answer. */
  @CanIgnoreReturnValue
  private boolean expectNotFound(String tokenDescription, BooleanSupplier completion) {
    try {
      if (!completion.getAsBoolean()) {
        return false;
      }
      run.addError("the losing branch's " + tokenDescription + " was accepted");
    } catch (StatusRuntimeException failure) {
      if (failure.getStatus().getCode() != Status.Code.NOT_FOUND) {
        throw failure;
      }
      run.addCount("stale tokens refused", 1);
    }
    return true;
  }
}
