package dev.anabranch.cluster.transport.tcp;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerAdmission;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.transport.FormatRange;
import dev.anabranch.protocol.transport.NodeIdentity;
import dev.anabranch.protocol.transport.PeerHello;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Encodes and checks the preamble and the hello of a connection. */
final class Handshake {
  static final int PREAMBLE_BYTES = 8;
  static final int MAX_HELLO_BYTES = 256 << 10;
  static final int MAX_STRIPES = 64;

  private static final int MAGIC = 0x414e4252; // "ANBR"

  /** The version of the preamble and the framing. The hellos negotiate all other formats. */
  private static final int FRAMING_VERSION = 1;

  private static final List<TrafficClass> TRAFFIC_CLASSES = List.of(TrafficClass.values());

  private final TcpOptions options;
  private volatile PeerAdmission admission = PeerAdmission.OPEN;
  private volatile IntSupplier deploymentFormat = () -> FormatVersions.OLDEST_PEER;

  /** The unauthenticated opening of a connection. {@code stripeIndex} only selects a loop. */
  record Preamble(TrafficClass trafficClass, int stripeIndex) {}

  Handshake(TcpOptions options) {
    this.options = options;
  }

  static ByteBuf encodePreamble(TrafficClass trafficClass, int stripeIndex) {
    return Unpooled.buffer(PREAMBLE_BYTES)
        .writeInt(MAGIC)
        .writeShort(FRAMING_VERSION)
        .writeByte(TRAFFIC_CLASSES.indexOf(trafficClass))
        .writeByte(stripeIndex);
  }

  static Preamble decodePreamble(ByteBuf preamble) throws RefusedPeerException {
    if (preamble.readInt() != MAGIC) {
      throw new RefusedPeerException("it is not an Anabranch node; this is the peer port");
    }
    int version = preamble.readUnsignedShort();
    if (version != FRAMING_VERSION) {
      throw new RefusedPeerException(
          "it uses peer format %d, and this node supports format %d"
              .formatted(version, FRAMING_VERSION));
    }
    int classIndex = preamble.readUnsignedByte();
    if (classIndex >= TRAFFIC_CLASSES.size()) {
      throw new RefusedPeerException("it uses the unknown traffic class " + classIndex);
    }
    return new Preamble(TRAFFIC_CLASSES.get(classIndex), preamble.readUnsignedByte());
  }

  static NodeId getSource(PeerHello hello) {
    return new NodeId(hello.getSourceSite(), hello.getSourceName());
  }

  PeerHello createHello(NodeId target, int stripeIndex) {
    return startHello(target)
        .setDeployment(options.deployment())
        .addAllSites(options.sites())
        .setPartitionCount(options.partitionCount())
        .setSourceSite(options.localNode().site())
        .setSourceName(options.localNode().name())
        .setTargetSite(target.site())
        .setTargetName(target.name())
        .setStripeIndex(stripeIndex)
        .setFormats(getLocalFormats(target))
        .build();
  }

  /** Returns a hello that has only this node's identity, if {@code target} is in its site. */
  private PeerHello.Builder startHello(NodeId target) {
    PeerHello.Builder hello = PeerHello.newBuilder();
    return isInLocalSite(target) ? hello.setIdentity(getLocalIdentity()) : hello;
  }

  NodeIdentity getLocalIdentity() {
    return admission.getLocalIdentity();
  }

  void setAdmission(PeerAdmission peerAdmission) {
    admission = peerAdmission;
  }

  /** Checks the node ID of the sender of {@code hello}, which has passed {@link #checkHello}. */
  void checkIdentity(PeerHello hello) throws RefusedPeerException {
    NodeId source = getSource(hello);
    String refusal =
        isInLocalSite(source) ? admission.checkIdentity(source, hello.getIdentity()) : null;
    if (refusal != null) {
      throw new RefusedPeerException(refusal);
    }
  }

