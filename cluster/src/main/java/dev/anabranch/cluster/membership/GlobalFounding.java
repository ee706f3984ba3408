package dev.anabranch.cluster.membership;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.AbandonSiteRequest;
import dev.anabranch.protocol.membership.DescribeSiteResponse;
import dev.anabranch.protocol.membership.DirectoryBackup;
import dev.anabranch.protocol.membership.NodeName;
import dev.anabranch.protocol.membership.RestoreInfo;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides with which rows the global group is founded. Runs on the control loop.
 *
 * <p>The first of a group's founders imports a backup and wins the first election. Each site is
 * represented by its first global founder, and the one with the newest backup of the namespaces
 * moves to the front. Without any backup, the first site's does. So that these nodes agree, they
 * ask all other founders first; the first election needs all of them anyway. Only an operator can
 * give up a silent site.
 *
 * <p>A representative with such a backup refuses to form if the group exists at another site. The
 * importer waits until each has formed, so none mistakes the new group for an old one.
 */
record GlobalFounding(
    NodeRuntime runtime, Transport transport, ClusterView view, RestoreInfo localRestore) {
  private static final Logger LOG = LoggerFactory.getLogger(GlobalFounding.class);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final Comparator<DirectoryBackup> BACKUP_ORDER =
      Comparator.comparingLong(DirectoryBackup::getRevision)
          .thenComparingLong(DirectoryBackup::getCreateMillis);

  /** Runs {@code formation}, or halts if this node would restore namespaces that are not lost. */
  void checkRestore(SiteState state, Runnable formation) {
    if (state.getGlobalFounded()
        || !localRestore.hasDirectory()
        || !isMultiSite()
        || !isRepresentative(view.getLocalNode())) {
      formation.run();
      return;
    }
    new FounderSurvey(
            runtime.getControlLoop(),
            transport,
            view,
            (_, _) -> true,
            answers -> findSurvivor(answers).ifPresentOrElse(this::refuseRestore, formation))
        .pollFounders();
  }

  /**
   * Lets a restore of all sites found the group without {@code site}. It does nothing in any other
   * state, or if a founder of {@code site} answers. Nothing is stored: the other founders' surveys
   * spread the decision, and an operator can repeat it.
   */
  CompletableFuture<Void> abandonSite(String site) {
    if (view.getState().getGlobalFounded()
        || !view.getState().getRestore().hasDirectory()
        || site.equals(view.getLocalNode().site())) {
      return CompletableFuture.completedFuture(null);
    }
    List<CompletableFuture<Boolean>> pings =
        listFounders().stream()
            .filter(node -> node.site().equals(site))
            .map(
                node ->
                    transport
                        .call(
                            node, MembershipMethods.PING, Empty.getDefaultInstance(), PING_TIMEOUT)
                        .handle((_, failure) -> failure == null))
            .toList();
    return Futures.collectAll(pings)
        .thenAccept(
            hasAnswered -> {
              if (!hasAnswered.isEmpty() && !hasAnswered.contains(true)) {
                LOG.warn("The restore proceeds without site {}, which an operator retires", site);
                AbandonSiteRequest request = AbandonSiteRequest.newBuilder().setSite(site).build();
                listFounders().stream()
                    .filter(node -> !node.site().equals(site))
                    .forEach(node -> transport.send(node, MembershipMethods.ABANDON_SITE, request));
              }
            });
  }

  /** Passes the founders, in the order with which this node must create the group. */
  void orderFounders(Consumer<List<NodeId>> founderConsumer) {
    NodeId localNode = view.getLocalNode();
    boolean offersDirectory =
        isRepresentative(localNode) && view.getState().getRestore().hasDirectory();
    if (!isMultiSite()) {
      founderConsumer.accept(listFounders());
    } else if (offersDirectory || listFounders().getFirst().equals(localNode)) {
      new FounderSurvey(
              runtime.getControlLoop(),
              transport,
              view,
              (node, answer) ->
                  answer.getFormed()
                      || !isRepresentative(node)
                      || !answer.getState().getRestore().hasDirectory(),
              answers -> handleAnswers(answers, founderConsumer))
          .pollFounders();
    } else {
      founderConsumer.accept(listFounders());
    }
  }

  private void handleAnswers(
      Map<NodeId, DescribeSiteResponse> answers, Consumer<List<NodeId>> founderConsumer) {

    if (findSurvivor(answers).isPresent()) {
      // With a backup, this node could import it into a group that has other rows.
      if (!localRestore.hasDirectory()) {
        founderConsumer.accept(listFounders());
      }
      return;
    }
    if (view.listAbandonedSites().contains(view.getLocalNode().site())) {
      LOG.warn("An operator has given up this site, so the namespaces are restored without it");
      return;
    }
    NodeId first = listFounders().getFirst();
    DirectoryBackup newest = null;
    for (NodeId node : listFounders()) {
      DescribeSiteResponse answer = answers.get(node);
      RestoreInfo restore = (answer == null ? view.getState() : answer.getState()).getRestore();
      if (isRepresentative(node)
          && restore.hasDirectory()
          && (newest == null || BACKUP_ORDER.compare(restore.getDirectory(), newest) > 0)) {
        first = node;
        newest = restore.getDirectory();
      }
    }
    if (newest == null && hasRestoredSite(answers)) {
      String reason =
          "a site is being restored, but no site has the namespaces; stop all sites, empty their data directories, and restore them with --all-sites-lost";
      runtime.halt(reason, new IllegalStateException(reason));
      return;
    }
    if (newest != null) {
      LOG.info("The namespaces are restored from the backup at site {}", first.site());
      if (first.equals(view.getLocalNode()) && !localRestore.equals(view.getState().getRestore())) {
        LOG.warn(
            "The restore waits until this node starts with --all-sites-lost and the backup {}",
            view.getState().getRestore().getBackupId());
        return;
      }
    }
    founderConsumer.accept(
        Stream.concat(Stream.of(first), listFounders().stream()).distinct().toList());
  }

  private boolean hasRestoredSite(Map<NodeId, DescribeSiteResponse> answers) {
    return view.getState().hasRestore()
        || answers.values().stream().anyMatch(answer -> answer.getState().hasRestore());
  }

  private void refuseRestore(NodeId survivor) {
    String reason =
        "site %s still has namespaces; to keep them, start this site without --all-sites-lost, or to replace them, stop all sites and empty their data directories"
            .formatted(survivor.site());
    runtime.halt(reason, new IllegalStateException(reason));
  }

  private static Optional<NodeId> findSurvivor(Map<NodeId, DescribeSiteResponse> answers) {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().getState().getGlobalFounded())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private boolean isRepresentative(NodeId node) {
    return listFounders().stream()
        .filter(founder -> founder.site().equals(node.site()))
        .limit(1)
        .anyMatch(node::equals);
  }

  private boolean isMultiSite() {
    return view.getState().getGlobalFoundersList().stream()
            .map(NodeName::getSite)
            .distinct()
            .count()
        > 1;
  }

  private List<NodeId> listFounders() {
    return view.listGlobalFounders();
  }
}
