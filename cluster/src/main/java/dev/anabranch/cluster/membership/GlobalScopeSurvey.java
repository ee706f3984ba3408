package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.FoundingFilter;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.consensus.raft.ElectionScope;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.SiteStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other sites what has become of them while the global group has no leader, and derives
 * the {@link ElectionScope}. It forgets the answers when the group has a leader. Runs on the
 * control loop.
 */
final class GlobalScopeSurvey {
  private static final Logger LOG = LoggerFactory.getLogger(GlobalScopeSurvey.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int POLLS_PER_WARNING = 20;

  private final EventLoop loop;
  private final Transport transport;
  private final GroupRouter router;
  private final ClusterView view;
  private final FoundingFilter filter;
  private final Map<String, Set<NodeId>> replacedVotersBySite = new HashMap<>();
  private final Set<String> unjoinedSites = new HashSet<>();
  private final Set<String> calledSites = new HashSet<>();
  private Predicate<String> isRetired = _ -> false;
  private int pollCount;

  GlobalScopeSurvey(
      EventLoop loop,
      Transport transport,
      GroupRouter router,
      ClusterView view,
      FoundingFilter filter) {
    this.loop = loop;
    this.transport = transport;
    this.router = router;
    this.view = view;
    this.filter = filter;
    publishScope();
  }

  /** Polls until the node stops. */
  void start(Predicate<String> isRetiredSite) {
    isRetired = isRetiredSite;
    if (view.getSites().size() > 1) {
      pollSites();
    }
  }

  private void pollSites() {
    ReplicaStatus status = view.findReplicaStatus(GroupId.GLOBAL_METADATA);
    if (status == null || status.leader() != null || status.term() == 0) {
      replacedVotersBySite.clear();
      unjoinedSites.clear();
      pollCount = 0;
    } else if (status.voters().stream().allMatch(voter -> isLocal(voter.site()))) {
      listAwaitedSites().stream()
          .filter(calledSites::add)
          .forEach(site -> pollAddedSite(site, status.learners()));
      if (++pollCount % POLLS_PER_WARNING == 0 && !listAwaitedSites().isEmpty()) {
        LOG.warn(
            "The global metadata group has restarted, and waits for the sites {} to show that they have not joined it. Start them, or restore the connection",
            listAwaitedSites());
      }
    } else {
      status.voters().stream()
          .map(NodeId::site)
          .filter(site -> !isLocal(site) && calledSites.add(site))
          .forEach(site -> pollMembers(site, status));
    }
    publishScope();
    loop.scheduleTick(POLL_INTERVAL, this::pollSites);
  }

  /** Only the site's metadata leader knows all its members. */
  private void pollMembers(String site, ReplicaStatus replica) {
    Futures.handleOutcome(
        Membership.getSiteStatus(router, site),
        loop,
        (status, failure) -> {
          calledSites.remove(site);
          replacedVotersBySite.remove(site);
          if (failure == null) {
            replacedVotersBySite.put(site, findReplacedVoters(status, replica));
          }
        });
  }

  /**
   * Returns none if the site has joined the group on nodes that {@code replica} does not list. Its
   * log is then outdated, and those nodes hold a later one.
   */
  private static Set<NodeId> findReplacedVoters(SiteStatus site, ReplicaStatus replica) {
    Set<NodeId> nodes =
        site.getNodesList().stream()
            .map(node -> new NodeId(site.getSite(), node.getMember().getName()))
            .collect(Collectors.toSet());
    boolean isLogOutdated =
        site.getGlobalFounded()
            && Collections.disjoint(nodes, replica.voters())
            && Collections.disjoint(nodes, replica.learners());
    return replica.voters().stream()
        .filter(voter -> !isLogOutdated && voter.site().equals(site.getSite()))
        .filter(voter -> !nodes.contains(voter))
        .collect(Collectors.toSet());
  }

  /** A learner can have become a voter since a copy of this disk was taken. */
  private void pollAddedSite(String site, List<NodeId> learners) {
    List<NodeId> nodes = view.getKnownAndConfiguredNodes(site);
    NodeId node = nodes.get(pollCount % nodes.size());
    DescribeSiteRequest request = DescribeSiteRequest.newBuilder().setIncludeState(true).build();
    Futures.handleOutcome(
        transport.call(node, MembershipMethods.DESCRIBE_SITE, request, CALL_TIMEOUT),
        loop,
        (response, failure) -> {
          calledSites.remove(site);
          if (failure == null
              && response.getFormed()
              && (!response.getState().getGlobalFounded()
                  || (learners.contains(node) && response.getGlobalLearner()))) {
            unjoinedSites.add(site);
          }
        });
  }

  private void publishScope() {
    filter.setGlobalScope(
        new ElectionScope(
            view.getSites().stream().filter(isRetired).collect(Collectors.toSet()),
            replacedVotersBySite.values().stream().flatMap(Set::stream).collect(Collectors.toSet()),
            !listAwaitedSites().isEmpty()));
  }

  private List<String> listAwaitedSites() {
    return view.getSites().stream()
        .filter(site -> !isLocal(site) && !isRetired.test(site) && !unjoinedSites.contains(site))
        .toList();
  }

  private boolean isLocal(String site) {
    return site.equals(view.getLocalNode().site());
  }
}
