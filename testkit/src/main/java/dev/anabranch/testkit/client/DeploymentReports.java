package dev.anabranch.testkit.client;

import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.reconciliation.LateSignal;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads what the sites publish through AdminService, and waits for states that it describes.
 *
 * @param clientOfSite returns a connection to the named site
 * @param timeout limits each wait
 */
public record DeploymentReports(
    List<String> sites, Function<String, SiteClient> clientOfSite, Duration timeout) {
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private record LogKey(int partitionIndex, long failoverVersion) {}

  public DeploymentReports withSites(List<String> otherSites) {
    return new DeploymentReports(otherSites, clientOfSite, timeout);
  }

  /** Returns the site's description of the namespace, once all its partitions contribute. */
  public DescribeNamespaceResponse describeNamespace(String site) throws IOException {
    return waitForDescription(site, "to answer for all partitions", _ -> true);
  }

  /** Waits until one of {@code candidates} is active with every partition writable. */
  public String waitForActiveSite(List<String> candidates) throws IOException {
    AtomicReference<String> activeSite = new AtomicReference<>("");
    Polling.waitUntil(
        "one of " + candidates + " to be active",
        timeout,
        () -> {
          for (String site : candidates) {
            if (tryDescribeNamespace(site).filter(DeploymentReports::isFullyActive).isPresent()) {
              activeSite.set(site);
              return true;
            }
          }
          return false;
        });
    return String.valueOf(activeSite.get());
  }

  /** Waits until every site stores everything that any site stores now. */
  public void waitUntilReplicated() throws IOException {
    Map<LogKey, Long> highest = new HashMap<>();
    for (String site : sites) {
      getWatermarks(describeNamespace(site))
          .forEach((log, sequence) -> highest.merge(log, sequence, Math::max));
    }
    for (String site : sites) {
      waitForDescription(
          site,
          "to store what the other sites store",
          description -> {
            Map<LogKey, Long> stored = getWatermarks(description);
            return highest.entrySet().stream()
                .allMatch(log -> stored.getOrDefault(log.getKey(), 0L) >= log.getValue());
          });
    }
  }

  /** Waits until stranded data has reached every site, and its rebuilds and inputs are done. */
  public void waitUntilReconciled() throws IOException {
    waitUntilReplicated();
    for (String site : sites) {
      waitForDescription(
          site,
          "to finish rebuilds and re-injection",
          description ->
              description.hasReconciliation()
                  && description.getReconciliation().getRebuildingCount() == 0
                  && description.getReconciliation().getPendingInputCount() == 0);
    }
    waitUntilReplicated();
  }

  public List<RollbackRecord> listRollbacks(String site) {
    return listRollbacks(site, _ -> true);
  }

  public List<RollbackRecord> listRollbacks(String site, Predicate<RollbackRecord> filter) {
    SiteClient client = clientOfSite.apply(site);
    List<RollbackRecord> rollbacks = new ArrayList<>();
    ListRollbacksRequest.Builder request =
        ListRollbacksRequest.newBuilder().setNamespace(client.getNamespace());
    while (true) {
      ListRollbacksResponse page =
          callWithRetries(() -> client.getAdminService().listRollbacks(request.build()));
      page.getRollbacksList().stream().filter(filter).forEach(rollbacks::add);
      if (!page.getHasMore()) {
        return rollbacks;
      }
      request.setCursor(page.getCursor());
    }
  }

  /** Returns all pages of the site's report of repeated steps as one. */
  public ListRepeatedStepsResponse listRepeatedSteps(String site) {
    SiteClient client = clientOfSite.apply(site);
    return ReportPages.readRepeatedSteps(
        ListRepeatedStepsRequest.newBuilder().setNamespace(client.getNamespace()).build(),
        request -> callWithRetries(() -> client.getAdminService().listRepeatedSteps(request)));
  }

  public List<LateSignal> listLateSignals(String site) {
    SiteClient client = clientOfSite.apply(site);
    List<LateSignal> signals = new ArrayList<>();
    ListLateSignalsRequest.Builder request =
        ListLateSignalsRequest.newBuilder().setNamespace(client.getNamespace());
    do {
      ListLateSignalsResponse page =
          callWithRetries(() -> client.getAdminService().listLateSignals(request.build()));
      signals.addAll(page.getSignalsList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return signals;
  }

  /** Retries while a partition changes its leader, as it does after a node has returned. */
  private <T> T callWithRetries(Supplier<T> call) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return call.get();
      } catch (StatusRuntimeException failure) {
        if (failure.getStatus().getCode() != Status.Code.UNAVAILABLE
            || System.nanoTime() - deadlineNanos > 0) {
          throw failure;
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  private DescribeNamespaceResponse waitForDescription(
      String site, String expectation, Predicate<DescribeNamespaceResponse> condition)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Optional<DescribeNamespaceResponse> description = tryDescribeNamespace(site);
      if (description.isPresent()
          && description.get().getUnavailablePartitionsCount() == 0
          && condition.test(description.get())) {
        return description.get();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "timeout after %d s while waiting for %s %s; %s"
                .formatted(
                    timeout.toSeconds(),
                    site,
                    expectation,
                    description.map(DeploymentReports::summarize).orElse("it does not answer")));
      }
      Polling.sleepFor(POLL_INTERVAL);
    }
  }

  private Optional<DescribeNamespaceResponse> tryDescribeNamespace(String site) {
    SiteClient client = clientOfSite.apply(site);
    DescribeNamespaceRequest request =
        DescribeNamespaceRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setIncludePartitions(true)
            .build();
    try {
      return Optional.of(
          client.getAdminService().withDeadlineAfter(DESCRIBE_TIMEOUT).describeNamespace(request));
    } catch (StatusRuntimeException _) {
      return Optional.empty();
    }
  }

  private static String summarize(DescribeNamespaceResponse description) {
    return "unavailable partitions: %s, reconciliation: {%s}, lags: %s"
        .formatted(
            description.getUnavailablePartitionsList(),
            description.getReconciliation(),
            description.getLagsList())
        .replace('\n', ' ');
  }

  private static boolean isFullyActive(DescribeNamespaceResponse description) {
    return description.getRole() == SiteRole.SITE_ROLE_ACTIVE
        && description.getWritablePartitionCount() == description.getPartitionCount();
  }

  private static Map<LogKey, Long> getWatermarks(DescribeNamespaceResponse description) {
    Map<LogKey, Long> watermarks = new HashMap<>();
    for (PartitionStatus partition : description.getPartitionsList()) {
      for (LogStatus log : partition.getLogsList()) {
        watermarks.put(
            new LogKey(partition.getPartitionIndex(), log.getWatermark().getFailoverVersion()),
            log.getWatermark().getSequence());
      }
    }
    return watermarks;
  }
}
