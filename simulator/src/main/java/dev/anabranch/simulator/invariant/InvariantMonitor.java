package dev.anabranch.simulator.invariant;

import com.google.common.base.Splitter;
import com.google.common.base.VerifyException;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.worker.WorkerListener;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Feeds everything that happens in a deployment to the invariants. A violation fails the simulation
 * with the invariant's name and the trees of the workflows that its message names.
 */
public final class InvariantMonitor implements WorkerListener {
  private final Scheduler scheduler;
  private final TransitionLedger ledger;
  private final WinningBranchDispatchInvariant dispatchInvariant;
  private final ElectionSafetyInvariant electionInvariant = new ElectionSafetyInvariant();
  private final ReplicaAgreementInvariant agreementInvariant = new ReplicaAgreementInvariant();
  private final MultiSiteInvariant multiSiteInvariant;
  private final StateFoldInvariant foldInvariant;
  private final BacklogInvariant backlogInvariant;
  private final IndexInvariant indexInvariant;
  private final List<String> sites;
  private final Set<String> intactSites;
  private final RelayLog relays = new RelayLog();
  private final EventCounter eventCounter = new EventCounter(relays);
  private final List<Invariant> invariants;
  private final List<Invariant> quorumInvariants = new ArrayList<>();
  private final List<Runnable> commitListeners = new ArrayList<>();

  public InvariantMonitor(Scheduler scheduler, List<String> initialSites) {
    this.scheduler = scheduler;
    this.sites = new ArrayList<>(initialSites);
    this.intactSites = new HashSet<>(sites);
    this.ledger = new TransitionLedger(scheduler);
    this.dispatchInvariant = new WinningBranchDispatchInvariant(ledger, relays);
    this.multiSiteInvariant = new MultiSiteInvariant(ledger, sites);
    this.foldInvariant = new StateFoldInvariant(ledger);
    this.backlogInvariant = new BacklogInvariant(foldInvariant);
    this.indexInvariant = new IndexInvariant(ledger, foldInvariant);
    this.invariants =
        Lists.newArrayList(
            new SavedStepInvariant(ledger),
            new SingleOpenRunInvariant(),
            new StableHistoryInvariant(ledger, relays),
            new RollbackReportInvariant(),
            new RepeatedStepInvariant(ledger),
            new LagWindowInvariant(),
            new ConfirmedHistoryInvariant(),
            multiSiteInvariant,
            new SignalDeliveryInvariant(),
            dispatchInvariant,
            new SingleActiveSiteInvariant(ledger, relays, new ActivationLog(scheduler), sites),
            new DefiniteRefusalInvariant(relays),
            new SingleEffectInvariant(),
            new ConfirmedMessageInvariant(),
            new RolledBackOperationInvariant(),
            new OrphanSignalInvariant(),
            new PinnedVersionInvariant(ledger),
            new OrphanDispatchInvariant(),
            new VisibilityInvariant(),
            new WellFormedHistoryInvariant(),
            foldInvariant,
            new PageAllocationInvariant(),
            backlogInvariant,
            new ExpectedErrorInvariant(),
            new ConvergenceInvariant(),
            agreementInvariant,
            eventCounter);
  }

  public TransitionLedger getLedger() {
    return ledger;
  }

  public WorkflowState getWinningState(WorkflowTree tree) {
    return foldInvariant.getState(tree.getWorkflowId(), tree.getWinningTip().getId());
  }

  public EventCounter getEventCounter() {
    return eventCounter;
  }

  /** Runs {@code task} outside any node, just after the next transition has committed. */
  public void runAfterNextCommit(Runnable task) {
    commitListeners.add(task);
  }

  public void observeCall(CallRecord call) {
    if (scheduler.getLog().isDebugEnabled()) {
      scheduler.getLog().logDetail(call.formatCall());
    }
    checkAll(invariant -> invariant.observeCall(call));
  }

  /** Receives the keys and values of each batch that a replica at {@code site} applies. */
  public void observePuts(String site, List<Map.Entry<byte[], byte[]>> puts) {
    runCheck(
        ledger,
        () ->
            ledger.recordBatch(site, puts).forEach(transition -> observeStored(site, transition)));
    for (Map.Entry<byte[], byte[]> put : puts) {
      checkAll(invariant -> invariant.observeRow(site, put.getKey(), put.getValue()));
    }
  }

  public void observeSiteAddition(String site) {
    sites.add(site);
    intactSites.add(site);
  }

  public void observeSettings(String namespace, SettingsUpdate settings) {
    multiSiteInvariant.observeSettings(namespace, settings);
  }

  public void observeFrame(Route route, ByteString frame) {
    relays.observeFrame(route, frame, scheduler.getNowNanos());
  }

  /**
   * Reports that most disks of {@code site} were replaced, so that its Raft logs can start again.
   * So can the global log, once that has happened to every site.
   */
  public void observeMajorityLoss(String site) {
    intactSites.remove(site);
    agreementInvariant.forgetLogs(site, /* includesGlobalGroup= */ intactSites.isEmpty());
  }

  /**
   * Records that every disk of {@code site} is new or an old copy, so none has its latest terms.
   */
  public void observeLossOfAllDisks(String site) {
    observeMajorityLoss(site);
    electionInvariant.removeSiteGroups(site);
  }

