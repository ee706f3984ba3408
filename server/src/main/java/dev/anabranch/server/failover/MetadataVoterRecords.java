package dev.anabranch.server.failover;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.lease.SiteIdentity;
import dev.anabranch.protocol.namespace.MetadataVoters;
import dev.anabranch.protocol.namespace.RecordVotersCommand;
import dev.anabranch.protocol.namespace.RegisterSiteCommand;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.server.namespace.DirectoryChange;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps a site's former nodes from registering as that site while its current nodes are isolated.
 *
 * <p>Former voters of the site metadata group that start on old or empty disks, and reach no
 * current voter, elect a leader among themselves. Nothing on their disks shows that the site has
 * moved, so the directory records its voters. A lapsed lease does not show that those have stopped:
 * they still serve the namespaces that need none.
 */
final class MetadataVoterRecords {
  private static final int MAX_FORMER_VOTER_COUNT = 32;

  private MetadataVoterRecords() {}

  /** See {@link RecordVotersCommand}. A delayed command has no effect. */
  static void recordVoters(DirectoryChange change, RecordVotersCommand command) {
    SiteRecord site = change.getBase().getSite(command.getSite());
    MetadataVoters recorded = site.getMetadataVoters();
    if (site.getIncarnation() == command.getIncarnation()
        && command.getMetadataVoters().getRenewalCount() > recorded.getRenewalCount()) {
      change.putSite(replaceVoters(site, recorded, command.getMetadataVoters()));
    }
  }

  /** Returns {@code successor} with the voters of {@code command} and the site's former voters. */
  static SiteRecord addVoters(
      DirectoryChange change, SiteRecord successor, RegisterSiteCommand command) {
    SiteRecord previous = change.getBase().getSite(command.getSite());
    MetadataVoters.Builder recorded = previous.getMetadataVoters().toBuilder();
    if (!successor.getRefusedIncarnationsList().contains(previous.getIncarnation())) {
      // The previous incarnation can register again, so its voters do not become former ones.
      recorded.clearNames();
    }
    return replaceVoters(successor, recorded.build(), command.getMetadataVoters());
  }

  /**
   * Refuses {@code command} if it comes from former voters, and enough of the recorded voters to
   * run the site are not among its live nodes.
   */
  static void checkVotersPresent(SiteRecord previous, RegisterSiteCommand command) {
    MetadataVoters recorded = previous.getMetadataVoters();
    List<String> absentNames =
        recorded.getNamesList().stream()
            .filter(name -> !command.getLiveNodeNamesList().contains(name))
            .toList();
    if (!previous.getRetired()
        && !command.getFromBackup()
        && !Collections.disjoint(
            recorded.getFormerNamesList(), command.getMetadataVoters().getNamesList())
        && !absentNames.isEmpty()
        && 2 * absentNames.size() >= recorded.getNamesCount()) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Site %s has moved to the nodes %s, which can still have its data. Stop the former nodes %s. Only if that data is lost for good, run 'anabranch namespace retire-site %s' at another site instead."
              .formatted(
                  command.getSite(),
                  absentNames,
                  command.getMetadataVoters().getNamesList(),
                  command.getSite()));
    }
  }

  /** Returns whether {@code site} names the incarnation of {@code identity}, and no later state. */
  static boolean isRegistered(SiteRecord site, SiteIdentity identity) {
    return site.getIncarnation() == identity.getIncarnation() && !isOutdatedCopy(site, identity);
  }

  /** Returns whether {@code identity} precedes the last recorded change of its site's voters. */
  static boolean isOutdatedCopy(SiteRecord site, SiteIdentity identity) {
    return site.getIncarnation() == identity.getIncarnation()
        && site.getMetadataVoters().getRenewalCount() > identity.getRenewalCount();
  }

  private static SiteRecord replaceVoters(
      SiteRecord site, MetadataVoters recorded, MetadataVoters reported) {
    List<String> formerNames =
        Stream.concat(recorded.getFormerNamesList().stream(), recorded.getNamesList().stream())
            .filter(name -> !reported.getNamesList().contains(name))
            .toList();
    int firstIndex = Math.max(0, formerNames.size() - MAX_FORMER_VOTER_COUNT);
    return site.toBuilder()
        .setMetadataVoters(
            reported.toBuilder()
                .addAllFormerNames(formerNames.subList(firstIndex, formerNames.size())))
        .build();
  }
}
