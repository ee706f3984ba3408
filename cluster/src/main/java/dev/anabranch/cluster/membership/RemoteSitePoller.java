package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.SiteMembers;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Learns the members of the other sites, so that nodes added there become reachable from here. All
 * known nodes of a silent site can have been replaced, so the other sites' knowledge of it is
 * added.
 */
final class RemoteSitePoller {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final int SILENT_POLL_COUNT = 3;

  private final EventLoop loop;
  private final Transport transport;
  private final ClusterView view;
  private final Consumer<SiteMembers> membersConsumer;
  private final Map<String, Integer> unansweredPollCounts = new HashMap<>();
  private int pollCount;

  RemoteSitePoller(
      EventLoop loop,
      Transport transport,
      ClusterView view,
      Consumer<SiteMembers> membersConsumer) {
    this.loop = loop;
    this.transport = transport;
    this.view = view;
    this.membersConsumer = membersConsumer;
  }

  /** Each round asks the next node of every site, which also covers a call that failed. */
  void pollSites() {
    boolean hasSilentSite = view.getSites().stream().anyMatch(this::isSilent);
    for (String site : view.getSites()) {
      List<NodeId> nodes = view.getKnownAndConfiguredNodes(site);
      if (!site.equals(view.getLocalNode().site())) {
        unansweredPollCounts.merge(site, 1, Integer::sum);
        pollNode(nodes.get(pollCount % nodes.size()), hasSilentSite);
      }
    }
    pollCount++;
    loop.scheduleTick(POLL_INTERVAL, this::pollSites);
  }

  private boolean isSilent(String site) {
    return unansweredPollCounts.getOrDefault(site, 0) >= SILENT_POLL_COUNT;
  }

  private void pollNode(NodeId node, boolean includesState) {
    Futures.handleSuccess(
        transport.call(
            node,
            MembershipMethods.DESCRIBE_SITE,
            DescribeSiteRequest.newBuilder().setIncludeState(includesState).build(),
            POLL_INTERVAL),
        response -> {
          if (response.getFormed()) {
            loop.execute(() -> receiveState(node.site(), response.getState()));
          }
        });
  }

  private void receiveState(String site, SiteState state) {
    unansweredPollCounts.remove(site);
    membersConsumer.accept(
        SiteMembers.newBuilder().setSite(site).addAllMembers(state.getMembersList()).build());
    state.getRemoteSitesList().stream()
        .filter(reported -> isSilent(reported.getSite()))
        .forEach(this::addUnknownMembers);
  }

  /** Changes no known member, because the third site's knowledge can be older. */
  private void addUnknownMembers(SiteMembers reported) {
    Map<String, Member> members = new LinkedHashMap<>();
    Stream.concat(view.getState().getRemoteSitesList().stream(), Stream.of(reported))
        .filter(known -> known.getSite().equals(reported.getSite()))
        .flatMap(known -> known.getMembersList().stream())
        .forEach(member -> members.putIfAbsent(member.getName(), member));
    membersConsumer.accept(
        reported.toBuilder().clearMembers().addAllMembers(members.values()).build());
  }
}
