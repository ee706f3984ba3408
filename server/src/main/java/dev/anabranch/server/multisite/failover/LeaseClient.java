package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.runtime.ClockReading;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.lease.LeasePoll;
import dev.anabranch.protocol.lease.LeaseUpdate;
import java.time.Duration;

/**
 * Keeps one long poll open at the site's metadata leader, for the lease and for directory changes;
 * see {@link LeaseProtocol}. Runs on the control loop of every node.
 */
final class LeaseClient {
  private static final Duration POLL_TIMEOUT = SiteDirectory.POLL_PERIOD.plusMillis(500);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final FailoverContext context;
  private final LeaseAuthority authority;
  private final BackupDirectoryFile backupFile;
  private LeaseUpdate lastUpdate = LeaseUpdate.getDefaultInstance();

  LeaseClient(FailoverContext context, LeaseAuthority authority, BackupDirectoryFile backupFile) {
    this.context = context;
    this.authority = authority;
    this.backupFile = backupFile;
  }

  void startPoll() {
    LeasePoll poll =
        LeasePoll.newBuilder()
            .setKnownRevision(context.cache().getSnapshot().getRevision())
            .setSessionEpoch(lastUpdate.getSessionEpoch())
            .setUpdateSequence(lastUpdate.getUpdateSequence())
            .build();
    ClockReading sendTime = ClockReading.readClock(context.runtime().getClock());
    EventLoop loop = context.runtime().getControlLoop();
    Futures.handleOnLoop(
        loop,
        context
            .router()
            .callLeader(
                context.getLocalSite(),
                GroupId.SITE_METADATA,
                LeaseProtocol.POLL,
                poll,
                POLL_TIMEOUT),
        update -> applyUpdate(update, sendTime),
        _ -> loop.schedule(RETRY_INTERVAL, this::startPoll));
  }

  private void applyUpdate(LeaseUpdate update, ClockReading sendTime) {
    lastUpdate = update;
    authority.setSiteIncarnation(update.getIncarnation());
    // The lease is valid only with this directory, so the directory goes first.
    context.cache().mergeDeclaration(update.getDeclaration());
    context.cache().mergeDelta(update.getDelta());
    authority.setRestartState(update.getRestartUnconfirmed(), update.getDeclarationSuspended());
    authority.setSiteRegistered(update.getSiteRegistered());
    if (update.getSiteRegistered()) {
      backupFile.deleteFile(context.runtime().getBackgroundExecutor());
    }
    if (update.getLeaseNanos() > 0) {
      authority.extendLease(new Lease(sendTime, update.getLeaseNanos()));
    }
    startPoll();
  }
}
