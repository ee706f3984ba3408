package dev.anabranch.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.SystemClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.membership.RestoreInfo;
import dev.anabranch.protocol.membership.SiteMembers;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ClusterViewTest {
  private static final NodeId PEER = new NodeId("east", "east-2");

  @Test
  void reportsTheRegisteredAddressOfAPeerButNotTheConfiguredOne() {
    SiteMembers.Builder site = SiteMembers.newBuilder().setSite("east");
    site.addMembersBuilder().setName("east-1").setPeerAddress("first:7234");
    site.addMembersBuilder().setName("east-2").setPeerAddress("proxy:7234");
    var options =
        new MembershipOptions(
            new NodeId("east", "east-1"),
            List.of(site.build()),
            1,
            1,
            Duration.ofMinutes(1),
            RestoreInfo.getDefaultInstance());
    var view = new ClusterView(options, new SystemClock(), new DisconnectedNetwork());
    assertThat(view.getPeerAddress(PEER)).isEmpty();

    SiteState.Builder state = view.getState().toBuilder();
    state.getMembersBuilder(1).setPeerAddress("second:7234");
    view.updateState(state.build());

    assertThat(view.getPeerAddress(PEER)).isEqualTo("second:7234");
  }

  private static final class DisconnectedNetwork implements PeerNetwork {
    @Override
    public void start(Receiver receiver) {}

    @Override
    public boolean send(
        NodeId target, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
      return false;
    }

    @Override
    public void close() {}
  }
}
