package dev.anabranch.server.multisite.failover;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.transport.FormatRange;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.NamespaceEpochs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the deployment's format version to the highest one that every member of every site that is
 * not retired supports. It runs on the loop of the global leader's session.
 */
final class FormatUpgrader {
  private static final Logger LOGGER = LoggerFactory.getLogger(FormatUpgrader.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private static final PeerMethod<Empty, FormatRange> GET_FORMAT_RANGE =
      new PeerMethod<>("format.range", TrafficClass.CONTROL, Empty.parser(), FormatRange.parser());

  private final FailoverContext context;
  private final EventLoop loop;
  private final DirectoryWriter writer;
  private List<NodeId> loggedPendingNodes = List.of();

  FormatUpgrader(FailoverContext context, EventLoop loop, DirectoryWriter writer) {
    this.context = context;
    this.loop = loop;
    this.writer = writer;
  }

  static void registerHandler(Transport transport, int maxFormatVersion) {
    FormatRange range =
        FormatRange.newBuilder()
            .setMinVersion(FormatVersions.OLDEST_PEER)
            .setMaxVersion(maxFormatVersion)
            .build();
    transport.register(GET_FORMAT_RANGE, (_, _) -> CompletableFuture.completedFuture(range));
  }

  /** Only the answers of one round count, because a node can be replaced between rounds. */
  void pollNodes() {
    if (writer.getStaged().getFormatVersion() >= FormatVersions.CURRENT) {
      return;
    }
    Map<NodeId, Integer> maxVersions = new HashMap<>();
    for (NodeId node : listRequiredNodes()) {
      Futures.handleOnLoop(
          loop,
          context
              .transport()
              .call(node, GET_FORMAT_RANGE, Empty.getDefaultInstance(), POLL_INTERVAL),
          range -> maxVersions.put(node, range.getMaxVersion()),
          error -> LOGGER.debug("{} did not report its format range", node, error));
    }
    loop.schedule(POLL_INTERVAL, () -> finishRound(maxVersions));
  }

  private void finishRound(Map<NodeId, Integer> maxVersions) {
    List<NodeId> pendingNodes =
        listRequiredNodes().stream()
            .filter(node -> maxVersions.getOrDefault(node, 0) < FormatVersions.CURRENT)
            .toList();
    int commonVersion =
        pendingNodes.stream()
            .mapToInt(node -> maxVersions.getOrDefault(node, 0))
            .min()
            .orElse(FormatVersions.CURRENT);
    if (commonVersion > writer.getStaged().getFormatVersion()) {
      LOGGER.info("Raising the deployment's format version to {}", commonVersion);
      writer.stageChange(change -> raiseFormatVersion(change, commonVersion));
    } else if (!pendingNodes.equals(loggedPendingNodes)) {
      loggedPendingNodes = pendingNodes;
      LOGGER.info(
          "The deployment stays at format version {} until these nodes support version {}: {}",
          writer.getStaged().getFormatVersion(),
          FormatVersions.CURRENT,
          pendingNodes);
    }
    pollNodes();
  }

  private void raiseFormatVersion(DirectoryChange change, int version) {
    change.raiseFormatVersion(version);
    if (change.getBase().getFormatVersion() < FormatVersions.VERSION_4) {
      beginMissingEpochs(change);
    }
  }

  /** Releases before 0.4.0 began no epoch when all sites of a namespace had lost their disks. */
  private void beginMissingEpochs(DirectoryChange change) {
    for (NamespaceRecord namespace : change.getBase().listLiveNamespaces()) {
      if (!namespace.hasEpoch()
          && NamespaceEpochs.listSourceSites(namespace).stream()
              .allMatch(site -> change.getSite(site).getReplacementRevision() > 0)) {
        NamespaceEpochs.beginEpoch(
            change, namespace.getId(), context.runtime().getClock().getWallClockMillis());
      }
    }
  }

  private List<NodeId> listRequiredNodes() {
    return context.topology().getSites().stream()
        .filter(site -> !writer.getStaged().getSite(site).getRetired())
        .flatMap(site -> context.topology().getNodes(site).stream())
        .toList();
  }
}
