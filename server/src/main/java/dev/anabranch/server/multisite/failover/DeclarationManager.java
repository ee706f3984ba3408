package dev.anabranch.server.multisite.failover;

import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.ClockReading;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.DeclareSitesLostResponse;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.namespace.MetadataTable;
import dev.anabranch.server.namespace.SurvivorDeclarations;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores an operator's declaration that all other sites are lost, and submits it to the global
 * group until that has a quorum again. The global group keeps its voters, so its log never forks.
 * Call it on the loop of the site metadata session.
 */
final class DeclarationManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeclarationManager.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(2);

  /**
   * The voters must know of this site's lease before the commit. Otherwise an automatic failover
   * follows at once, and rolls back all that the site has written alone.
   */
  private static final Duration MIN_LEASE_AGE = LeaseProtocol.RENEWAL_INTERVAL.multipliedBy(3);

  private final FailoverContext context;
  private final LeaderSession session;
  private final SiteDirectory siteDirectory;
  private final LeaseHolder leaseHolder;
  private SurvivorDeclaration staged;

  DeclarationManager(
      FailoverContext context,
      LeaderSession session,
      SiteDirectory siteDirectory,
      LeaseHolder leaseHolder,
      SurvivorDeclaration stored) {
    this.leaseHolder = leaseHolder;
    this.context = context;
    this.session = session;
    this.siteDirectory = siteDirectory;
    this.staged = stored;
    if (stored.getFailoverVersion() > 0) {
      publishDeclaration(stored);
    }
  }

  /** Returns the stored declaration, whose version is zero if the site has never made one. */
  static SurvivorDeclaration readDeclaration(KeyValueReader reader) {
    byte[] row = reader.get(MetadataTable.SURVIVOR_DECLARATION.startKey().build());
    return row == null
        ? SurvivorDeclaration.getDefaultInstance()
        : StoredRows.parseRow(SurvivorDeclaration.parser(), row);
  }

  /** Reads the site's last declaration linearizably. */
  CompletableFuture<SurvivorDeclaration> confirmDeclaration() {
    SurvivorDeclaration declaration = staged;
    return session.confirmLeadership().thenApply(_ -> declaration);
  }

  /**
   * Changes nothing if {@code request} is not confirmed. A repetition takes a new version, which
   * resumes the partitions that have restarted since the last one.
   */
  CompletableFuture<DeclareSitesLostResponse> declareSitesLost(DeclareSitesLostRequest request) {
    DirectorySnapshot directory = context.cache().getSnapshot();
    validateRequest(request, directory);
    String site = context.getLocalSite();
    DeclareSitesLostResponse.Builder response =
        DeclareSitesLostResponse.newBuilder().setSurvivingSite(site);
    directory.listLiveNamespaces().stream()
        .filter(
            namespace -> SurvivorDeclarations.canTakeOver(namespace, site, directory.getRevision()))
        .forEach(namespace -> response.addNamespaces(namespace.toBuilder().clearFailovers()));
    if (request.getConfirmed()) {
      SurvivorDeclaration declaration = createDeclaration(request, directory);
      LOGGER.warn(
          "Site {} becomes active without a lease at failover version {}: {}",
          site,
          declaration.getFailoverVersion(),
          declaration.getReason());
      staged = declaration;
      session.put(MetadataTable.SURVIVOR_DECLARATION.startKey().build(), declaration.toByteArray());
      return session
          .awaitCommit()
          .thenRun(() -> publishDeclaration(declaration))
          .thenApply(_ -> response.build());
    }
    return session.confirmLeadership().thenApply(_ -> response.build());
  }

  private void validateRequest(DeclareSitesLostRequest request, DirectorySnapshot directory) {
    String localSite = context.getLocalSite();
    List<String> otherSites =
        context.topology().getSites().stream()
            .filter(site -> !site.equals(localSite) && !directory.getSite(site).getRetired())
            .toList();
    if (!context.isMultiSite()
        || !Set.copyOf(request.getLostSitesList()).equals(Set.copyOf(otherSites))) {
      throw Errors.createInvalidArgument(
          "Site %s can only declare all other sites lost: %s.", localSite, otherSites);
    }
    if (siteDirectory.getRemainingLeaseNanos(ClockReading.readClock(context.runtime().getClock()))
        > 0) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Site " + localSite + " has a lease, so it reaches another site. Use a forced failover.");
    }
    if (!siteDirectory.isSiteRegistered() || directory.getSite(localSite).getRetired()) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Site "
              + localSite
              + " is retired, or has not joined since it started with empty or restored disks.");
    }
  }

  private SurvivorDeclaration createDeclaration(
      DeclareSitesLostRequest request, DirectorySnapshot directory) {
    String site = context.getLocalSite();
    long highestVersion =
        directory.listNamespaces().stream()
            .mapToLong(NamespaceRecord::getFailoverVersion)
            .reduce(staged.getFailoverVersion(), Math::max);
    int siteIndex = context.topology().getSites().indexOf(site);
    long nowMillis = context.runtime().getClock().getWallClockMillis();
    String reason = "an operator declared the sites " + request.getLostSitesList() + " lost";
    return SurvivorDeclaration.newBuilder()
        .setSite(site)
        .setIncarnation(directory.getSite(site).getIncarnation())
        .setFailoverVersion(
            FailoverVersions.getDeclaredVersion(highestVersion, siteIndex, nowMillis))
        .setRevision(directory.getRevision())
        .setRestartId(session.getRestartId())
        .setDeclareTime(Timestamps.fromMillis(nowMillis))
        .setReason(request.getReason().isEmpty() ? reason : reason + ": " + request.getReason())
        .build();
  }

  private void publishDeclaration(SurvivorDeclaration declaration) {
    siteDirectory.publishDeclaration(declaration);
    session.getLoop().execute(() -> submitDeclaration(declaration));
  }

  private void submitDeclaration(SurvivorDeclaration declaration) {
    if (!declaration.equals(staged)) {
      return;
    }
    if (!SurvivorDeclarations.isPending(context.cache().getSnapshot(), declaration)) {
      // It is pending again if old copies of the disks register its incarnation a second time.
      session.getLoop().scheduleTick(RECHECK_INTERVAL, () -> submitDeclaration(declaration));
      return;
    }
    Runnable scheduleRetry =
        () -> session.getLoop().schedule(RETRY_INTERVAL, () -> submitDeclaration(declaration));
    if (leaseHolder.getStatus().getHeldMillis() < MIN_LEASE_AGE.toMillis()) {
      scheduleRetry.run();
      return;
    }
    DirectoryCommand.Builder command =
        DirectoryCommand.newBuilder().setCommitDeclaration(declaration);
    Futures.handleOnLoop(
        session.getLoop(),
        context.directoryClient().sendCommand(command, CALL_TIMEOUT),
        _ -> scheduleRetry.run(),
        _ -> scheduleRetry.run());
  }
}
