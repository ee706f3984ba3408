package dev.anabranch.server.api.http;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.api.security.NodeSecurity;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A plaintext listener on a free loopback port, without authentication. */
final class LoopbackListener implements AutoCloseable {
  private final ThreadedRuntime runtime =
      ThreadedRuntime.start(
          ThreadedRuntime.Settings.forDataLoops(1), new SimpleMeterRegistry(), (_, _) -> {});
  private final NodeSecurity security;
  private final HttpListener listener;

  LoopbackListener() throws IOException {
    Address address = new Address("127.0.0.1", 0);
    NodeConfig.Site site =
        new NodeConfig.Site("s", List.of(new NodeConfig.SiteNode("n", address, null)));
    security =
        NodeSecurity.loadSecurity(
            new NodeConfigBuilder("d", new NodeId("s", "n"), Path.of("unused"), List.of(site))
                .setValue("replicas", 1)
                .build(),
            false);
    listener =
        HttpListener.start(
            address, security, runtime.startSocketLoops("http", 1).next(), runtime.getClock());
  }

  HttpListener getListener() {
    return listener;
  }

  NodeClock getClock() {
    return runtime.getClock();
  }

  @Override
  public void close() {
    listener.close();
    security.close();
    runtime.close();
  }
}
