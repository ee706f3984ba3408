package dev.anabranch.cli;

import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The {@code --address} mixin of every command that calls one site. */
public final class AddressOptions {
  private static final int MAX_RESPONSE_BYTES = 128 << 20;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:ANABRANCH_ADDRESS:-127.0.0.1:7233}",
      description = "A client address of the site. Default: ANABRANCH_ADDRESS, or 127.0.0.1:7233.")
  private String address;

  public String getAddress() {
    return address;
  }

  /** Runs {@code calls} on a new channel to the site, then closes the channel. */
  public <T> T callSite(Function<Channel, T> calls) {
    ManagedChannel channel =
        NettyChannelBuilder.forTarget("dns:///" + address)
            .usePlaintext()
            .maxInboundMessageSize(MAX_RESPONSE_BYTES)
            .build();
    try {
      return calls.apply(channel);
    } finally {
      channel.shutdownNow();
    }
  }
}
