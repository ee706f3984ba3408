package dev.anabranch.server.multisite.failover;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.ClockReading;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.lease.GrantRequest;
import dev.anabranch.protocol.lease.GrantResponse;
import dev.anabranch.protocol.lease.LeaseStatus;
import dev.anabranch.protocol.lease.SiteIdentity;
import dev.anabranch.protocol.membership.MoveRecord;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.MetadataVoters;
import dev.anabranch.protocol.namespace.RegisterSiteCommand;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;
import dev.anabranch.server.namespace.MetadataTable;
import dev.anabranch.server.namespace.SurvivorDeclarations;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews a site's lease on its metadata leader; see {@link LeaseProtocol}. Each renewal first
 * confirms the site's metadata quorum, so that one surviving node cannot keep a dead site active.
 *
 * <p>The lease goes only to the incarnation that the directory names. A site with empty disks has a
 * new one. A site whose renewal count is below a voter's has restored disks, and takes a new one.
 * Registering it moves the site's namespaces to a site with current data, and reports its lag
 * windows as lost. Restored disks that pass this check are safe too, because every partition
 * catches up after a restart.
 */
final class LeaseHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseHolder.class);
  private static final Duration DECLARATION_REPORT_LIFETIME = Duration.ofMinutes(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int REFUSALS_PER_WARNING = 60;

  /** A recorded change of voters that has not happened after this many renewals is withdrawn. */
  private static final int VOTER_CHANGE_RENEWAL_COUNT = 20;

  private final FailoverContext context;
  private final NodeClock clock;
  private final LeaderSession session;
  private final SiteDirectory siteDirectory;
  private SiteIdentity identity;
  private boolean renewedSinceLastRound;
  private boolean registering;
  private boolean isRecordingVoters;
  private int refusalCount;
  private long heldSinceNanos;
  private SurvivorDeclaration reportedDeclaration = SurvivorDeclaration.getDefaultInstance();
  private long declarationReportNanos;
  private VoterQuorum currentRound = new VoterQuorum();
  private VoterQuorum previousRound = new VoterQuorum();

  LeaseHolder(
      FailoverContext context,
      LeaderSession session,
      SiteDirectory siteDirectory,
      SiteIdentity identity) {
    this.context = context;
    this.clock = context.runtime().getClock();
    this.session = session;
    this.siteDirectory = siteDirectory;
    this.identity = identity;
    siteDirectory.expectIdentity(context.getLocalSite(), identity);
  }

  /** Returns the stored identity, whose incarnation is zero at a new site. */
  static SiteIdentity readIdentity(KeyValueReader reader) {
    byte[] row = reader.get(MetadataTable.SITE_IDENTITY.startKey().build());
    return row == null
        ? SiteIdentity.getDefaultInstance()
        : StoredRows.parseRow(SiteIdentity.parser(), row);
  }

  /** Starts a renewal now, and one per interval. A single site only registers its incarnation. */
  void startRenewal() {
    if (isRefused()) {
      LOGGER.warn(
          "Other nodes have replaced this incarnation of site {}, so it serves nothing. Stop its nodes, and empty their data directories.",
          context.getLocalSite());
      // The nodes learn from the stored directory that the site is not registered.
      continueInSession(siteDirectory.storeCachedDirectory(), _ -> {});
      return;
    }
    boolean hasRenewed = renewedSinceLastRound;
    if (identity.getIncarnation() == 0) {
      stageNewIncarnation();
    } else if (MetadataVoterRecords.isOutdatedCopy(getSiteRecord(), identity)) {
      LOGGER.warn(
          "The directory has seen renewal {} and this leader only {}; assuming restored disks",
          getSiteRecord().getMetadataVoters().getRenewalCount(),
          identity.getRenewalCount());
      stageNewIncarnation();
    } else if (hasRenewed) {
      // Only successful rounds count, so that a restored site cannot catch up while isolated.
      stageNextRenewal();
    }
    renewedSinceLastRound = false;
    SiteIdentity confirmedIdentity = identity;
    continueInSession(
        session.confirmLeadership(),
        _ -> {
          boolean isRegistered = isRegistered(confirmedIdentity);
          if (!isRegistered) {
            registerIncarnation(confirmedIdentity);
          } else if (hasRenewed) {
            correctRecordedVoters();
          }
          if (context.isMultiSite()) {
            requestGrants(confirmedIdentity);
          }
          if (context.isMultiSite() || !isRegistered) {
            session.getLoop().scheduleTick(LeaseProtocol.RENEWAL_INTERVAL, this::startRenewal);
          }
        });
  }

  boolean isNewIncarnation() {
    return identity.getRenewalCount() == 0 && !isRegistered(identity);
  }

  LeaseStatus getStatus() {
    long nowNanos = clock.getMonotonicNanos();
    long remainingNanos = siteDirectory.getRemainingLeaseNanos(ClockReading.readClock(clock));
    return LeaseStatus.newBuilder()
        .setRemainingMillis(NANOSECONDS.toMillis(remainingNanos))
        .setHeldMillis(remainingNanos == 0 ? 0 : NANOSECONDS.toMillis(nowNanos - heldSinceNanos))
        .setGrantCount(Math.max(currentRound.getVoteCount(), previousRound.getVoteCount()))
        .setVoterCount(context.topology().getGlobalVoters().size())
        .build();
  }

  private void requestGrants(SiteIdentity requester) {
    LeaseStatus status = getStatus();
    GrantRequest request =
        GrantRequest.newBuilder()
            .setIdentity(requester)
            .setKnownRevision(context.cache().getSnapshot().getRevision())
            .setRemainingMillis(status.getRemainingMillis())
            .setHeldMillis(status.getHeldMillis())
            .build();
    Lease lease = new Lease(ClockReading.readClock(clock), LeaseProtocol.LEASE_DURATION.toNanos());
    VoterQuorum round = new VoterQuorum();
    previousRound = currentRound;
    currentRound = round;
    for (NodeId voter : context.topology().getGlobalVoters()) {
      continueInSession(
          context.transport().call(voter, LeaseProtocol.GRANT, request, CALL_TIMEOUT),
          grant -> countGrant(requester, round, lease, grant));
    }
  }

  private void countGrant(
      SiteIdentity requester, VoterQuorum round, Lease lease, GrantResponse grant) {
    if (grant.hasPendingDeclaration()) {
      reportedDeclaration = grant.getPendingDeclaration();
      declarationReportNanos = clock.getMonotonicNanos();
    }
    context.cache().mergeDelta(grant.getDelta());
    if (!grant.hasVoterSet()
        || isRefused()
        || requester.getIncarnation() != identity.getIncarnation()) {
      return;
    }
    if (grant.getHighestRenewalCount() > identity.getRenewalCount()) {
      // A deposed leader gets here too, but cannot commit the new incarnation.
      LOGGER.warn(
          "A voter has seen renewal {} and this leader only {}; assuming restored disks",
          grant.getHighestRenewalCount(),
          identity.getRenewalCount());
      stageNewIncarnation();
      return;
    }
    boolean wasReached = round.isReached();
    round.addVote(grant.getVoterSet());
    if (round.isReached() && !wasReached && isRegistered(requester) && !isDeclaredLost()) {
      renewedSinceLastRound = true;
      // The nodes get the stored directory, so it must include what came with these grants.
      continueInSession(siteDirectory.storeCachedDirectory(), _ -> extendLease(lease));
    }
  }

  /**
   * A report expires, because its site can be lost too. A site that has made a declaration itself
   * ignores reports, because it needs a lease to commit it.
   */
  private boolean isDeclaredLost() {
    return SurvivorDeclarations.isPending(context.cache().getSnapshot(), reportedDeclaration)
        && clock.getMonotonicNanos() - declarationReportNanos
            < DECLARATION_REPORT_LIFETIME.toNanos()
        && !context.cache().hasPendingDeclaration();
  }

  private void extendLease(Lease lease) {
    long nowNanos = clock.getMonotonicNanos();
    if (siteDirectory.getRemainingLeaseNanos(ClockReading.readClock(clock)) == 0) {
      heldSinceNanos = nowNanos;
    }
    siteDirectory.extendLease(lease);
  }

  private boolean isRefused() {
    return getSiteRecord().getRefusedIncarnationsList().contains(identity.getIncarnation());
  }

  private boolean isRegistered(SiteIdentity requester) {
    return MetadataVoterRecords.isRegistered(getSiteRecord(), requester);
  }

  private SiteRecord getSiteRecord() {
    return context.cache().getSnapshot().getSite(context.getLocalSite());
  }

  private List<String> listVoterNames() {
    return context.topology().getMetadataVoters().stream().map(NodeId::name).toList();
  }

  /**
   * Succeeds once the site metadata group may change its voters to {@code names}; see {@link
   * MetadataVoterRecords}. A site that has declared the others lost decides alone.
   */
  CompletableFuture<Empty> permitVoterChange(List<String> names) {
    return permitChange(names, getLastMove());
  }

  /** Succeeds once the site's partitions may move to the nodes of {@code move}. */
  CompletableFuture<Empty> permitMove(MoveRecord move) {
    List<String> names = getSiteRecord().getMetadataVoters().getNamesList();
    return permitChange(names.isEmpty() ? listVoterNames() : names, move);
  }

  /** The site's own record is the later one after a move under a declaration. */
  private MoveRecord getLastMove() {
    MoveRecord local = context.topology().getMoveRecord();
    MoveRecord recorded = getSiteRecord().getMetadataVoters().getMoveRecord();
    return local.getNumber() > recorded.getNumber() ? local : recorded;
  }

  private CompletableFuture<Empty> permitChange(List<String> names, MoveRecord move) {
    if (!context.isMultiSite() || context.cache().hasPendingDeclaration()) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    if (getStatus().getRemainingMillis() == 0 || !isRegistered(identity)) {
      throw new ApiException(Code.UNAVAILABLE, "A change of voters needs the site's lease.");
    }
    return areVotersRecorded(names, move)
        ? CompletableFuture.completedFuture(Empty.getDefaultInstance())
        : recordVoters(names, move);
  }

  private boolean areVotersRecorded(List<String> names, MoveRecord move) {
    MetadataVoters recorded = getSiteRecord().getMetadataVoters();
    return isRegistered(identity)
        && recorded.getNamesList().equals(names)
        && recorded.getMoveRecord().equals(move);
  }

  /** The site first commits a new renewal count, which every earlier copy of its disks lacks. */
  private CompletableFuture<Empty> recordVoters(List<String> names, MoveRecord move) {
    stageNextRenewal();
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command
        .getRecordVotersBuilder()
        .setSite(context.getLocalSite())
        .setIncarnation(identity.getIncarnation())
        .setMetadataVoters(describeVoters(names, move, identity));
    return session
        .confirmLeadership()
        .thenCompose(_ -> context.directoryClient().sendCommand(command, CALL_TIMEOUT))
        .thenApply(
            _ -> {
              if (!areVotersRecorded(names, move)) {
                throw new ApiException(
                    Code.UNAVAILABLE, "The directory has not recorded the voters " + names + ".");
              }
              return Empty.getDefaultInstance();
            });
  }

  private static MetadataVoters describeVoters(
      List<String> names, MoveRecord move, SiteIdentity requester) {
    return MetadataVoters.newBuilder()
        .addAllNames(names)
        .setMoveRecord(move)
        .setRenewalCount(requester.getRenewalCount())
        .build();
  }

  /** Covers the changes under a declaration, and a recorded change that has failed. */
  private void correctRecordedVoters() {
    List<String> names = listVoterNames();
    long recordAge =
        identity.getRenewalCount() - getSiteRecord().getMetadataVoters().getRenewalCount();
    if (!isRecordingVoters
        && recordAge > VOTER_CHANGE_RENEWAL_COUNT
        && !areVotersRecorded(names, getLastMove())) {
      isRecordingVoters = true;
      Futures.handleOutcome(
          recordVoters(names, getLastMove()),
          session.getLoop(),
          (_, _) -> isRecordingVoters = false);
    }
  }

  private void registerIncarnation(SiteIdentity requester) {
    if (registering) {
      return;
    }
    registering = true;
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    if (context.cache().hasPendingDeclaration()) {
      // A registration would discard the declaration, whose version this site's logs can contain.
      command.setCommitDeclaration(context.cache().getDeclaration());
    } else {
      List<NodeId> liveNodes =
          Stream.concat(
                  context.topology().getMetadataVoters().stream(),
                  context.topology().getReportingNodes().stream())
              .distinct()
              .toList();
      boolean isFirstRegistration = !requester.getIsSuccessor() && requester.getRenewalCount() == 0;
      command.setRegisterSite(
          RegisterSiteCommand.newBuilder()
              .setSite(context.getLocalSite())
              .setIncarnation(requester.getIncarnation())
              .setHadLease(requester.getRenewalCount() > 0)
              .setMetadataVoters(
                  describeVoters(listVoterNames(), context.topology().getMoveRecord(), requester))
              .addAllLiveNodeNames(Lists.transform(liveNodes, NodeId::name))
              .setFoundedByOperator(isFirstRegistration)
              .addAllNodeNames(
                  Lists.transform(
                      context.topology().getNodes(context.getLocalSite()), NodeId::name)));
    }
    Futures.handleOnLoop(
        session.getLoop(),
        context.directoryClient().sendCommand(command, CALL_TIMEOUT),
        _ -> registering = false,
        this::handleRegistrationFailure);
  }

  private void handleRegistrationFailure(ApiException failure) {
    registering = false;
    if (failure.getCode() == Code.FAILED_PRECONDITION
        && refusalCount++ % REFUSALS_PER_WARNING == 0) {
      LOGGER.warn("This site serves nothing until it is registered. {}", failure.getMessage());
    }
  }

  private void stageNextRenewal() {
    stageIdentity(identity.toBuilder().setRenewalCount(identity.getRenewalCount() + 1).build());
  }

  private void stageNewIncarnation() {
    long nonZeroIncarnation = context.runtime().getRandom().nextLong() | 1;
    stageIdentity(
        SiteIdentity.newBuilder()
            .setIncarnation(nonZeroIncarnation)
            .setIsSuccessor(identity.getIncarnation() != 0)
            .build());
  }

  private void stageIdentity(SiteIdentity newIdentity) {
    identity = newIdentity;
    siteDirectory.expectIdentity(context.getLocalSite(), newIdentity);
    session.put(MetadataTable.SITE_IDENTITY.startKey().build(), newIdentity.toByteArray());
  }

  /** A failure needs no handling: the next round repeats a call, and a new leader a commit. */
  private <T> void continueInSession(CompletableFuture<T> future, Consumer<T> continuation) {
    Futures.handleOnLoop(session.getLoop(), future, continuation, LeaseHolder::logFailure);
  }

  private static void logFailure(ApiException failure) {
    LOGGER.debug("A step of a lease renewal failed: {}", failure.getMessage());
  }
}