  /** Checks that the sender of {@code hello} belongs to this deployment and means this node. */
  void checkHello(PeerHello hello, Channel channel) throws RefusedPeerException {
    if (!hello.getRefusal().isEmpty()) {
      throw new RefusedPeerException(hello.getRefusal());
    }
    NodeId source = getSource(hello);
    checkEqual(source, "deployment", hello.getDeployment(), options.deployment());
    checkSites(source, hello.getSitesList());
    checkEqual(source, "partitions", hello.getPartitionCount(), options.partitionCount());
    NodeId target = new NodeId(hello.getTargetSite(), hello.getTargetName());
    if (!target.equals(options.localNode())) {
      throw new RefusedPeerException(
          "%s expected %s at this address, but reached %s"
              .formatted(source, target, options.localNode()));
    }
    if (!options.sites().contains(source.site()) || source.equals(options.localNode())) {
      throw new RefusedPeerException(source + " is not a possible peer of " + options.localNode());
    }
    if (hello.getStripeIndex() < 0 || hello.getStripeIndex() >= MAX_STRIPES) {
      throw new RefusedPeerException("stripe index " + hello.getStripeIndex() + " is out of range");
    }
    if (options.tls() != null) {
      checkCertificate(source, channel.pipeline().get(SslHandler.class));
    }
    checkFormats(hello);
  }

  void setDeploymentFormat(IntSupplier formatVersion) {
    deploymentFormat = formatVersion;
  }

  int getDeploymentFormat() {
    return deploymentFormat.getAsInt();
  }

  /** Checks that this node and the sender of {@code hello} have a format version in common. */
  void checkFormats(PeerHello hello) throws RefusedPeerException {
    NodeId peer = getSource(hello);
    FormatRange local = getLocalFormats(peer);
    FormatRange remote = hello.getFormats();
    if (remote.getMaxVersion() < FormatVersions.OLDEST_PEER) {
      throw new RefusedPeerException(
          "%s runs a release before 0.3.0, which cannot be a peer of %s; upgrade every site to 0.3.0 first, or stop all sites and upgrade them together"
              .formatted(peer, options.localNode()));
    }
    if (remote.getMaxVersion() < local.getMinVersion()
        || remote.getMinVersion() > local.getMaxVersion()) {
      String remedy =
          isInLocalSite(peer)
              ? "stop all nodes of site " + peer.site() + ", then start them on the newer release"
              : "the deployment no longer uses the older version, so upgrade the older node";
      throw new RefusedPeerException(
          "%s uses format %s, but %s uses format %s; %s"
              .formatted(
                  peer, formatRange(remote), options.localNode(), formatRange(local), remedy));
    }
  }

  /** The nodes of a site replicate each other's rows, so they all need the same version. */
  private FormatRange getLocalFormats(NodeId peer) {
    int minVersion = isInLocalSite(peer) ? FormatVersions.CURRENT : getDeploymentFormat();
    return createRange(minVersion, FormatVersions.CURRENT);
  }

  private boolean isInLocalSite(NodeId peer) {
    return peer.site().equals(options.localNode().site());
  }

  private static FormatRange createRange(int minVersion, int maxVersion) {
    return FormatRange.newBuilder().setMinVersion(minVersion).setMaxVersion(maxVersion).build();
  }

  private static String formatRange(FormatRange range) {
    return range.getMinVersion() == range.getMaxVersion()
        ? "version " + range.getMinVersion()
        : "versions %d to %d".formatted(range.getMinVersion(), range.getMaxVersion());
  }

  /** While a site is being appended to the deployment, one list is a prefix of the other. */
  private void checkSites(NodeId source, List<String> peerSites) throws RefusedPeerException {
    int commonCount = Math.min(peerSites.size(), options.sites().size());
    if (!peerSites.subList(0, commonCount).equals(options.sites().subList(0, commonCount))) {
      checkEqual(source, "sites", peerSites, options.sites());
    }
  }

  private void checkEqual(NodeId source, String key, Object peerValue, Object localValue)
      throws RefusedPeerException {
    if (!peerValue.equals(localValue)) {
      throw new RefusedPeerException(
          "%s has %s: %s, but %s has %s"
              .formatted(source, key, peerValue, options.localNode(), localValue));
    }
  }

  private void checkCertificate(NodeId source, SslHandler tls) throws RefusedPeerException {
    try {
      X509Certificate certificate =
          (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      PeerCertificates.checkName(certificate, source, options.deployment());
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      throw new RefusedPeerException(source + " has no usable certificate: " + e.getMessage());
    }
  }
}
