package dev.anabranch.server.api.grpc;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** A plaintext listener on a free loopback port, with its threads and a client channel. */
public record LoopbackServer(ThreadedRuntime runtime, GrpcListener listener, ManagedChannel channel)
    implements AutoCloseable {
  public static LoopbackServer startServer(ApiDispatcher dispatcher, NodeClock clock, int loopCount)
      throws IOException {
    ThreadedRuntime runtime =
        ThreadedRuntime.start(
            ThreadedRuntime.Settings.forDataLoops(1), new SimpleMeterRegistry(), (_, _) -> {});
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    GrpcListener listener =
        GrpcListener.start(
            address,
            runtime.startSocketLoops("grpc", loopCount),
            null,
            dispatcher,
            clock,
            List.of());
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress(address.getHostString(), listener.getPort())
            .usePlaintext()
            .build();
    return new LoopbackServer(runtime, listener, channel);
  }

  @Override
  public void close() {
    channel.shutdownNow();
    listener.close();
    runtime.close();
  }
}
