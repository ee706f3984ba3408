package dev.anabranch.testkit.link;

import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.testkit.link.NetworkConfig.Route;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection between two nodes. Its plaintext preamble names its traffic class. */
final class PeerRelay extends Relay {
  private static final int PREAMBLE_BYTES = 8;
  private static final int TRAFFIC_CLASS_OFFSET = 6;

  private final Route route;
  private @Nullable NetworkConfig config;
  private boolean preambleReceived;
  private boolean isReplication;

  PeerRelay(
      Channel client,
      Route route,
      SharedBandwidth requestBandwidth,
      SharedBandwidth responseBandwidth) {
    super(client, requestBandwidth, responseBandwidth);
    this.route = route;
    client.pipeline().addLast(new PreambleReader());
  }

  @Override
  void applyConfig(NetworkConfig newConfig) {
    config = newConfig;
    if (!preambleReceived) {
      return;
    }
    Endpoint source = route.source();
    Endpoint destination = route.destination();

    boolean requestsBlocked = config.isBlocked(source, destination, isReplication);
    requestPipe.setConditions(config.getProfile(source, destination), requestsBlocked);
    responsePipe.setConditions(
        config.getProfile(destination, source),
        config.isBlocked(destination, source, isReplication));
    if (targetPort == 0 && !requestsBlocked && client.isActive()) {
      connectTarget(List.of(route.targetAddress()));
    }
  }

  /** Reads the traffic class without consuming any bytes, then removes itself. */
  private final class PreambleReader extends ByteToMessageDecoder {
    @Override
    @SuppressWarnings("EnumOrdinal") // The wire format is the ordinal.
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() < PREAMBLE_BYTES) {
        return;
      }
      int trafficClass = input.getByte(input.readerIndex() + TRAFFIC_CLASS_OFFSET);
      isReplication =
          trafficClass == TrafficClass.REPLICATION.ordinal()
              || trafficClass == TrafficClass.BULK.ordinal();
      preambleReceived = true;
      if (config != null) {
        applyConfig(config);
      }
      context.pipeline().remove(this);
    }
  }
}
