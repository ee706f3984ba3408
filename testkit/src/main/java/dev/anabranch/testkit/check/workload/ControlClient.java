package dev.anabranch.testkit.check.workload;

import dev.anabranch.testkit.check.record.Call;
import dev.anabranch.testkit.check.record.ControlRecord.Answer;
import dev.anabranch.testkit.check.record.ControlRecord.Kind;
import dev.anabranch.testkit.check.record.ControlRecord.Operation;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.StatusRuntimeException;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.serviceclient.StatusUtils;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Retries each request at the sites in turn until one answers, and records it. Thread-safe. */
final class ControlClient {
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);
  private static final Duration FINAL_RETRY_TIMEOUT = Duration.ofMinutes(1);

  private final SiteConnections connections;
  private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
  private volatile String activeSite;
  private volatile long retryDeadlineMillis = Long.MAX_VALUE;

  ControlClient(SiteConnections connections) {
    this.connections = connections;
    activeSite = connections.getSites().getFirst();
  }

  List<Operation> getOperations() {
    return List.copyOf(operations);
  }

  /** Call it when the faults have ended. */
  void limitRetries() {
    retryDeadlineMillis = System.currentTimeMillis() + FINAL_RETRY_TIMEOUT.toMillis();
  }

  /** {@code attempt} makes one call and returns the {@link Operation#result}. */
  Operation runOperation(
      Kind kind, String targetId, String id, Function<SiteClient, String> attempt) {
    long startMillis = System.currentTimeMillis();
    Set<String> failedSites = new TreeSet<>();
    String site = activeSite;
    Answer answer = Answer.NONE;
    String result = "";
    String firstFailure = "";
    while (answer == Answer.NONE && canRetry()) {
      try {
        result = attempt.apply(connections.pickClient(site));
        answer = Answer.ACKNOWLEDGED;
        activeSite = site;
      } catch (StatusRuntimeException failure) {
        result = String.valueOf(failure.getMessage());
        if (SiteConnections.isTransient(failure)) {
          firstFailure = failedSites.isEmpty() ? result : firstFailure;
          failedSites.add(site);
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
          site = getNextSite(site);
        } else if (StatusUtils.hasFailure(failure, NamespaceNotActiveFailure.class)) {
          LockSupport.parkNanos(RETRY_DELAY.dividedBy(10).toNanos());
          site = getNextSite(site);
        } else {
          answer = Answer.REFUSED;
        }
      }
    }
    Call call = new Call(site, startMillis, System.currentTimeMillis());
    Operation operation =
        new Operation(kind, targetId, id, call, answer, result, failedSites, firstFailure);
    operations.add(operation);
    return operation;
  }

  private boolean canRetry() {
    return System.currentTimeMillis() < retryDeadlineMillis
        && !Thread.currentThread().isInterrupted();
  }

  private String getNextSite(String site) {
    List<String> sites = connections.getSites();
    return sites.get((sites.indexOf(site) + 1) % sites.size());
  }
}
