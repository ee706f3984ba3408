package dev.anabranch.simulator;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Checks progress while a minority stays down: one whole site, or one node of each site. Every
 * namespace must run a new workflow, and the surviving sites must exchange all that they store
 * (R6).
 */
final class PartialOutage {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  /** After this time the survivors have trimmed what a lost site lacks, so it needs a snapshot. */
  private static final Duration LOG_OVERFLOW_TIME = Duration.ofSeconds(65);

  /** After this time the other voters have excluded a node that has lost power. */
  private static final Duration EXCLUSION_TIME = Duration.ofSeconds(6);

  private final Scenario scenario;
  private final Coverage coverage;
  private final SplittableRandom random;
  private final List<SimulatedSite> survivors;

  /** A site whose lost node held no replica resumes, and its namespaces stay there. */
  private final List<SimulatedSite> reachableSites;

  PartialOutage(Scenario scenario, Coverage coverage) {
    this.scenario = scenario;
    this.coverage = coverage;
    this.random = scenario.getScheduler().splitRandom();
    this.survivors = new ArrayList<>(scenario.getSites());
    this.reachableSites = new ArrayList<>(scenario.getSites());
  }

  /** Call it when all other faults have just ended. It restarts the nodes before it returns. */
  void checkProgress(List<String> namespaces, ScenarioOptions options) {
    if (options.nodesPerSite() < 3 || random.nextBoolean()) {
      loseSite(namespaces);
    } else {
      loseNodes(namespaces, DeploymentGenerator.trustsRestartedDisks(options));
    }
    for (String namespace : namespaces) {
      runProbe(namespace, options.settings().getAutomaticFailover());
    }
    awaitExchange();
    if (survivors.size() < scenario.getSites().size()
        && DeploymentGenerator.hasSmallLogLimit(options)) {
      scenario.runFor(LOG_OVERFLOW_TIME);
      new SnapshotSourceLoss(scenario, survivors, coverage).interruptSnapshot(namespaces);
    }
    scenario.healFaults();
  }

  /**
   * The site's replication stays cut, so that what it has shipped to one survivor needs a relay.
   */
  private void loseSite(List<String> namespaces) {
    SimulatedSite site = survivors.remove(random.nextInt(survivors.size()));
    NetworkFault replicationCut = cutReplication(site);
    awaitRecovery();
    if (survivors.stream().anyMatch(survivor -> isCatchingUp(survivor, namespaces))) {
      // A restarted site waits for a lost one by design: its disks could be old copies.
      replicationCut.heal();
      awaitCatchUp(namespaces);
      cutReplication(site);
      awaitRecovery();
    }
    // A restart that an earlier fault has scheduled must not end the outage.
    reachableSites.remove(site);
    site.isolate();
    site.cutPower();
    coverage.addCount("outage.site", 1);
  }

  private void awaitCatchUp(List<String> namespaces) {
    for (SimulatedSite survivor : survivors) {
      survivor
          .getClient()
          .pollUntil(
              "the catch-up of " + survivor.getName(),
              () -> isCatchingUp(survivor, namespaces),
              isCatchingUp -> !isCatchingUp);
    }
  }

  private NetworkFault cutReplication(SimulatedSite site) {
    return scenario
        .getNetwork()
        .cutRoutes(Route.matchSite(site.getName()).and(Route.matchClass(TrafficClass.REPLICATION)));
  }

  private boolean isCatchingUp(SimulatedSite site, List<String> namespaces) {
    return namespaces.stream()
        .map(namespace -> scenario.createClient(site.getName(), namespace).describeNamespace())
        .anyMatch(description -> description.getRecoveringPartitionCount() > 0);
  }

  /**
   * One node of each site is lost. In some sites it is the only casualty of a power cut if disks
   * are trusted. Otherwise that stops the site, so it happens to one site only, from which the
   * namespaces must fail over, and at the others a second node restarts later.
   */
  private void loseNodes(List<String> namespaces, boolean trustsDisks) {
    List<SimulatedSite> sitesWithPowerCut =
        survivors.stream().filter(_ -> random.nextInt(3) == 0).toList();
    awaitRecovery();
    SimulatedSite waitingSite =
        trustsDisks || sitesWithPowerCut.isEmpty() ? null : sitesWithPowerCut.getFirst();
    if (waitingSite != null) {
      survivors.remove(waitingSite);
      awaitCatchUp(namespaces);
    }
    for (SimulatedSite site : survivors) {
      List<SimulatedNode> nodes = new ArrayList<>(site.getNodes());
      nodes.remove(random.nextInt(nodes.size())).getMachine().cutPower();
      if (sitesWithPowerCut.contains(site) && !trustsDisks) {
        SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
        scenario.runFor(EXCLUSION_TIME);
        node.getMachine().cutPower();
        scenario.getScheduler().schedule(RETRY_INTERVAL, node::start);
        scenario.runFor(EXCLUSION_TIME);
      } else if (sitesWithPowerCut.contains(site)) {
        site.cutPower();
        scenario.getScheduler().schedule(RETRY_INTERVAL, () -> nodes.forEach(SimulatedNode::start));
      }
    }
    if (waitingSite != null) {
      cutPowerAndLoseNode(waitingSite);
    }
    coverage.addCount("outage.nodes", 1);
  }