  public void observeDuplicateNodes(List<NodeId> nodes) {
    electionInvariant.setDuplicateNodes(nodes);
  }

  /** Adds the invariants of control operations and refusals, for the calls from now on. */
  public void expectConfirmedControlOperations() {
    WriteLog writes = new WriteLog(sites);
    invariants.add(writes);
    invariants.add(new ControlOperationInvariant(writes, /* hasQuorum= */ true));
    quorumInvariants.addAll(
        List.of(
            new FinalRefusalInvariant(writes),
            new RefusedResultInvariant(ledger),
            new ReportByIdInvariant(),
            new StoppedWorkflowInvariant(ledger, writes),
            new DispatchBarrierInvariant(ledger, writes),
            new StrandedStartInvariant(ledger, writes),
            new UnknownWorkflowInvariant(writes)));
    invariants.addAll(quorumInvariants);
  }

  /** Stops the checks that take a transition for stored at a site that has lost it since. */
  public void expectLossOfUnsavedHistory() {
    invariants.removeIf(
        invariant ->
            invariant.equals(dispatchInvariant) || invariant instanceof StableHistoryInvariant);
  }

  /** Stops checking R9, from which a declaration and a restore of all sites are exempt. */
  public void expectLossOfConfirmedHistory() {
    invariants.removeIf(ConfirmedHistoryInvariant.class::isInstance);
    invariants.removeIf(ConfirmedMessageInvariant.class::isInstance);
    invariants.removeAll(quorumInvariants);
    invariants.replaceAll(
        invariant ->
            invariant instanceof ControlOperationInvariant control
                ? control.withoutQuorum()
                : invariant);
  }

  /**
   * Records that every disk of {@code site} is copied. Run the result once the copies have replaced
   * the disks: they hold the terms and entries until now, and no later ones.
   */
  public Runnable observeCopyOfAllDisks(String site) {
    Runnable leaderRestoration = electionInvariant.saveSiteGroups(site);
    Runnable logRestoration = agreementInvariant.saveLogs(site);
    long copyNanos = scheduler.getNowNanos();
    return () -> {
      observeLossOfAllDisks(site);
      ledger
          .getTrees()
          .forEach(tree -> tree.recordRevert(site, copyNanos, scheduler.getNowNanos()));
      Iterables.filter(invariants, ControlOperationInvariant.class)
          .forEach(ControlOperationInvariant::observeRevertedSite);
      leaderRestoration.run();
      logRestoration.run();
    };
  }

  public void checkBacklog(NodeId node, KeyValueReader store) {
    runCheck(backlogInvariant, () -> backlogInvariant.checkRows(node, store));
  }

  public void checkIndexes(NodeId node, KeyValueReader store, long maxWallClockMillis) {
    checkBacklog(node, store);
    runCheck(indexInvariant, () -> indexInvariant.checkRows(node, store, maxWallClockMillis));
  }

  public void observeStatus(NodeId node, ReplicaStatus status) {
    runCheck(electionInvariant, () -> electionInvariant.observeStatus(node, status));
  }

  @Override
  public void observeCachedQuery(PollWorkflowTaskQueueResponse task) {
    dispatchInvariant.observeCachedQuery(task);
  }

  @Override
  public void observeDecision(PollWorkflowTaskQueueResponse task, List<HistoryEvent> events) {
    runCheck(dispatchInvariant, () -> dispatchInvariant.observeDecision(task, events));
  }

  public void checkFinalState(FinalState state) {
    checkAll(invariant -> invariant.checkFinalState(state));
    scheduler.runFor(Duration.ZERO);
  }

  /** Appends the tree of each workflow that {@code message} names. */
  public String appendTrees(String message) {
    List<String> words = Splitter.onPattern(":?[\\s,\\[\\]]").splitToList(message);
    return ledger.getTrees().stream()
        .filter(tree -> words.contains(tree.getWorkflowId()))
        .map(tree -> "\n" + tree.formatTree())
        .collect(Collectors.joining("", message, ""));
  }

  private void observeStored(String site, StoredTransition transition) {
    boolean isOrigin = transition.getOriginSite().equals(site);
    if (scheduler.getLog().isDebugEnabled()) {
      scheduler
          .getLog()
          .logDetail(site + " stores " + (isOrigin ? transition.formatRecords() : transition));
    }
    if (isOrigin) {
      scheduler.addToTrace(transition.getTransition().toByteString().hashCode());
      checkAll(invariant -> invariant.observeTransition(transition));
      commitListeners.forEach(listener -> scheduler.scheduleNanos(0, listener));
      commitListeners.clear();
    }
  }

  private void checkAll(Consumer<Invariant> check) {
    for (Invariant invariant : invariants) {
      runCheck(invariant, () -> check.accept(invariant));
    }
  }

  private void runCheck(Object checker, Runnable check) {
    try {
      check.run();
    } catch (VerifyException violation) {
      scheduler.reportFailure(
          appendTrees(checker.getClass().getSimpleName() + ": " + violation.getMessage()), null);
    } catch (RuntimeException exception) {
      scheduler.reportFailure(checker.getClass().getSimpleName() + ": " + exception, exception);
    }
  }
}
