package dev.anabranch.server.multisite.failover;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.lease.SiteIdentity;
import dev.anabranch.protocol.membership.MoveRecord;
import dev.anabranch.protocol.namespace.MetadataVoters;
import dev.anabranch.protocol.namespace.RecordVotersCommand;
import dev.anabranch.protocol.namespace.RegisterSiteCommand;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.server.namespace.DirectoryChange;
import java.util.List;

/**
 * Keeps a site's former nodes from registering as that site while its current nodes are isolated.
 *
 * <p>Former voters of the site metadata group that start on disk copies, and reach no current
 * voter, elect a leader among themselves. Nothing on their disks shows that the site has moved, so
 * the directory records each change of one voter before the site makes it. A copy therefore either
 * precedes the last record, or has voters whose majorities intersect those of the current ones.
 *
 * <p>Partitions also move while the metadata voters stay. The directory therefore has the site's
 * last {@link MoveRecord}, and copies from before it register only together with all its nodes.
 */
final class MetadataVoterRecords {
  private MetadataVoterRecords() {}

  /** See {@link RecordVotersCommand}. A delayed command has no effect. */
  static void recordVoters(DirectoryChange change, RecordVotersCommand command) {
    SiteRecord site = change.getBase().getSite(command.getSite());
    if (site.getIncarnation() == command.getIncarnation()
        && command.getMetadataVoters().getRenewalCount()
            > site.getMetadataVoters().getRenewalCount()) {
      MetadataVoters.Builder voters = command.getMetadataVoters().toBuilder();
      MoveRecord lastMove = site.getMetadataVoters().getMoveRecord();
      if (lastMove.getNumber() > voters.getMoveRecord().getNumber()) {
        voters.setMoveRecord(lastMove);
      }
      change.putSite(site.toBuilder().setMetadataVoters(voters).build());
    }
  }

  /**
   * Refuses {@code command} if enough of the recorded voters to run the site are not among its live
   * nodes, or any node of a move that it does not know, unless an operator has given them up. A
   * lapsed lease does not show that they have stopped: they still serve the namespaces that need
   * none.
   */
  static void checkVotersPresent(SiteRecord previous, RegisterSiteCommand command) {
    List<String> recordedNames = previous.getMetadataVoters().getNamesList();
    List<String> absentNames = listAbsentNodes(recordedNames, command);
    if (2 * absentNames.size() < recordedNames.size()) {
      MoveRecord move = previous.getMetadataVoters().getMoveRecord();
      boolean knowsMove =
          command.getMetadataVoters().getMoveRecord().getNumber() >= move.getNumber();
      absentNames = knowsMove ? List.of() : listAbsentNodes(move.getNodeNamesList(), command);
    }
    if (!previous.getRetired() && !command.getFoundedByOperator() && !absentNames.isEmpty()) {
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

  private static List<String> listAbsentNodes(List<String> names, RegisterSiteCommand command) {
    return names.stream().filter(name -> !command.getLiveNodeNamesList().contains(name)).toList();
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
}
