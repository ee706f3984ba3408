package dev.anabranch.server.multisite.failover;

import com.google.protobuf.Empty;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.DeclareSitesLostResponse;
import dev.anabranch.protocol.admin.DrainSiteRequest;
import dev.anabranch.protocol.admin.DrainSiteResponse;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.FailoverNamespaceResponse;
import dev.anabranch.protocol.admin.NamespaceTargets;
import dev.anabranch.protocol.lease.LeaseStatus;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.DrainSiteCommand;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.StartFailoverCommand;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.NamespaceEditor;
import dev.anabranch.server.namespace.SiteDrains;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs an operator's failover from any node. It follows the attempt in the local directory, so the
 * call survives the death of the coordinator. Thread-safe.
 */
public final class FailoverClient {
  private static final com.google.protobuf.Duration DEFAULT_TIMEOUT = Durations.fromSeconds(5);
  private static final com.google.protobuf.Duration MAX_TIMEOUT = Durations.fromMinutes(10);
  private static final int MAX_REASON_LENGTH = 500;
  private static final Duration GLOBAL_LEADER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final FailoverContext context;

  FailoverClient(FailoverContext context) {
    this.context = context;
  }

  /** Returns the deployment's format version in this node's directory. */
  public int getFormatVersion() {
    return context.cache().getFormatVersion();
  }

  /** Completes when the target site is active, and fails with {@code ABORTED} if it will not be. */
  public CompletableFuture<FailoverNamespaceResponse> failOverNamespace(
      FailoverNamespaceRequest request, Supplier<Duration> remainingTime) {
    NamespaceRecord before = context.cache().getByName(request.getNamespace());
    StartFailoverCommand command = createCommand(before, request);
    return context
        .directoryClient()
        .executeOrRelayCommand(
            DirectoryCommand.newBuilder().setStartFailover(command), remainingTime)
        .thenCompose(directory -> awaitAttempts(before, directory.getRevision(), remainingTime))
        .thenApply(after -> createResponse(before, after, request.getTargetSite()))
        .thenCompose(this::awaitTargetSite);
  }

  /**
   * A partition that has not learned of a forced failover serves reads as a standby. One that does
   * not answer the barrier, or is recovering, serves none.
   */
  private CompletableFuture<FailoverNamespaceResponse> awaitTargetSite(
      FailoverNamespaceResponse response) {
    NamespaceRecord namespace = response.getNamespace();
    return response.getFailover().getKind() != FailoverKind.FAILOVER_KIND_FORCED
        ? CompletableFuture.completedFuture(response)
        : new ReplicationProbe(context)
            .applyBarrier(namespace.getActiveSite(), namespace, BARRIER_TIMEOUT)
            .handle((_, _) -> response);
  }

  /** Sets or clears the drain of a site, and returns the namespaces that have yet to leave it. */
  public CompletableFuture<DrainSiteResponse> drainSite(
      DrainSiteRequest request, Supplier<Duration> remainingTime) {
    String site = request.getSite();
    NamespaceEditor.checkKnownSite(context.topology().getSites(), site);
    var command = DrainSiteCommand.newBuilder().setSite(site).setDrained(!request.getUndrain());
    return context
        .directoryClient()
        .executeOrRelayCommand(DirectoryCommand.newBuilder().setDrainSite(command), remainingTime)
        .thenCompose(
            directory ->
                Futures.collectAll(
                    directory.listLiveNamespaces().stream()
                        .filter(_ -> command.getDrained())
                        .filter(
                            namespace ->
                                namespace.getActiveSite().equals(site)
                                    || namespace.getPendingFailover().getTargetSite().equals(site))
                        .map(namespace -> rankTargets(directory, namespace))
                        .toList()))
        .thenApply(targets -> DrainSiteResponse.newBuilder().addAllNamespaces(targets).build());
  }

  /** Returns the sites of {@code namespace} that no failover chooses. */
  public List<String> listDrainedSites(NamespaceRecord namespace) {
    DirectorySnapshot directory = context.cache().getSnapshot();
    return namespace.getSitesList().stream()
        .filter(site -> directory.getSite(site).getDrained())
        .toList();
  }

  private CompletableFuture<NamespaceTargets> rankTargets(
      DirectorySnapshot directory, NamespaceRecord namespace) {
    List<String> sites = SiteDrains.listTargets(directory, namespace);
    return new SitePreference(context)
        .createOrder(namespace.getId(), sites)
        .thenApply(
            order ->
                NamespaceTargets.newBuilder()
                    .setNamespace(namespace.getName())
                    .addAllTargetSites(sites.stream().sorted(order).toList())
                    .build());
  }

