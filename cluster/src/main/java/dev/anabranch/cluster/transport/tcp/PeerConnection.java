package dev.anabranch.cluster.transport.tcp;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.cluster.runtime.NettyFutures;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.transport.NodeIdentity;
import dev.anabranch.protocol.transport.PeerHello;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection, which carries frames in both directions. It queues frames from its creation
 * and writes them once both hellos are checked. All but {@link #offerFrame} runs on its loop.
 *
 * <p>A node that has read data writes something, if only a keepalive, within two ticks. A node that
 * has written data and then reads nothing for {@link #MAX_SILENT_TICKS} closes the connection. A
 * cut is thus detected long before TCP gives up, and an idle connection costs nothing.
 */
final class PeerConnection extends ChannelInboundHandlerAdapter {
  private static final int TICK_MILLIS = 500;
  private static final int MAX_SILENT_TICKS = 10;

  /** Longer than the interval of heartbeats, which then make keepalives unnecessary. */
  private static final int KEEPALIVE_TICKS = 2;

  private final EventLoop loop;
  private final TrafficClass trafficClass;
  private final TcpPeerNetwork network;
  private final SendQueue sendQueue = new SendQueue();
  private final FrameDecoder decoder = new FrameDecoder();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private @Nullable PeerLink link;
  private @Nullable Channel channel;
  private PeerHello peerHello = PeerHello.getDefaultInstance();
  private int checkedDeploymentFormat;
  private @Nullable NodeIdentity checkedLocalIdentity;
  private boolean established;
  private boolean closed;
  private boolean awaitingRead;
  private boolean isKeepalivePending;
  private boolean tickScheduled;
  private int silentTickCount;
  private int pendingTickCount;

  /** An accepted connection has no {@code link} until the hello names its peer. */
  PeerConnection(
      EventLoop loop, TrafficClass trafficClass, TcpPeerNetwork network, @Nullable PeerLink link) {
    this.loop = loop;
    this.trafficClass = trafficClass;
    this.network = network;
    this.link = link;
  }

  boolean offerFrame(ByteString frame) {
    if (!sendQueue.offerFrame(frame)) {
      return false;
    }
    if (!flushScheduled.getAndSet(true)) {
      loop.execute(this::flushFrames);
    }
    return true;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (link != null) {
      writeHello(link.createHello());
    }
    expectRead();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message)
      throws RefusedPeerException, InvalidProtocolBufferException {
    ByteBuf input = (ByteBuf) message;
    try {
      awaitingRead &= !established;
      while (input.isReadable() && !closed) {
        ByteString frame =
            decoder.readFrame(
                input, established ? PeerNetwork.MAX_FRAME_BYTES : Handshake.MAX_HELLO_BYTES);
        isKeepalivePending |= established && (frame == null || !frame.isEmpty());
        if (frame != null && !established) {
          receiveHello(PeerHello.parseFrom(frame), context.channel());
        } else if (frame != null && !frame.isEmpty()) {
          recheckFormats();
          recheckIdentity();
          network.deliverFrame(requireNonNull(link), frame);
        }
      }
      scheduleTick();
    } finally {
      input.release();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      loop.execute(this::flushFrames);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeConnection(new IOException("the connection was closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeConnection(cause);
  }

  void closeConnection(Throwable cause) {
    if (closed) {
      return;
    }
    closed = true;
    if (channel != null) {
      network.logFailure(link != null ? link.getPeer() : channel.remoteAddress(), cause);
      NettyFutures.logFailure(channel.close());
    }
    if (link != null) {
      boolean wasCurrent = link.removeConnection(this, established);
      returnUnsentFrames(link);
      if (wasCurrent) {
        network.getReceiver().handleDisconnect(link.getPeer(), trafficClass);
      }
    }
  }

  private void receiveHello(PeerHello hello, Channel helloChannel) throws RefusedPeerException {
    if (link == null) {
      acceptHello(hello, helloChannel);
    } else {
      network.getHandshake().checkHello(hello, helloChannel);
      if (!Handshake.getSource(hello).equals(link.getPeer())) {
        throw new RefusedPeerException("its address is served by " + Handshake.getSource(hello));
      }
    }
    // Both hellos have been sent, so a node whose ID is removed learns that from this one.
    network.getHandshake().checkIdentity(hello);
    peerHello = hello;
    established = true;
    awaitingRead = false;
    flushFrames();
  }

  /** The deployment's format version can rise above the peer's while the connection is open. */
  private void recheckFormats() throws RefusedPeerException {
    int deploymentFormat = network.getHandshake().getDeploymentFormat();
    if (deploymentFormat != checkedDeploymentFormat) {
      network.getHandshake().checkFormats(peerHello);
      checkedDeploymentFormat = deploymentFormat;
    }
  }

  /** The peer's ID can be removed while the connection is open. */
  @SuppressWarnings("ReferenceEquality") // It runs for every frame.
  private void recheckIdentity() throws RefusedPeerException {
    NodeIdentity localIdentity = network.getHandshake().getLocalIdentity();
    if (localIdentity != checkedLocalIdentity) {
      network.getHandshake().checkIdentity(peerHello);
      checkedLocalIdentity = localIdentity;
    }
  }

  private void acceptHello(PeerHello hello, Channel helloChannel) throws RefusedPeerException {
    try {
      network.getHandshake().checkHello(hello, helloChannel);
    } catch (RefusedPeerException e) {
      writeHello(PeerHello.newBuilder().setRefusal(String.valueOf(e.getMessage())).build());
      throw e;
    }
    link = network.getLink(Handshake.getSource(hello), trafficClass, hello.getStripeIndex());
    writeHello(link.createHello());
    link.addAcceptedConnection(this);
  }

  private void writeHello(PeerHello hello) {
    writeFrame(hello.toByteString());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise fails through exceptionCaught.
  private void writeFrame(ByteString frame) {
    Channel target = requireNonNull(channel);
    target.writeAndFlush(
        SendQueue.encodeFrame(frame, target.alloc().ioBuffer()), target.voidPromise());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise fails through exceptionCaught.
  private void flushFrames() {
    flushScheduled.set(false);
    if (closed && link != null) {
      returnUnsentFrames(link);
    }
    if (closed || !established || channel == null) {
      return;
    }
    ByteBuf batch;
    while (channel.isWritable() && (batch = sendQueue.pollBatch(channel.alloc())) != null) {
      network.countSentBytes(trafficClass, batch.readableBytes());
      channel.write(batch, channel.voidPromise());
      clearKeepalive();
      expectRead();
    }
    channel.flush();
  }

  private void returnUnsentFrames(PeerLink closedLink) {
    for (ByteString frame = sendQueue.pollFrame(); frame != null; frame = sendQueue.pollFrame()) {
      network.getReceiver().handleUndeliveredFrame(closedLink.getPeer(), frame);
    }
  }

  private void clearKeepalive() {
    isKeepalivePending = false;
    pendingTickCount = 0;
  }

  private void expectRead() {
    if (!awaitingRead) {
      awaitingRead = true;
      silentTickCount = 0;
      scheduleTick();
    }
  }

  private void scheduleTick() {
    if (!tickScheduled && !closed && (awaitingRead || isKeepalivePending)) {
      tickScheduled = true;
      // All connections tick at the same instants, so that they share one wake-up.
      long tickNanos = TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);
      NettyFutures.logFailure(
          loop.schedule(
              this::runTick,
              tickNanos - Math.floorMod(System.nanoTime(), tickNanos),
              TimeUnit.NANOSECONDS));
    }
  }

  /** Counting ticks instead of time keeps a pause of this process from closing its connections. */
  private void runTick() {
    tickScheduled = false;
    if (isKeepalivePending && !closed && ++pendingTickCount >= KEEPALIVE_TICKS) {
      clearKeepalive();
      writeFrame(ByteString.EMPTY);
    }
    if (awaitingRead && ++silentTickCount >= MAX_SILENT_TICKS) {
      closeConnection(new IOException("no answer for " + MAX_SILENT_TICKS * TICK_MILLIS + " ms"));
    }
    scheduleTick();
  }
}
