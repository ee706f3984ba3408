package dev.anabranch.testkit.check.workload;

import com.google.common.collect.ImmutableListMultimap;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.ClientInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;

/** Connections to every address of a deployment. */
public final class SiteConnections implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
  private static final Set<Status.Code> TRANSIENT_CODES =
      Set.of(
          Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED, Status.Code.RESOURCE_EXHAUSTED);

  private final ImmutableListMultimap<String, SiteClient> clientsBySite;
  private final Set<String> lostSites = ConcurrentHashMap.newKeySet();

  SiteConnections(
      Deployment deployment, Function<String, List<ClientInterceptor>> interceptorsOfSite) {
    ImmutableListMultimap.Builder<String, SiteClient> clients = ImmutableListMultimap.builder();
    deployment
        .addressesBySite()
        .forEach(
            (site, addresses) -> {
              ClientInterceptor[] interceptors =
                  interceptorsOfSite.apply(site).toArray(ClientInterceptor[]::new);
              for (String address : addresses) {
                clients.put(site, new SiteClient(address, deployment.namespace(), interceptors));
              }
            });
    clientsBySite = clients.build();
  }

  /** Returns whether a retry can succeed. The failed attempt may have taken effect. */
  public static boolean isTransient(StatusRuntimeException failure) {
    // gRPC reports UNKNOWN if the connection closes while the request is being written.
    return TRANSIENT_CODES.contains(failure.getStatus().getCode())
        || failure.getCause() instanceof ClosedChannelException;
  }

  /** Omits {@code site} from {@link #getSites}, because it never returns. */
  void removeSite(String site) {
    lostSites.add(site);
  }

  public List<String> getSites() {
    return clientsBySite.keySet().stream().filter(site -> !lostSites.contains(site)).toList();
  }

  public List<SiteClient> getAllClients() {
    return clientsBySite.values().asList();
  }

  /** Returns the connection to a random address of {@code site}. */
  public SiteClient pickClient(String site) {
    List<SiteClient> clients = clientsBySite.get(site);
    return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
  }

  /** Calls {@code site}, and retries transient failures at its addresses in turn for a minute. */
  public <T> T callSite(String site, Function<SiteClient, T> call) {
    return callWithRetries(List.of(site), call);
  }

  /** Like {@link #callSite}, but returns empty for NOT_FOUND. */
  public <T> Optional<T> findAtSite(String site, Function<SiteClient, T> call) {
    return callUnlessNotFound(() -> callSite(site, call));
  }

  /** Returns empty for NOT_FOUND. */
  static <T> Optional<T> callUnlessNotFound(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (StatusRuntimeException failure) {
      if (failure.getStatus().getCode() == Status.Code.NOT_FOUND) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /** Like {@link #callSite}, but tries the sites in turn until one is active. */
  public <T> T callActiveSite(Function<SiteClient, T> call) {
    return callWithRetries(getSites(), call);
  }

  /** Returns the runs at {@code site} whose workflow IDs begin with {@code prefix}. */
  List<WorkflowExecutionInfo> listRuns(String site, String prefix) {
    ListWorkflowExecutionsRequest.Builder request =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(pickClient(site).getNamespace())
            .setQuery("WorkflowId STARTS_WITH '" + prefix + "'");
    List<WorkflowExecutionInfo> runs = new ArrayList<>();
    do {
      ListWorkflowExecutionsResponse page =
          callSite(
              site, client -> client.getWorkflowService().listWorkflowExecutions(request.build()));
      runs.addAll(page.getExecutionsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return runs;
  }

  @Override
  public void close() {
    clientsBySite.values().forEach(SiteClient::close);
  }

  private <T> T callWithRetries(List<String> sites, Function<SiteClient, T> call) {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    int firstAddressIndex = ThreadLocalRandom.current().nextInt(clientsBySite.size());
    for (int attempt = 1; ; attempt++) {
      List<SiteClient> clients = clientsBySite.get(sites.get((attempt - 1) % sites.size()));
      int addressIndex = firstAddressIndex + (attempt - 1) / sites.size();
      try {
        return call.apply(clients.get(addressIndex % clients.size()));
      } catch (StatusRuntimeException failure) {
        boolean isStandby =
            sites.size() > 1 && failure.getStatus().getCode() == Status.Code.FAILED_PRECONDITION;
        if (!(isTransient(failure) || isStandby)
            || Thread.currentThread().isInterrupted()
            || System.nanoTime() - deadlineNanos > 0) {
          throw failure;
        }
        if (attempt % sites.size() == 0) {
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
      }
    }
  }
}
