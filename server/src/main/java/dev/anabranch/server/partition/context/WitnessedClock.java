package dev.anabranch.server.partition.context;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.CorrectedClock;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the wall clocks of other nodes, the witnesses. Their median with this node's clock is the
 * time of the {@link CorrectedClock}, and their latest bounds the time by which data expires.
 * Thread-safe.
 *
 * <p>The nodes of one site often share a time source, so each other site counts once. Nodes of the
 * local site count only until one of those has answered, or if there is no other site.
 */
public final class WitnessedClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessedClock.class);
  private static final PeerMethod<Empty, Int64Value> READ_CLOCK =
      new PeerMethod<>("clock.read", TrafficClass.DATA, Empty.parser(), Int64Value.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final int LOCAL_WITNESS_COUNT = 2;

  /**
   * Until the first majority, this many nodes of each other site are asked, as some can be dead.
   */
  private static final int INITIAL_CANDIDATE_COUNT = 3;

  /** After this time without any answer, the node counts as having no peer. */
  private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofMinutes(10);

  private final CorrectedClock clock;
  private final EventLoop loop;
  private final Topology topology;
  private final Transport transport;
  private final long startBootMillis;
  private final long startOffsetMillis;

  /** Selects each site's witnesses. It and the next five fields are confined to {@code loop}. */
  private final Map<String, Integer> failureCountsBySite = new HashMap<>();

  private long nextPollBootMillis = Long.MIN_VALUE;
  private long polledOffsetMillis;
  private boolean hasRemoteAnswer;
  private boolean hasMajority;
  private boolean isCorrecting;

  private volatile @Nullable Long maxOffsetMillis;

  /** {@code offsetMillis} is the witness's wall clock less this node's boot-time clock. */
  private record Reading(long offsetMillis, boolean isRemote) {}

  /** Registers its handler. Call it before the node starts. */
  public WitnessedClock(NodeRuntime runtime, Topology topology, Transport transport) {
    this.clock = runtime.getClock();
    this.loop = runtime.getControlLoop();
    this.topology = topology;
    this.transport = transport;
    this.startBootMillis = clock.getBootTimeMillis();
    this.startOffsetMillis = getLocalOffsetMillis();
    Gauge.builder("anabranch.clock.correction", () -> clock.getCorrectionMillis() / 1000.0)
        .baseUnit("seconds")
        .register(runtime.getMeterRegistry());
    transport.register(
        READ_CLOCK,
        (_, _) -> completedFuture(Int64Value.of(clock.getUncorrectedWallClockMillis())));
    loop.execute(this::pollIfDue);
  }

  /**
   * Returns the time by which data expires, or 0 until a witness has answered. A node without any
   * peer has only its own reading at the start of the process as its witness.
   */
  public long getTimeMillis() {
    Long offsetMillis = maxOffsetMillis;
    return offsetMillis == null
        ? 0
        : Math.min(clock.getWallClockMillis(), clock.getBootTimeMillis() + offsetMillis);
  }

  /** Only a new poll tells a wrong step of the local clock from a suspension or a common step. */
  private void pollIfDue() {
    if (clock.getBootTimeMillis() < nextPollBootMillis && isNearLocalClock(polledOffsetMillis)) {
      loop.schedule(CHECK_INTERVAL, this::pollIfDue);
      return;
    }
    polledOffsetMillis = getLocalOffsetMillis();
    List<List<NodeId>> witnesses = selectWitnesses();
    Futures.handleSuccess(
        Futures.collectAll(witnesses.stream().map(this::readFirstAnswer).toList()),
        answers ->
            loop.execute(
                () -> {
                  finishPoll(witnesses, answers.stream().flatMap(Optional::stream).toList());
                  logCorrection();
                  loop.schedule(CHECK_INTERVAL, this::pollIfDue);
                }));
  }

  /** Returns the candidates for each witness. */
  private List<List<NodeId>> selectWitnesses() {
    String localSite = topology.getLocalNode().site();
    List<List<NodeId>> witnesses = new ArrayList<>();
    for (String site : topology.getSites()) {
      if (!site.equals(localSite) && !topology.getNodes(site).isEmpty()) {
        witnesses.add(selectPeers(site, hasMajority ? 1 : INITIAL_CANDIDATE_COUNT));
      }
    }
    if (witnesses.isEmpty() || !hasRemoteAnswer) {
      selectPeers(localSite, LOCAL_WITNESS_COUNT).forEach(peer -> witnesses.add(List.of(peer)));
    }
    return witnesses;
  }

  private List<NodeId> selectPeers(String site, int maxCount) {
    NodeId localNode = topology.getLocalNode();
    List<NodeId> peers = new ArrayList<>(topology.getNodes(site));
    peers.remove(localNode);
    Collections.rotate(
        peers, localNode.name().hashCode() + failureCountsBySite.getOrDefault(site, 0));
    return peers.subList(0, Math.min(maxCount, peers.size()));
  }

  private void finishPoll(List<List<NodeId>> witnesses, List<Reading> answers) {
    List<Long> remoteOffsets = listOffsets(answers, /* isRemote= */ true);
    List<Long> localOffsets = listOffsets(answers, /* isRemote= */ false);
    List<Long> offsets = remoteOffsets.isEmpty() ? localOffsets : remoteOffsets;
    if (!offsets.isEmpty()) {
      boolean isFirstAnswer = maxOffsetMillis == null;
      correctClock(
          offsets,
          isFirstAnswer && !localOffsets.isEmpty() && !remoteOffsets.isEmpty()
              ? localOffsets.getFirst()
              : clock.getWallClockMillis() - clock.getBootTimeMillis());
      maxOffsetMillis = Collections.max(offsets);
    } else if (witnesses.isEmpty()) {
      clock.clearOffsetRange();
    }
    long nowMillis = clock.getBootTimeMillis();
    boolean hasWaited = nowMillis - startBootMillis > FIRST_ANSWER_TIMEOUT.toMillis();
    if (maxOffsetMillis == null && (witnesses.isEmpty() || hasWaited)) {
      maxOffsetMillis = startOffsetMillis;
    }
    long remoteSiteCount = witnesses.stream().map(List::getFirst).filter(this::isRemote).count();
    boolean isOnlySite = remoteSiteCount == 0;
    hasRemoteAnswer |= !remoteOffsets.isEmpty();
    hasMajority |=
        isOnlySite
            ? answers.size() == witnesses.size()
            : remoteOffsets.size() == remoteSiteCount
                || (!remoteOffsets.isEmpty()
                    && remoteOffsets.stream().allMatch(this::isNearLocalClock));
    if (hasMajority) {
      clock.finishComparison();
    }
    boolean isUrgent = !clock.isCompared() || (!hasMajority && !isOnlySite && !hasWaited);
    nextPollBootMillis = isUrgent ? nowMillis : nowMillis + POLL_INTERVAL.toMillis();
  }

  private void logCorrection() {
    long correctionMillis = clock.getCorrectionMillis();
    if (correctionMillis != 0 && !isCorrecting) {
      LOGGER.warn(
          "The wall clock of this machine is {} ms {} the median of the compared clocks, which this node uses instead. Check the machine's time synchronization",
          Math.abs(correctionMillis),
          correctionMillis > 0 ? "behind" : "ahead of");
    } else if (correctionMillis == 0 && isCorrecting) {
      LOGGER.info("The wall clock of this machine agrees with the compared clocks again");
    }
    isCorrecting = correctionMillis != 0;
  }

  /**
   * An even number of clocks has no median. {@code tieOffsetMillis} then counts as another one. It
   * is the time until now, so that the clock which has stepped is in the minority.
   */
  private void correctClock(List<Long> witnessOffsets, long tieOffsetMillis) {
    List<Long> offsets = new ArrayList<>(witnessOffsets);
    if (offsets.size() % 2 == 1) {
      offsets.add(tieOffsetMillis);
    }
    Collections.sort(offsets);
    clock.setOffsetRange(offsets.get(offsets.size() / 2 - 1), offsets.get(offsets.size() / 2));
  }

  private static List<Long> listOffsets(List<Reading> answers, boolean isRemote) {
    return answers.stream()
        .filter(answer -> answer.isRemote() == isRemote)
        .map(Reading::offsetMillis)
        .toList();
  }

  private CompletableFuture<Optional<Reading>> readFirstAnswer(List<NodeId> candidates) {
    CompletableFuture<Optional<Reading>> firstAnswer = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> calls =
        candidates.stream()
            .map(this::readWitness)
            .map(
                call ->
                    call.thenApply(answer -> answer.isPresent() && firstAnswer.complete(answer)))
            .toList();
    Futures.runOnSuccess(Futures.collectAll(calls), () -> firstAnswer.complete(Optional.empty()));
    return firstAnswer;
  }

  private CompletableFuture<Optional<Reading>> readWitness(NodeId witness) {
    long sendMillis = clock.getBootTimeMillis();
    return transport
        .call(witness, READ_CLOCK, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .thenApply(time -> createReading(witness, time.getValue(), sendMillis))
        .exceptionally(
            _ -> {
              loop.execute(() -> failureCountsBySite.merge(witness.site(), 1, Integer::sum));
              return Optional.empty();
            });
  }

  /** An answer can overtake its timeout after a pause of this process. Its age is then unknown. */
  private Optional<Reading> createReading(NodeId witness, long timeMillis, long sendMillis) {
    long roundTripMillis = clock.getBootTimeMillis() - sendMillis;
    return roundTripMillis > CALL_TIMEOUT.toMillis()
        ? Optional.empty()
        : Optional.of(
            new Reading(timeMillis - sendMillis - roundTripMillis / 2, isRemote(witness)));
  }

  private boolean isRemote(NodeId node) {
    return !node.site().equals(topology.getLocalNode().site());
  }

  private boolean isNearLocalClock(long offsetMillis) {
    return Math.abs(getLocalOffsetMillis() - offsetMillis) <= CorrectedClock.TOLERANCE_MILLIS;
  }

  private long getLocalOffsetMillis() {
    return clock.getUncorrectedWallClockMillis() - clock.getBootTimeMillis();
  }
}