  /** Makes the local site active without a lease, unless a global leader answers within 3 s. */
  public CompletableFuture<DeclareSitesLostResponse> declareSitesLost(
      DeclareSitesLostRequest request, Supplier<Duration> remainingTime) {
    if (request.getReason().length() > MAX_REASON_LENGTH) {
      throw Errors.createInvalidArgument(
          "The reason must have at most %d characters.", MAX_REASON_LENGTH);
    }
    return context
        .directoryClient()
        .sendCommand(DirectoryCommand.newBuilder(), GLOBAL_LEADER_TIMEOUT)
        .handle((_, failure) -> failure == null)
        .thenCompose(
            hasGlobalLeader -> {
              if (hasGlobalLeader) {
                throw new ApiException(
                    Code.FAILED_PRECONDITION,
                    "Site "
                        + context.getLocalSite()
                        + " reaches a majority of the voters. Use a forced failover.");
              }
              return context
                  .router()
                  .callLeader(
                      context.getLocalSite(),
                      GroupId.SITE_METADATA,
                      LeaseProtocol.DECLARE_SITES_LOST,
                      request,
                      remainingTime.get());
            });
  }

  /** Returns the local site's lease, as its holder sees it. */
  public CompletableFuture<LeaseStatus> getLeaseStatus(Duration timeout) {
    return context
        .router()
        .callLeader(
            context.getLocalSite(),
            GroupId.SITE_METADATA,
            LeaseProtocol.GET_STATUS,
            Empty.getDefaultInstance(),
            timeout);
  }

  private static StartFailoverCommand createCommand(
      NamespaceRecord namespace, FailoverNamespaceRequest request) {
    com.google.protobuf.Duration timeout =
        request.hasTimeout() ? request.getTimeout() : DEFAULT_TIMEOUT;
    if (!Durations.isValid(timeout)
        || !Durations.isPositive(timeout)
        || Durations.compare(timeout, MAX_TIMEOUT) > 0) {
      throw Errors.createInvalidArgument(
          "The timeout must be positive and at most %d seconds: %d.",
          MAX_TIMEOUT.getSeconds(), timeout.getSeconds());
    }
    if (request.getReason().length() > MAX_REASON_LENGTH) {
      throw Errors.createInvalidArgument("The reason exceeds %s characters.", MAX_REASON_LENGTH);
    }
    StartFailoverCommand.Builder command =
        StartFailoverCommand.newBuilder()
            .setNamespaceId(namespace.getId())
            .setTargetSite(request.getTargetSite())
            .setForce(request.getForce())
            .setTimeout(timeout)
            .setReason(request.getReason());
    if (request.hasExpectedFailoverVersion()) {
      command.setExpectedFailoverVersion(request.getExpectedFailoverVersion());
    }
    if (command.getExpectedFailoverVersion() < namespace.getFailoverVersion()) {
      // A global leader of format version 1 does not check this.
      FailoverRequests.requireExpectedVersion(namespace, command.build());
    }
    return command.build();
  }

  /** Returns the record, once every attempt up to {@code revision} has finished. */
  private CompletableFuture<NamespaceRecord> awaitAttempts(
      NamespaceRecord before, long revision, Supplier<Duration> remainingTime) {
    NamespaceRecord namespace = context.cache().findById(before.getId());
    if (namespace == null || namespace.getDeleted()) {
      throw NamespaceDirectory.createNotFoundError(before.getName());
    }
    if (!namespace.hasPendingFailover()
        || namespace.getPendingFailover().getAttemptId() > revision) {
      return CompletableFuture.completedFuture(namespace);
    }
    if (remainingTime.get().isZero()) {
      throw new ApiException(
          Code.DEADLINE_EXCEEDED,
          "The failover of namespace " + namespace.getName() + " is still in progress.");
    }
    EventLoop loop = context.runtime().getControlLoop();
    return Futures.awaitDelay(loop, POLL_INTERVAL)
        .thenCompose(_ -> awaitAttempts(before, revision, remainingTime));
  }

  private static FailoverNamespaceResponse createResponse(
      NamespaceRecord before, NamespaceRecord after, String targetSite) {
    long knownAttemptId =
        before.getFailoversCount() == 0 ? 0 : before.getFailoversList().getLast().getAttemptId();
    FailoverRecord attempt =
        after.getFailoversList().reversed().stream()
            .filter(record -> record.getAttemptId() > knownAttemptId)
            .filter(record -> record.getTargetSite().equals(targetSite))
            .findFirst()
            .orElse(FailoverRecord.getDefaultInstance());
    FailoverNamespaceResponse.Builder response =
        FailoverNamespaceResponse.newBuilder().setNamespace(after);
    if (attempt.getState() == FailoverState.FAILOVER_STATE_COMPLETED) {
      return response.setFailover(attempt).build();
    }
    if (after.getActiveSite().equals(targetSite)) {
      return response.build();
    }
    String reason =
        attempt.getAbortReason().isEmpty()
            ? "a concurrent failover chose another site"
            : attempt.getAbortReason();
    throw new ApiException(
        Code.ABORTED,
        "The failover to site %s was aborted: %s. The active site is %s."
            .formatted(targetSite, reason, after.getActiveSite()));
  }
}
