package dev.anabranch.testkit.check;

import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.testkit.check.CheckReport.Verdict;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.PublishedReports;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.check.rule.Promise;
import dev.anabranch.testkit.check.workload.CheckWorkload;
import dev.anabranch.testkit.check.workload.Deployment;
import dev.anabranch.testkit.client.DeploymentReports;
import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Runs the workload through a scenario, lets the sites converge, and judges the record.
 *
 * @param workflowCount the number of long-lived workflows, and of client calls per second and site
 * @param directory receives the local cluster, and the record if the check fails
 */
public record Checker(long seed, int workflowCount, Path directory, ProgressLog log) {
  private static final int MAX_EXAMPLE_COUNT = 5;
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(1);

  /** Local processes share one clock. This covers the rounding to milliseconds. */
  private static final Duration LOCAL_CLOCK_TOLERANCE = Duration.ofMillis(2);

  /** Starts a cluster with {@code options}, as the scenario modifies them, and checks it. */
  public CheckReport checkLocalCluster(Scenario scenario, ClusterOptions.Builder options)
      throws IOException {
    scenario.configureCluster(options);
    log.printLine("Starting a cluster in %s", directory);
    try (LocalCluster cluster =
        LocalCluster.create(directory, options.build(), LocalCluster.Lifetime.THIS_PROCESS)) {
      Map<String, List<String>> addressesBySite = new LinkedHashMap<>();
      for (ClusterStatus.Site site : cluster.getStatus().sites()) {
        List<String> nodeAddresses =
            site.nodes().stream().map(ClusterStatus.Node::address).toList();
        addressesBySite.put(
            site.name(), scenario.usesBalancers() ? List.of(site.address()) : nodeAddresses);
      }
      Deployment deployment = new Deployment(LocalCluster.NAMESPACE, addressesBySite);
      FaultPhase faults =
          run -> {
            run.startExpiringWorkflows();
            scenario.injectFaults(cluster, run);
          };
      return scenario.runRounds(
          cluster,
          roundIndex ->
              new Checker(seed + ((long) roundIndex << Integer.SIZE), workflowCount, directory, log)
                  .runCheck(scenario.getName(), deployment, LOCAL_CLOCK_TOLERANCE, faults),
          log);
    }
  }

  /** Checks a running deployment, whose operator injects faults during {@code duration}. */
  public CheckReport checkDeployment(
      Deployment deployment, Duration duration, Duration clockTolerance) throws IOException {
    return runCheck(
        "external",
        deployment,
        clockTolerance,
        _ -> {
          log.printLine("Inject faults now, and end them within %d s", duration.toSeconds());
          Polling.sleepFor(duration);
        });
  }

  /** What happens to the deployment while the workload runs. */
  public interface FaultPhase {
    void injectFaults(CheckRun run) throws IOException;
  }

  /** Checks a running deployment through {@code faults}. */
  public CheckReport runCheck(
      String name, Deployment deployment, Duration clockTolerance, FaultPhase faults)
      throws IOException {
    try (CheckWorkload workload = new CheckWorkload(deployment, workflowCount, seed)) {
      CheckRun run = new CheckRun(deployment, workload, seed, log);
      try {
        run.waitForActiveSite();
        log.printLine("Starting %d workflows and the client traffic", workflowCount);
        workload.start();
        run.runWorkloadFor(2_000);
        faults.injectFaults(run);
        finishWorkload(workload, run);
        run.checkUnstoredEvents();
        return judgeRecord(
            name, collectRecord(workload, run, clockTolerance).omitLostWindow(), run);
      } catch (IOException | StatusRuntimeException failure) {
        run.addError("the check could not finish: " + failure.getMessage());
        return new CheckReport(
            name, seed, List.of(), run.getErrors(), Map.of(), run.getMeasurements());
      }
    }
  }

  private void finishWorkload(CheckWorkload workload, CheckRun run) throws IOException {
    log.printLine("Waiting for the sites to converge and the workflows to complete");
    workload.stopTraffic();
    workload
        .getUnexpectedErrors()
        .forEachEntry((error, count) -> run.addError(count + " x " + error));
    String activeSite = run.waitForActiveSite();
    run.getReports().waitUntilReconciled();
    workload.finishWorkflows(activeSite);
    // A run that stays open is not an error here, because ConvergenceRule reports it.
    long deadlineNanos = System.nanoTime() + COMPLETION_TIMEOUT.toNanos();
    List<String> openIds = workload.findOpenWorkflows(activeSite);
    while (!openIds.isEmpty() && System.nanoTime() < deadlineNanos) {
      Polling.sleepFor(Duration.ofMillis(500));
      openIds = workload.findOpenWorkflows(activeSite);
    }
    run.addCount("stuck workflows", openIds.size());
    run.getReports().waitUntilReconciled();
  }

  private CheckRecord collectRecord(CheckWorkload workload, CheckRun run, Duration clockTolerance)
      throws IOException {
    log.printLine("Reading all histories and reports from every site");
    workload.findDivergentDeletedIds().forEach(id -> run.addError(id + " differs between sites"));
    var finalRuns = workload.readFinalRuns();
    DeploymentReports reports = run.getReports();
    Instant startTime = run.getStartTime().minus(clockTolerance);
    var rollbacks = PublishedReports.readRollbacks(reports, startTime);
    String activeSite = run.waitForActiveSite();
    Set<String> lateSignals =
        reports.listLateSignals(activeSite).stream()
            .filter(signal -> workload.ownsWorkflow(signal.getWorkflowId()))
            .map(
                signal ->
                    signal.getInput().getEvent().getWorkflowExecutionSignaledEventAttributes())
            .map(signal -> SdkPayloads.decodeText(signal.getInput()))
            .collect(Collectors.toSet());
    DescribeNamespaceResponse namespace = reports.describeNamespace(activeSite);
    namespace
        .getReconciliation()
        .getQuarantinedWorkflowsList()
        .forEach(
            workflow ->
                run.addError(
                    workflow.getWorkflowId() + " is quarantined: " + workflow.getReason()));
    return new CheckRecord(
        workload.getObservations(),
        run.getIsolations(),
        finalRuns,
        new PublishedReports(namespace, rollbacks, lateSignals),
        workload.collectRetentionRecord(startTime),
        workload.collectControlRecord(activeSite, run.findOutage()),
        clockTolerance);
  }

  private CheckReport judgeRecord(String name, CheckRecord record, CheckRun run)
      throws IOException {
    run.checkDroppedOperations(record.reports());
    List<Verdict> verdicts = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      List<String> violations = promise.findViolations(record);
      List<String> examples = violations.stream().limit(MAX_EXAMPLE_COUNT).toList();
      verdicts.add(new Verdict(promise, violations.size(), examples));
    }
    Map<String, Long> counts = RecordSummary.countEvidence(record, run.getStartTime());
    counts.putAll(run.getCounts());
    CheckReport report =
        new CheckReport(name, seed, verdicts, run.getErrors(), counts, run.getMeasurements());
    if (!report.hasPassed()) {
      RecordSummary.writeRecord(record, directory.resolve("record.txt"));
    }
    return report;
  }
}
