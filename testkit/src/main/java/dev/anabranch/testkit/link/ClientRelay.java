package dev.anabranch.testkit.link;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.runtime.NettyFutures;
import dev.anabranch.testkit.link.NetworkConfig.Balancer;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A client's connection to a site. It is closed when its node leaves the balancer's rotation. */
final class ClientRelay extends Relay {
  private final int listenPort;
  private final int connectionIndex;

  ClientRelay(Channel client, int listenPort, int connectionIndex) {
    super(client, new SharedBandwidth(), new SharedBandwidth());
    this.listenPort = listenPort;
    this.connectionIndex = connectionIndex;
  }

  @Override
  void applyConfig(NetworkConfig config) {
    List<Integer> ports = new ArrayList<>();
    for (Balancer balancer : config.balancers()) {
      if (balancer.listenPort() == listenPort) {
        ports.addAll(balancer.targetPorts());
      }
    }
    if (targetPort == 0) {
      List<Integer> candidates = new ArrayList<>(ports);
      candidates.retainAll(config.readyPorts());
      ports.removeAll(candidates);
      Collections.rotate(candidates, -connectionIndex);
      Collections.rotate(ports, -connectionIndex);
      candidates.addAll(ports);
      connectTarget(Lists.transform(candidates, NetworkConfig::getLoopbackAddress));
    } else if (!ports.contains(targetPort)) {
      NettyFutures.logFailure(client.close());
    }
    responsePipe.setConditions(config.getResponseProfile(targetPort), false);
  }
}
