package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.SiteMembers;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Learns the members of the other sites, so that nodes added there become reachable from here. */
final class RemoteSitePoller {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Transport transport;
  private final ClusterView view;
  private final Consumer<SiteMembers> membersConsumer;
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
    for (String site : view.getSites()) {
      List<NodeId> nodes = view.getKnownAndConfiguredNodes(site);
      if (!site.equals(view.getLocalNode().site())) {
        pollNode(nodes.get(pollCount % nodes.size()));
      }
    }
    pollCount++;
    loop.scheduleTick(POLL_INTERVAL, this::pollSites);
  }

  private void pollNode(NodeId node) {
    Futures.handleSuccess(
        transport.call(
            node,
            MembershipMethods.DESCRIBE_SITE,
            DescribeSiteRequest.getDefaultInstance(),
            POLL_INTERVAL),
        response -> {
          if (response.getFormed()) {
            SiteMembers members =
                SiteMembers.newBuilder()
                    .setSite(node.site())
                    .addAllMembers(response.getState().getMembersList())
                    .build();
            loop.execute(() -> membersConsumer.accept(members));
          }
        });
  }
}
