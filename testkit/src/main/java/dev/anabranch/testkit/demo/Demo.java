package dev.anabranch.testkit.demo;

import com.google.common.collect.Maps;
import dev.anabranch.examples.shipment.InMemoryPartners;
import dev.anabranch.examples.shipment.Receipt;
import dev.anabranch.examples.shipment.ShipmentMain;
import dev.anabranch.protocol.admin.DescribeBranchesRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.testkit.client.DeploymentReports;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.client.RollbackTotals;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.worker.WorkerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs shipments on three sites, kills the active site, brings it back and checks the outcome. */
public final class Demo {
  private static final List<String> SITES = ClusterOptions.SITE_NAMES;
  private static final String FIRST_SITE = SITES.getFirst();
  private static final List<String> PAYMENT_TYPES = List.of("HoldPayment", "CapturePayment");
  private static final int CONCURRENCY = 24;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final ProgressLog log;
  private final List<DemoShipment> shipments;

  /** Ordered while replication is held, and again at the site that takes over. */
  private final List<DemoShipment> lateShipments;

  private final DemoCancellations cancellations;
  private final InMemoryPartners partners = new InMemoryPartners();
  private final Map<String, SiteClient> clientsBySite = new HashMap<>();
  private final DeploymentReports reports = new DeploymentReports(SITES, this::getClient, TIMEOUT);
  private final List<String> failures = new CopyOnWriteArrayList<>();

  private Demo(LocalCluster cluster, int shipmentCount, ProgressLog log) {
    this.cluster = cluster;
    this.log = log;
    List<DemoShipment> allShipments =
        IntStream.rangeClosed(1, shipmentCount).mapToObj(DemoShipment::new).toList();
    int earlyCount = shipmentCount - shipmentCount / 10;
    shipments = new ArrayList<>(allShipments.subList(0, earlyCount));
    lateShipments = allShipments.subList(earlyCount, shipmentCount);
    cancellations = new DemoCancellations(shipmentCount + 1, log, failures);
  }

