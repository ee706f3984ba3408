package dev.anabranch.simulator;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.invariant.EventCounter;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.VirtualObjectStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Gives the first namespace an archive whose store has one fault after another, and checks that
 * every closed run is stored or archived.
 */
final class ArchiveFaults {
  private static final String URL = "s3://bucket/archive";
  private static final int MAX_DELAY_MILLIS = 4000;

  /** The longest retention of a seed, and the next sweep. */
  private static final Duration EXPIRY_TIME = Duration.ofSeconds(15);

  private enum Fault {
    OUTAGE,
    LOST_REPLIES,
    SLOW_CALLS,
    EMPTY_LISTINGS,
    TRUNCATED_BATCHES,
    EMPTY_MOUNT_POINT
  }

  private final Scenario scenario;
  private final Scheduler scheduler;
  private final VirtualObjectStore store;
  private final Coverage coverage;
  private final SplittableRandom random;
  private Runnable repair = () -> {};
  private boolean isStopped;

  ArchiveFaults(Scenario scenario, Coverage coverage) {
    this.scenario = scenario;
    this.scheduler = scenario.getScheduler();
    this.store = scenario.getObjectStore();
    this.coverage = coverage;
    this.random = scheduler.splitRandom();
  }

  void start() {
    setArchive(URL);
    scheduleAction(this::injectFault);
  }

  /** Call it after the other faults. It removes the archive, which the other invariants ignore. */
  void finish() {
    isStopped = true;
    repair.run();
    scenario.runFor(EXPIRY_TIME);
    String namespaceId = getClient().describeNamespace().getNamespace().getId();
    // A standby that lacks a run's deletion answers from its own copy, and not from the archive.
    scenario.awaitReplication();
    Map<WorkflowTree, StoredTransition> replicatedTips = new LinkedHashMap<>();
    scenario.getLedger().getTrees().forEach(tree -> replicatedTips.put(tree, tree.getWinningTip()));
    for (var entry : replicatedTips.entrySet()) {
      WorkflowTree tree = entry.getKey();
      StoredTransition tip = entry.getValue();
      for (RunEvent run : tip.getRuns().values()) {
        // The invariant of convergence covers the runs that are stored.
        if (tree.getKey().namespaceId().equals(namespaceId)
            && run.isScripted()
            && tip.getDeletedRunIds().contains(run.getRunId())) {
          checkArchived(tree.getWorkflowId(), run);
        }
      }
    }
    setArchive("");
    scenario.runFor(EXPIRY_TIME);
  }

  private void checkArchived(String workflowId, RunEvent run) {
    EventCounter events = scenario.getEventCounter();
    try {
      if (!getClient().getHistory(workflowId, run.getRunId()).equals(run.getHistory())) {
        throw scenario.createFailure("Archive: another history for the run that ends with " + run);
      }
      coverage.addCount("archive.verified-runs", 1);
    } catch (ApiException error) {
      boolean isAbsent = error.getCode() == Code.NOT_FOUND || error.getCode() == Code.DATA_LOSS;
      if (!isAbsent || !(events.hasDeleteRequest(workflowId) || events.hasBatchDeletion())) {
        throw scenario.createFailure(
            "Archive: %s for the expired run that ends with %s".formatted(error, run));
      }
    }
  }

  private void injectFault() {
    Fault fault = WeightedChoice.drawUniformly(random, List.of(Fault.values()));
    scheduler.getLog().logAction(fault + " in the archive");
    coverage.addCount("archive." + Coverage.formatName(fault), 1);
    switch (fault) {
      case OUTAGE -> enableFault(isEnabled -> store.setReachable(!isEnabled));
      case LOST_REPLIES -> enableFault(store::setLosesWriteReplies);
      case SLOW_CALLS ->
          enableFault(isEnabled -> store.setExtraDelay(Duration.ofSeconds(isEnabled ? 2 : 0)));
      case EMPTY_LISTINGS -> enableFault(store::setHasEmptyListings);
      case TRUNCATED_BATCHES -> enableFault(store::setTruncatesBatches);
      case EMPTY_MOUNT_POINT -> {
        Map<String, ByteString> objects = Map.copyOf(store.getObjects());
        store.getObjects().clear();
        repair =
            () -> {
              store.getObjects().clear();
              store.getObjects().putAll(objects);
            };
      }
    }
    scheduleAction(
        () -> {
          repair.run();
          repair = () -> {};
          scheduleAction(this::injectFault);
        });
  }

  private void enableFault(Consumer<Boolean> setter) {
    setter.accept(true);
    repair = () -> setter.accept(false);
  }

  private void scheduleAction(Runnable action) {
    scheduler.schedule(
        Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS)),
        () -> {
          if (!isStopped) {
            action.run();
          }
        });
  }

  private void setArchive(String url) {
    getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(SettingsUpdate.newBuilder().setArchiveUrl(url))
                .build());
  }

  private ScenarioClient getClient() {
    return scenario.getSites().getFirst().getClient();
  }
}
