package dev.anabranch.server.multisite.failover;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.ClockReading;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.lease.LeasePoll;
import dev.anabranch.protocol.lease.LeaseUpdate;
import dev.anabranch.protocol.lease.SiteIdentity;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.DirectoryRevision;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;
import dev.anabranch.server.namespace.DirectoryCache;
import dev.anabranch.server.namespace.DirectoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores a site's copy of the directory, and answers its nodes' long polls with that copy and the
 * site's lease. Call it on the loop of the site metadata session.
 */
final class SiteDirectory {
  /** The longest time for which a poll is parked. */
  static final Duration POLL_PERIOD = Duration.ofSeconds(1);

  private final NodeClock clock;
  private final LeaderSession session;
  private final DirectoryStore store;
  private final DirectoryCache cache;
  private List<ParkedPoll> parkedPolls = new ArrayList<>();
  private @Nullable ScheduledTask pollTimeout;
  private long updateSequence;
  private boolean isRestartUnconfirmed;
  private String localSite = "";
  private SiteIdentity expectedIdentity = SiteIdentity.getDefaultInstance();
  private @Nullable Lease lease;
  private @Nullable SurvivorDeclaration declaration;

  SiteDirectory(
      NodeClock clock, LeaderSession session, DirectoryStore store, DirectoryCache cache) {
    this.clock = clock;
    this.session = session;
    this.store = store;
    this.cache = cache;
    cache.mergeDelta(store.getCommitted().createDelta(cache.getSnapshot().getRevision()));
  }

  CompletableFuture<DirectoryRevision> storeDelta(DirectoryDelta delta) {
    cache.mergeDelta(delta);
    return storeCachedDirectory();
  }

  /** Commits this node's directory as the site's copy, and sends it to the waiting nodes. */
  CompletableFuture<DirectoryRevision> storeCachedDirectory() {
    long previousRevision = store.getStaged().getRevision();
    store.stageDelta(cache.getSnapshot().createDelta(previousRevision));
    long revision = store.getStaged().getRevision();
    return store
        .awaitCommit()
        .thenApply(
            _ -> {
              if (revision > previousRevision) {
                publishUpdate();
              }
              return DirectoryRevision.newBuilder().setRevision(revision).build();
            });
  }

  /** Sets the identity that the directory must name before the site's nodes can write. */
  void expectIdentity(String site, SiteIdentity identity) {
    localSite = site;
    expectedIdentity = identity;
  }

  /** See {@link RestartConfirmation}. */
  void setRestartUnconfirmed(boolean isUnconfirmed) {
    isRestartUnconfirmed = isUnconfirmed;
    publishUpdate();
  }

  /** Sends a declaration that the site has committed to its nodes. */
  void publishDeclaration(SurvivorDeclaration stored) {
    declaration = stored;
    cache.mergeDeclaration(stored);
    publishUpdate();
  }

  /** Publishes a lease. The site's copy must have reached the revision of each of its grants. */
  void extendLease(Lease newLease) {
    ClockReading now = ClockReading.readClock(clock);
    if (newLease.getRemainingNanos(now) > getRemainingLeaseNanos(now)) {
      lease = newLease;
      publishUpdate();
    }
  }

  /** Returns the time from {@code now} to the end of the lease, or zero. */
  long getRemainingLeaseNanos(ClockReading now) {
    return lease == null ? 0 : lease.getRemainingNanos(now);
  }

  CompletableFuture<LeaseUpdate> pollUpdate(LeasePoll request) {
    ParkedPoll poll =
        new ParkedPoll(request, ClockReading.readClock(clock), new CompletableFuture<>());
    if (request.getSessionEpoch() != session.getEpoch()
        || request.getUpdateSequence() != updateSequence) {
      answerPoll(poll);
    } else {
      parkedPolls.add(poll);
      if (pollTimeout == null) {
        pollTimeout = session.getLoop().schedule(POLL_PERIOD, this::publishUpdate);
      }
    }
    return poll.response();
  }

  void failParkedPolls() {
    ApiException error = new ApiException(Code.UNAVAILABLE, "The site metadata leader changed.");
    takeParkedPolls().forEach(poll -> poll.response().completeExceptionally(error));
  }

  private void publishUpdate() {
    updateSequence++;
    takeParkedPolls().forEach(this::answerPoll);
  }

  private List<ParkedPoll> takeParkedPolls() {
    if (pollTimeout != null) {
      pollTimeout.cancel();
      pollTimeout = null;
    }
    List<ParkedPoll> polls = parkedPolls;
    parkedPolls = new ArrayList<>();
    return polls;
  }

  private void answerPoll(ParkedPoll poll) {
    LeaseUpdate.Builder update =
        LeaseUpdate.newBuilder()
            .setDelta(store.getCommitted().createDelta(poll.request().getKnownRevision()))
            .setSessionEpoch(session.getEpoch())
            .setUpdateSequence(updateSequence)
            .setSiteRegistered(isSiteRegistered())
            .setIncarnation(expectedIdentity.getIncarnation())
            .setRestartUnconfirmed(isRestartUnconfirmed)
            .setLeaseNanos(getRemainingLeaseNanos(poll.arrivalTime()));
    if (declaration != null) {
      update
          .setDeclaration(declaration)
          .setDeclarationSuspended(declaration.getRestartId() != session.getRestartId());
    }
    poll.response().complete(update.build());
  }

  boolean isSiteRegistered() {
    SiteRecord site = store.getCommitted().getSite(localSite);
    return site.getIncarnation() != 0 && MetadataVoterRecords.isRegistered(site, expectedIdentity);
  }

  private record ParkedPoll(
      LeasePoll request, ClockReading arrivalTime, CompletableFuture<LeaseUpdate> response) {}
}
