package dev.anabranch.testkit.check;

import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.testkit.check.CheckReport.Measurement;
import dev.anabranch.testkit.check.record.Isolation;
import dev.anabranch.testkit.check.record.Observation;
import dev.anabranch.testkit.check.record.Outage;
import dev.anabranch.testkit.check.record.PublishedReports;
import dev.anabranch.testkit.check.workload.CheckWorkload;
import dev.anabranch.testkit.check.workload.Deployment;
import dev.anabranch.testkit.check.workload.SiteConnections;
import dev.anabranch.testkit.check.workload.WriteProbe;
import dev.anabranch.testkit.client.DeploymentReports;
import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A check in progress: what a scenario can call, and what it adds to the report. */
public final class CheckRun {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  /** A step of a scenario. */
  @FunctionalInterface
  public interface Action {
    void run() throws IOException;
  }

  private final Instant startTime = Instant.now();

  /** The last failover version under which an earlier release can have acknowledged a write. */
  private long lastUnconfirmedVersion;

  private final Deployment deployment;
  private final CheckWorkload workload;
  private final ProgressLog log;
  private final RandomGenerator random;

  private final List<Isolation> isolations = new ArrayList<>();
  private final List<Measurement> measurements = new ArrayList<>();
  private final Map<String, Long> counts = new LinkedHashMap<>();
  private final List<String> errors = new ArrayList<>();
  private DeploymentReports reports;
  private @Nullable Outage outage;

  CheckRun(Deployment deployment, CheckWorkload workload, long seed, ProgressLog log) {
    this.deployment = deployment;
    this.workload = workload;
    this.log = log;
    random = new SplittableRandom(seed);
    reports =
        new DeploymentReports(
            deployment.getSites(), workload.getUnrecordedClients()::pickClient, WAIT_TIMEOUT);
  }

  public Deployment getDeployment() {
    return deployment;
  }

  public SiteConnections getClients() {
    return workload.getUnrecordedClients();
  }

  public DeploymentReports getReports() {
    return reports;
  }

  public ProgressLog getLog() {
    return log;
  }

  /** Returns the seeded source of the scenario's choices. */
  public RandomGenerator getRandom() {
    return random;
  }

  public <T> T pickRandom(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  /** Lets the workload run for between {@code meanMillis / 2} and {@code 3 * meanMillis / 2}. */
  public void runWorkloadFor(int meanMillis) throws IOException {
    Polling.sleepFor(Duration.ofMillis(meanMillis / 2 + random.nextInt(meanMillis)));
  }

  public List<String> getOtherSites(String site) {
    return deployment.getSites().stream().filter(other -> !other.equals(site)).toList();
  }

  public String waitForActiveSite() throws IOException {
    return reports.waitForActiveSite(deployment.getSites());
  }

  /** Asks {@code targetSite} for a failover, and returns when all its partitions are writable. */
  public void failOver(String targetSite, boolean force) throws IOException {
    FailoverNamespaceRequest request =
        FailoverNamespaceRequest.newBuilder()
            .setNamespace(deployment.namespace())
            .setTargetSite(targetSite)
            .setForce(force)
            .setReason("check")
            .build();
    getClients()
        .callSite(targetSite, client -> client.getAdminService().failoverNamespace(request));
    reports.waitForActiveSite(List.of(targetSite));
  }

  /** Runs {@code action}, and reports the longest time that a write waited meanwhile. */
  public void measureWritePause(String name, Action action) throws IOException {
    try (WriteProbe probe = workload.startWriteProbe()) {
      action.run();
      addMeasurement(name + ": longest write", probe.stopAndSummarize().maxMillis(), "ms");
      addMeasurement(name + ": longest gap between writes", probe.getMaxGapMillis(), "ms");
    }
  }

  /** Waits for, and reports the time to, the first step that a site saves after a failure. */
  public void measureTakeover(String name, String newSite, long failureMillis) throws IOException {
    Polling.waitUntil(
        newSite + " to save a step",
        WAIT_TIMEOUT,
        () -> findFirstSavedStep(newSite, failureMillis).isPresent());
    long savedMillis = findFirstSavedStep(newSite, failureMillis).orElseThrow();
    addMeasurement(
        name + ": first saved step elsewhere", (double) (savedMillis - failureMillis), "ms");
  }

  public void addMeasurement(String name, double value, String unit) {
    log.printLine("Measured %s: %.1f %s", name, value, unit);
    measurements.add(new Measurement(name, value, unit));
  }

  /** Adds to the evidence of what the run exercised. */
  public void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  public void addIsolation(Isolation isolation) {
    isolations.add(isolation);
  }

  /** After a permanent outage, the check neither waits for the site nor reads from it. */
  public void recordOutage(Outage outage) {
    this.outage = outage;
    if (outage.isPermanent()) {
      workload.removeSite(outage.site());
      reports = reports.withSites(getOtherSites(outage.site()));
    }
  }

  /** Exempts the earlier failover versions, under which release 0.3.0 can have been active. */
  public void excuseDroppedOperations() throws IOException {
    lastUnconfirmedVersion =
        reports.describeNamespace(waitForActiveSite()).getNamespace().getFailoverVersion() - 1;
  }

  void checkDroppedOperations(PublishedReports published) {
    for (String workflowId : published.rollbacksByWorkflowId().keySet()) {
      published.listDroppedInputs(workflowId).stream()
          .filter(input -> input.getOriginId().getFailoverVersion() > lastUnconfirmedVersion)
          .forEach(
              input ->
                  addError(
                      "%s of %s is reported as dropped".formatted(input.getInputId(), workflowId)));
    }
  }

  /** Adds clients of control operations, which must not roll back. */
  public void startControlTraffic() {
    workload.startControlTraffic();
  }

  /** Makes the check fail. */
  public void addError(String description) {
    errors.add(description);
  }

  /** Creates a second namespace and fails it over, so the cluster must be a disposable one. */
  public void startExpiringWorkflows() throws IOException {
    workload.startExpiringWorkflows(waitForActiveSite(), WAIT_TIMEOUT);
  }

  void checkUnstoredEvents() {
    long eventCount = workload.getUnstoredEventCount();
    if (eventCount > 0) {
      addError("history reads showed " + eventCount + " events that were not stored");
    }
  }

  @Nullable Outage findOutage() {
    return outage;
  }

  Instant getStartTime() {
    return startTime;
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  List<Isolation> getIsolations() {
    return isolations;
  }

  List<Measurement> getMeasurements() {
    return measurements;
  }

  List<String> getErrors() {
    return errors;
  }

  private OptionalLong findFirstSavedStep(String site, long afterMillis) {
    return workload.getObservations().stream()
        .filter(Observation.SavedStep.class::isInstance)
        .map(Observation::call)
        .filter(call -> call.site().equals(site) && call.startMillis() > afterMillis)
        .mapToLong(call -> call.endMillis())
        .min();
  }
}