  public static DemoReport runDemo(Path directory, int basePort, int shipmentCount, ProgressLog log)
      throws IOException {
    log.printLine("Starting 3 sites of 3 nodes, 40 to 150 ms apart, in %s", directory);
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setBasePort(basePort)
            .setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150))
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            // Fewer wake-ups and fsyncs, because nine nodes may share two cores.
            .addSettings(Map.of("resources.min-loop-cycle", "3ms"))
            .build();
    try (LocalCluster cluster =
        LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS)) {
      return new Demo(cluster, shipmentCount, log).runWithWorkers();
    }
  }

  private DemoReport runWithWorkers() throws IOException {
    List<WorkerFactory> workers = new ArrayList<>();
    try {
      for (String site : SITES) {
        clientsBySite.put(site, new SiteClient(cluster.getAddress(site), LocalCluster.NAMESPACE));
        workers.add(ShipmentMain.startWorker(getClient(site).getWorkflowClient(), partners));
      }
      return runShipments();
    } finally {
      workers.forEach(WorkerFactory::shutdownNow);
      clientsBySite.values().forEach(SiteClient::close);
    }
  }

  private DemoReport runShipments() throws IOException {
    markPaymentSteps();
    startShipments();
    cancellations.cancelBeforeHold(getClient(FIRST_SITE));
    long strandedEventCount = strandSignals();
    strandOrders();
    cancellations.cancelDuringHold(getClient(FIRST_SITE));

    log.printLine("Killing all nodes of %s with SIGKILL", FIRST_SITE);
    long killNanos = System.nanoTime();
    cluster.kill(FIRST_SITE);
    String newSite = reports.waitForActiveSite(SITES.subList(1, SITES.size()));
    shipments.getFirst().reportLocation(getClient(newSite), "Colombo");
    double takeoverSeconds = (System.nanoTime() - killNanos) / 1e9;
    log.printLine("%s has taken over by itself, after %.1f s", newSite, takeoverSeconds);

    cancellations.checkAfterTakeover(newSite, getClient(newSite));
    forkHistories(newSite);
    repeatOrders(newSite);
    restartFirstSite();
    deliverShipments(newSite);
    compareHistories();
    return createReport(newSite, takeoverSeconds, strandedEventCount);
  }

  private void markPaymentSteps() throws IOException {
    reports.waitForActiveSite(List.of(FIRST_SITE));
    log.printLine("Giving %s multi-site durability", String.join(" and ", PAYMENT_TYPES));
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(LocalCluster.NAMESPACE);
    request.getSettingsBuilder().getMultiSiteActivityTypesBuilder().addAllNames(PAYMENT_TYPES);
    getClient(FIRST_SITE).getAdminService().updateNamespace(request.build());
  }

  private void strandOrders() throws IOException {
    log.printLine(
        "Ordering %d more shipments, whose payments wait for a second site", lateShipments.size());
    SiteClient client = getClient(FIRST_SITE);
    Parallel.runForEach(
        lateShipments,
        CONCURRENCY,
        shipment -> {
          shipment.start(client);
          Polling.waitUntil(
              "the payment step of " + shipment.getWorkflowId(),
              TIMEOUT,
              () ->
                  client.readHistory(shipment.getWorkflowId(), "").stream()
                      .anyMatch(HistoryEvent::hasActivityTaskScheduledEventAttributes));
        });
  }

  private void repeatOrders(String newSite) throws IOException {
    log.printLine("Repeating the %d orders that %s has never seen", lateShipments.size(), newSite);
    Parallel.runForEach(lateShipments, CONCURRENCY, shipment -> shipment.start(getClient(newSite)));
    shipments.addAll(lateShipments);
    waitForSteps();
  }

  private void startShipments() throws IOException {
    log.printLine("Starting %d shipments at %s", listAllShipments().size(), FIRST_SITE);
    Parallel.runForEach(
        listAllShipments(), CONCURRENCY, shipment -> shipment.start(getClient(FIRST_SITE)));
    waitForSteps();
    reports.waitUntilReplicated();
    log.printLine("All have a payment hold, a customs filing and a booking, stored at 3 sites");
  }

  /** Returns the number of events that only the first site has. */
  private long strandSignals() throws IOException {
    log.printLine("Holding replication, then reporting each shipment in Singapore");
    cluster.holdReplication(FIRST_SITE);
    reportLocation(shipments, FIRST_SITE, "Singapore");
    waitForSteps();
    long eventCount =
        reports.describeNamespace(FIRST_SITE).getLagsList().stream()
            .mapToLong(PeerLag::getEventCount)
            .min()
            .orElse(0);
    log.printLine("%d events are stranded at %s", eventCount, FIRST_SITE);
    return eventCount;
  }

  /** The other shipments do not fork: their stranded events will be appended when they arrive. */
  private void forkHistories(String newSite) throws IOException {
    List<DemoShipment> forked = shipments.subList(0, Math.ceilDiv(2 * shipments.size(), 3));
    log.printLine("Reporting %d shipments in Suez, which forks their histories", forked.size());
    reportLocation(forked, newSite, "Suez");
    waitForSteps();
  }

  private void restartFirstSite() throws IOException {
    log.printLine("Restarting %s", FIRST_SITE);
    cluster.heal();
    cluster.start(FIRST_SITE);
    cluster.waitUntilReady(FIRST_SITE);
    reports.waitUntilReconciled();
    log.printLine(
        "%s has rolled back its losing branches, and their signals are re-injected", FIRST_SITE);
  }

  private void deliverShipments(String site) throws IOException {
    log.printLine("Delivering all shipments and checking their receipts");
    reportLocation(shipments, site, "Leeds");
    Parallel.runForEach(
        shipments,
        CONCURRENCY,
        shipment -> {
          Receipt receipt = shipment.waitForReceipt(getClient(site));
          if (!shipment.isCorrect(receipt)) {
            failures.add(shipment.getWorkflowId() + " has a wrong receipt: " + receipt);
          }
        });
  }

  private void compareHistories() throws IOException {
    log.printLine("Comparing every history at the 3 sites");
    reports.waitUntilReconciled();
    Parallel.runForEach(
        listAllShipments(),
        CONCURRENCY,
        shipment -> {
          String workflowId = shipment.getWorkflowId();
          if (SITES.stream()
                  .map(site -> getClient(site).readHistory(workflowId, ""))
                  .distinct()
                  .count()
              > 1) {
            failures.add("the history of " + workflowId + " differs between sites");
          }
        });
  }

  private DemoReport createReport(String newSite, double takeoverSeconds, long strandedEventCount) {
    RollbackTotals rollbacks = RollbackTotals.sumRollbacks(reports.listRollbacks(FIRST_SITE));
    if (rollbacks.reinjectedInputCount() == 0) {
      failures.add(FIRST_SITE + " reports no re-injected signal, so no history has forked");
    }
    Map<String, Integer> requestCounts = partners.getRequestCounts();
    Map<String, Integer> paymentCounts =
        Maps.filterKeys(
            requestCounts, key -> key.startsWith("hold/") || key.startsWith("capture/"));
    if (countRepetitions(paymentCounts) > 0) {
      failures.add(countRepetitions(paymentCounts) + " payments were repeated");
    }
    int canceledCount =
        cancellations.countCanceledShipments(getClient(FIRST_SITE), requestCounts.keySet());
    String forkedWorkflowId = shipments.getFirst().getWorkflowId();
    DescribeBranchesRequest request =
        DescribeBranchesRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setWorkflowId(forkedWorkflowId)
            .build();
    return new DemoReport(
        shipments.size(),
        shipments.stream().mapToInt(DemoShipment::getSignalCount).sum(),
        newSite,
        takeoverSeconds,
        strandedEventCount,
        rollbacks,
        requestCounts.size(),
        countRepetitions(requestCounts),
        paymentCounts.size(),
        countRepetitions(paymentCounts),
        canceledCount,
        forkedWorkflowId,
        getClient(FIRST_SITE).getAdminService().describeBranches(request),
        List.copyOf(failures));
  }

  private static int countRepetitions(Map<String, Integer> requestCounts) {
    return requestCounts.values().stream().mapToInt(count -> count - 1).sum();
  }

  private void reportLocation(List<DemoShipment> selected, String site, String location)
      throws IOException {
    Parallel.runForEach(
        selected, CONCURRENCY, shipment -> shipment.reportLocation(getClient(site), location));
  }

  private void waitForSteps() throws IOException {
    int expectedCount =
        listAllShipments().stream().mapToInt(DemoShipment::getExpectedStepCount).sum();
    Polling.waitUntil(
        expectedCount + " steps",
        TIMEOUT,
        () -> partners.getRequestCounts().size() >= expectedCount);
  }

  private List<DemoShipment> listAllShipments() {
    return Stream.concat(shipments.stream(), cancellations.getShipments().stream()).toList();
  }

  private SiteClient getClient(String site) {
    return Objects.requireNonNull(clientsBySite.get(site));
  }
}