  private void cutPowerAndLoseNode(SimulatedSite site) {
    scenario.runFor(EXCLUSION_TIME);
    List<SimulatedNode> nodes = new ArrayList<>(site.getNodes());
    nodes.remove(random.nextInt(nodes.size()));
    site.cutPower();
    scenario.getScheduler().schedule(RETRY_INTERVAL, () -> nodes.forEach(SimulatedNode::start));
    coverage.addCount("outage.waiting-site", 1);
  }

  /** A replica that has yet to recover waits for a lost voter by design: its disk could be old. */
  private void awaitRecovery() {
    scenario.runFor(RETRY_INTERVAL);
    scenario.waitUntil(
        "recovery of all replicas",
        () -> scenario.getNodes().stream().allMatch(SimulatedNode::hasRecovered));
    // A sync of a stalled disk can outlast its fault, and would be a second failure.
    scenario.waitUntil(
        "the end of slow syncs",
        () ->
            scenario.getNodes().stream()
                .map(
                    node ->
                        node.getProcess().getBlockedUntilNanos()
                            - scenario.getScheduler().getNowNanos())
                .allMatch(remainingNanos -> remainingNanos < RETRY_INTERVAL.toNanos()));
    scenario.runFor(SETTLING_TIME);
  }

  private void runProbe(String namespace, boolean hasAutomaticFailover) {
    String workflowId = namespace + "-probe";
    RequestFactory requests = scenario.getContext(namespace).requests();
    var start =
        requests.createStart(
            workflowId, scenario.getScripts().registerScript(List.of(Step.runActivity())));
    Deque<SimulatedSite> targets = new ArrayDeque<>(survivors);
    boolean needsOperator = !hasAutomaticFailover && survivors.size() < scenario.getSites().size();
    long deadlineNanos = scenario.getScheduler().getNowNanos() + TIMEOUT.toNanos();
    do {
      if (scenario.getScheduler().getNowNanos() > deadlineNanos) {
        throw scenario.createFailure(
            "PartialOutage: %s has not completed after %s".formatted(workflowId, TIMEOUT));
      }
      for (SimulatedSite site : reachableSites) {
        ApiChannel channel = site.getClient().getChannel();
        channel.sendCall(
            WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start, RETRY_INTERVAL);
        if (needsOperator) {
          requestFailover(channel, requests, targets);
        }
      }
    } while (!scenario.tryWaitUntil(RETRY_INTERVAL, () -> isClosed(workflowId)));
  }

  /**
   * Like an operator, it gives a target up if the refusal names another site with complete data.
   */
  private static void requestFailover(
      ApiChannel channel, RequestFactory requests, Deque<SimulatedSite> targets) {
    SimulatedSite target = targets.getFirst();
    Futures.handleOutcome(
        channel.call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            requests.createFailover(target.getName(), true),
            ApiChannel.CALL_TIMEOUT),
        (_, failure) -> {
          if (failure != null
              && targets.size() > 1
              && Futures.requireApiException(failure)
                  .getStatus()
                  .getMessage()
                  .matches(
                      ".*site %s has restarted, .*Sites with complete data: %s.*"
                          .formatted(target.getName(), targets.getLast().getName()))) {
            targets.remove(target);
          }
        });
  }

  private boolean isClosed(String workflowId) {
    WorkflowTree tree = scenario.getLedger().findTree(workflowId);
    return tree != null && !tree.getWinningTip().isOpen();
  }

  private void awaitExchange() {
    List<String> names = survivors.stream().map(SimulatedSite::getName).toList();
    List<StoredTransition> pendingTransitions =
        scenario.getLedger().getTrees().stream()
            .flatMap(tree -> tree.getTransitions().stream())
            .filter(transition -> names.stream().anyMatch(transition::isStoredAt))
            .collect(Collectors.toCollection(ArrayList::new));
    BooleanSupplier isExchanged =
        () -> {
          pendingTransitions.removeIf(
              transition -> names.stream().allMatch(transition::isStoredAt));
          return pendingTransitions.isEmpty();
        };
    if (!scenario.tryWaitUntil(TIMEOUT, isExchanged)) {
      throw scenario.createFailure(
          "PartialOutage: only some of %s store %s"
              .formatted(names, pendingTransitions.getFirst()));
    }
  }
}
