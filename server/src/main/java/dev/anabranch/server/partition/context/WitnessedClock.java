package dev.anabranch.server.partition.context;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time by which data expires: the lesser of this node's wall clock and that of a witness. A
 * witness's reading is extrapolated with the boot-time clock. Thread-safe.
 *
 * <p>The nodes of one site often share a time source, so a node of another site is the best
 * witness. A node without any peer has only its own reading at the start of the process.
 */
public final class WitnessedClock {
  private static final PeerMethod<Empty, Int64Value> READ_CLOCK =
      new PeerMethod<>("clock.read", TrafficClass.DATA, Empty.parser(), Int64Value.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** After this time without any answer, the node counts as having no peer. */
  private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofMinutes(10);

  private final NodeClock clock;
  private final EventLoop loop;
  private final Topology topology;
  private final Transport transport;
  private final long startBootMillis;
  private final long startOffsetMillis;

  /** Selects each site's witness. Confined to {@code loop}. */
  private final Map<String, Integer> failureCountsBySite = new HashMap<>();

  private volatile @Nullable Reading reading;

  /** {@code offsetMillis} is the witness's wall clock less this node's boot-time clock. */
  private record Reading(long offsetMillis, boolean isRemote) {}

  /** Registers its handler. Call it before the node starts. */
  public WitnessedClock(NodeRuntime runtime, Topology topology, Transport transport) {
    this.clock = runtime.getClock();
    this.loop = runtime.getControlLoop();
    this.topology = topology;
    this.transport = transport;
    this.startBootMillis = getBootMillis();
    this.startOffsetMillis = clock.getWallClockMillis() - startBootMillis;
    transport.register(
        READ_CLOCK, (_, _) -> completedFuture(Int64Value.of(clock.getWallClockMillis())));
    loop.execute(() -> loop.schedule(RETRY_INTERVAL, this::pollWitnesses));
  }

  /** Returns 0 until a witness has answered. */
  public long getTimeMillis() {
    Reading latest = reading;
    return latest == null
        ? 0
        : Math.min(clock.getWallClockMillis(), getBootMillis() + latest.offsetMillis());
  }

  private void pollWitnesses() {
    Reading latest = reading;
    String localSite = topology.getLocalNode().site();
    List<String> sites =
        topology.getSites().stream()
            .filter(site -> !site.equals(localSite) || latest == null || !latest.isRemote())
            .filter(site -> !listPeers(site).isEmpty())
            .toList();
    Futures.handleSuccess(
        Futures.collectAll(sites.stream().map(this::readWitness).toList()),
        answers ->
            loop.execute(
                () -> {
                  updateReading(answers.stream().flatMap(Optional::stream).toList(), sites);
                  loop.schedule(
                      reading == null ? RETRY_INTERVAL : POLL_INTERVAL, this::pollWitnesses);
                }));
  }

  private void updateReading(List<Reading> answers, List<String> polledSites) {
    boolean hasRemoteAnswer = answers.stream().anyMatch(Reading::isRemote);
    answers.stream()
        .filter(answer -> answer.isRemote() == hasRemoteAnswer)
        .mapToLong(Reading::offsetMillis)
        .max()
        .ifPresent(offsetMillis -> reading = new Reading(offsetMillis, hasRemoteAnswer));
    if (reading == null
        && (polledSites.isEmpty()
            || getBootMillis() - startBootMillis > FIRST_ANSWER_TIMEOUT.toMillis())) {
      reading = new Reading(startOffsetMillis, /* isRemote= */ false);
    }
  }

  private CompletableFuture<Optional<Reading>> readWitness(String site) {
    List<NodeId> peers = listPeers(site);
    NodeId localNode = topology.getLocalNode();
    int index = localNode.name().hashCode() + failureCountsBySite.getOrDefault(site, 0);
    NodeId witness = peers.get(Math.floorMod(index, peers.size()));
    boolean isRemote = !site.equals(localNode.site());
    return transport
        .call(witness, READ_CLOCK, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .thenApply(time -> Optional.of(new Reading(time.getValue() - getBootMillis(), isRemote)))
        .exceptionally(
            _ -> {
              loop.execute(() -> failureCountsBySite.merge(site, 1, Integer::sum));
              return Optional.empty();
            });
  }

  private List<NodeId> listPeers(String site) {
    return topology.getNodes(site).stream()
        .filter(node -> !node.equals(topology.getLocalNode()))
        .toList();
  }

  private long getBootMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getBootTimeNanos());
  }
}
