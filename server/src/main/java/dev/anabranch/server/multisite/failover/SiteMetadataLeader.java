package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.protocol.lease.SiteIdentity;
import dev.anabranch.protocol.namespace.SurvivorDeclaration;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.DirectoryStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The directory copy and the lease holder of one session of a site's metadata group. */
final class SiteMetadataLeader implements GroupLeader {
  private final SiteDirectory siteDirectory;
  private final LeaseHolder leaseHolder;
  private final DeclarationManager declarations;

  private SiteMetadataLeader(
      FailoverContext context, LeaderSession session, DirectoryStore store, StoredState stored) {
    siteDirectory =
        new SiteDirectory(context.runtime().getClock(), session, store, context.cache());
    leaseHolder = new LeaseHolder(context, session, siteDirectory, stored.identity());
    declarations =
        new DeclarationManager(context, session, siteDirectory, leaseHolder, stored.declaration());
    new RestartConfirmation(context, session, siteDirectory).start(stored.confirmedRestartId());
    session.getLoop().execute(leaseHolder::startRenewal);
  }

  static void hostService(FailoverContext context) {
    LeaderEndpoint<SiteMetadataLeader> endpoint =
        context
            .router()
            .hostService(GroupKind.SITE_METADATA, session -> loadLeader(context, session));
    endpoint.register(LeaseProtocol.POLL, (leader, poll) -> leader.siteDirectory.pollUpdate(poll));
    endpoint.register(
        DirectoryClient.STORE_AT_SITE, (leader, delta) -> leader.siteDirectory.storeDelta(delta));
    endpoint.register(
        DirectoryClient.READ_AT_SITE,
        (leader, known) ->
            CompletableFuture.completedFuture(
                context.cache().getSnapshot().createDelta(known.getRevision()).toBuilder()
                    .setFromNewIncarnation(leader.leaseHolder.isNewIncarnation())
                    .build()));
    endpoint.register(
        PartitionRelay.METHOD, (_, call) -> new PartitionRelay(context).callDirectly(call));
    endpoint.register(
        DirectoryClient.RELAY,
        (_, relayed) ->
            context
                .router()
                .callLeader(
                    context.getLocalSite(),
                    GroupId.GLOBAL_METADATA,
                    DirectoryClient.EXECUTE,
                    relayed.getCommand(),
                    Duration.ofMillis(relayed.getTimeoutMillis())));
    endpoint.register(
        DirectoryClient.READ_DECLARATION, (leader, _) -> leader.declarations.confirmDeclaration());
    endpoint.register(
        LeaseProtocol.DECLARE_SITES_LOST,
        (leader, request) -> leader.declarations.declareSitesLost(request));
    endpoint.register(
        LeaseProtocol.PERMIT_VOTER_CHANGE,
        (leader, change) -> leader.leaseHolder.permitVoterChange(change.getNamesList()));
    endpoint.register(
        LeaseProtocol.PERMIT_MOVE, (leader, move) -> leader.leaseHolder.permitMove(move));
    endpoint.register(
        LeaseProtocol.GET_STATUS,
        (leader, _) -> CompletableFuture.completedFuture(leader.leaseHolder.getStatus()));
  }

  private static CompletableFuture<SiteMetadataLeader> loadLeader(
      FailoverContext context, LeaderSession session) {
    return DirectoryStore.loadStore(session)
        .thenCombine(
            session.read(
                reader ->
                    new StoredState(
                        LeaseHolder.readIdentity(reader),
                        DeclarationManager.readDeclaration(reader),
                        RestartConfirmation.readRestartId(reader))),
            (store, stored) -> new SiteMetadataLeader(context, session, store, stored));
  }

  @Override
  public void close() {
    siteDirectory.failParkedPolls();
  }

  private record StoredState(
      SiteIdentity identity, SurvivorDeclaration declaration, long confirmedRestartId) {}
}
