package dev.anabranch.simulator.environment;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerAdmission;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.transport.NodeIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Delivers frames after a delay with jitter. Without faults, each route is FIFO, except for {@link
 * TrafficClass#REPLICATION}. Faults apply when a frame arrives, so they affect frames in flight.
 */
public final class VirtualNetwork {
  private static final long LOCAL_DELAY_NANOS = 100_000;
  private static final int JITTER_DIVISOR = 5;
  private static final List<TrafficClass> TRAFFIC_CLASSES = List.of(TrafficClass.values());
  private static final int MAX_HELD_FRAME_COUNT = 100_000;

  private final Scheduler scheduler;
  private final Function<NodeId, VirtualMachine> machineFactory;
  private final SplittableRandom random;
  private final Map<NodeId, Host> hosts = new LinkedHashMap<>();
  private final Map<List<String>, Duration> roundTrips = new HashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private BiConsumer<Route, ByteString> frameListener = (_, _) -> {};
  private long frameCount;

  VirtualNetwork(Scheduler scheduler, Function<NodeId, VirtualMachine> machineFactory) {
    this.machineFactory = machineFactory;
    this.scheduler = scheduler;
    this.random = scheduler.splitRandom();
  }

  /** Sets the round trip between two sites, 80 ms by default. Call it before they communicate. */
  public void setRoundTrip(String firstSite, String secondSite, Duration roundTrip) {
    roundTrips.put(List.of(firstSite, secondSite), roundTrip);
    roundTrips.put(List.of(secondSite, firstSite), roundTrip);
    hosts.values().stream()
        .flatMap(host -> host.linksByTarget.values().stream())
        .flatMap(Arrays::stream)
        .filter(Objects::nonNull)
        .forEach(Link::updateDelay);
  }

  /** Silently drops every frame on the matching routes. */
  public NetworkFault cutRoutes(Predicate<Route> routes) {
    return dropFrames(routes, 1);
  }

  /** Silently drops each frame on the matching routes with {@code probability}. */
  public NetworkFault dropFrames(Predicate<Route> routes, double probability) {
    return addRule(new Rule(routes, (frame, rule) -> random.nextDouble() < probability));
  }

  /** Delays each frame on the matching routes by up to {@code maxDelay}, which reorders them. */
  public NetworkFault reorderFrames(Predicate<Route> routes, Duration maxDelay) {
    return addRule(
        new Rule(
            routes,
            (frame, rule) -> {
              scheduler.scheduleNanos(
                  random.nextLong(maxDelay.toNanos()), () -> applyRules(frame, rule.index + 1));
              return true;
            }));
  }

  /** Delays each frame on the matching routes by {@code delay}. */
  public NetworkFault delayFrames(Predicate<Route> routes, Duration delay) {
    return addRule(
        new Rule(
            routes,
            (frame, rule) -> {
              scheduler.schedule(delay, () -> applyRules(frame, rule.index + 1));
              return true;
            }));
  }

  /**
   * Passes the frames between each pair of matching sites through one queue of {@code
   * bytesPerSecond}.
   */
  public NetworkFault limitBandwidth(Predicate<Route> routes, long bytesPerSecond) {
    Map<List<String>, Long> idleNanosBySites = new HashMap<>();
    return addRule(
        new Rule(
            routes,
            (frame, rule) -> {
              long nowNanos = scheduler.getNowNanos();
              long durationNanos =
                  frame.content == null
                      ? 0
                      : frame.content.size() * 1_000_000_000L / bytesPerSecond;
              List<String> sites =
                  List.of(frame.link.route.source().site(), frame.link.route.target().site());
              long endNanos =
                  Math.max(nowNanos, idleNanosBySites.getOrDefault(sites, 0L)) + durationNanos;
              idleNanosBySites.put(sites, endNanos);
              scheduler.scheduleNanos(endNanos - nowNanos, () -> applyRules(frame, rule.index + 1));
              return true;
            }));
  }

  /** Silently drops the frames on the matching routes whose content passes {@code condition}. */
  public NetworkFault dropMatchingFrames(Predicate<Route> routes, Predicate<ByteString> condition) {
    return addRule(
        new Rule(routes, (frame, rule) -> frame.content != null && condition.test(frame.content)));
  }

  /** Replaces the content of each frame on the matching routes. */
  public NetworkFault rewriteFrames(Predicate<Route> routes, UnaryOperator<ByteString> rewriter) {
    return addRule(
        new Rule(
            routes,
            (frame, rule) -> {
              applyRules(
                  new Frame(
                      frame.link,
                      frame.sender,
                      frame.content == null ? null : rewriter.apply(frame.content)),
                  rule.index + 1);
              return true;
            }));
  }

  /** Buffers the frames on the matching routes, and delivers them in order when healed. */
  public NetworkFault holdFrames(Predicate<Route> routes) {
    return addRule(
        new Rule(
            routes,
            (frame, rule) -> {
              if (rule.heldFrames.size() < MAX_HELD_FRAME_COUNT) {
                rule.heldFrames.add(frame);
              }
              return true;
            }));
  }

  /** Reports a broken connection to both ends of the matching routes. No frame is lost. */
  public void resetConnections(Predicate<Route> routes) {
    for (Host host : hosts.values()) {
      for (Link link : host.getLinks()) {
        if (routes.test(link.route)) {
          link.source.reportDisconnect(link.route.target(), link.route.trafficClass());
          link.target.reportDisconnect(link.route.source(), link.route.trafficClass());
        }
      }
    }
  }

  /**
   * Makes the next processes of {@code node} reach only {@code peers}, the nodes whose addresses
   * they learn, and the nodes that have sent them a frame. By default a process knows every
   * address.
   */
  public void setConfiguredPeers(NodeId node, Set<NodeId> peers) {
    getHost(node).configuredPeers = peers;
  }

  /** Calls {@code listener} with each frame that reaches a running process. */
  public void addFrameListener(BiConsumer<Route, ByteString> listener) {
    frameListener = frameListener.andThen(listener);
  }

  public void healAll() {
    List.copyOf(rules).forEach(Rule::heal);
  }

  public long getFrameCount() {
    return frameCount;
  }

  VirtualMachine getMachine(NodeId nodeId) {
    return getHost(nodeId).machine;
  }

  PeerNetwork openEndpoint(VirtualProcess process) {
    return new Endpoint(getHost(process.getNodeId()), process);
  }

  void closeEndpoint(NodeId nodeId) {
    getHost(nodeId).endpoint = null;
  }

  /** Sends a connection reset to every node that has sent frames to {@code nodeId}. */
  void reportDisconnects(NodeId nodeId) {
    for (Host host : hosts.values()) {
      for (Link link : host.getLinks()) {
        if (link.route.target().equals(nodeId)) {
          sendReset(link);
        }
      }
    }
  }

  private Host getHost(NodeId nodeId) {
    return hosts.computeIfAbsent(nodeId, id -> new Host(machineFactory.apply(id)));
  }

  private NetworkFault addRule(Rule rule) {
    rules.add(rule);
    return rule;
  }

  private void sendReset(Link link) {
    Route route = link.route;
    transmitFrame(
        link.target.getLink(route.source(), route.trafficClass()), link.target.getIdentity(), null);
  }

  private void transmitFrame(Link link, NodeIdentity sender, @Nullable ByteString content) {
    long nowNanos = scheduler.getNowNanos();
    long arrivalNanos =
        nowNanos + link.delayNanos + random.nextLong(link.delayNanos / JITTER_DIVISOR + 1);
    if (link.route.trafficClass() != TrafficClass.REPLICATION) {
      arrivalNanos = Math.max(arrivalNanos, link.lastArrivalNanos);
      link.lastArrivalNanos = arrivalNanos;
    }
    Frame frame = new Frame(link, sender, content);
    scheduler.scheduleNanos(arrivalNanos - nowNanos, () -> applyRules(frame, 0));
  }

  private void applyRules(Frame frame, long firstRuleIndex) {
    for (Rule rule : rules) {
      if (rule.index >= firstRuleIndex
          && rule.routes.test(frame.link.route)
          && rule.action.interceptFrame(frame, rule)) {
        return;
      }
    }
    deliverFrame(frame);
  }

  private void deliverFrame(Frame frame) {
    Route route = frame.link.route;
    Host target = frame.link.target;
    boolean isRefused =
        target.endpoint != null
            && !route.isBetweenSites()
            && target.endpoint.admission.checkIdentity(route.source(), frame.sender) != null;
    if (frame.content == null) {
      target.reportDisconnect(route.source(), route.trafficClass());
    } else if (target.endpoint != null && !isRefused) {
      frameListener.accept(route, frame.content);
      target.endpoint.receiveFrame(route, frame.content);
    } else if (target.machine.isPowered()) {
      sendReset(frame.link);
    }
  }

  /** A frame without content is a connection reset. {@code sender} stands for the handshake. */
  private record Frame(Link link, NodeIdentity sender, @Nullable ByteString content) {}

  private interface RuleAction {
    /** Returns false if the frame continues to the next rule. */
    boolean interceptFrame(Frame frame, Rule rule);
  }

  private final class Rule implements NetworkFault {
    final long index = rules.isEmpty() ? 0 : rules.getLast().index + 1;
    final List<Frame> heldFrames = new ArrayList<>();
    final Predicate<Route> routes;
    final RuleAction action;

    Rule(Predicate<Route> routes, RuleAction action) {
      this.routes = routes;
      this.action = action;
    }

    @Override
    public void heal() {
      if (rules.remove(this)) {
        heldFrames.forEach(frame -> scheduler.scheduleNanos(0, () -> applyRules(frame, index)));
      }
    }
  }

  private final class Link {
    final Route route;
    final Host source;
    final Host target;
    long delayNanos;
    long lastArrivalNanos;

    Link(Route route) {
      this.route = route;
      this.source = getHost(route.source());
      this.target = getHost(route.target());
      updateDelay();
    }

    void updateDelay() {
      List<String> sites = List.of(route.source().site(), route.target().site());
      delayNanos =
          route.isBetweenSites()
              ? roundTrips.getOrDefault(sites, Duration.ofMillis(80)).toNanos() / 2
              : LOCAL_DELAY_NANOS;
    }
  }

  private final class Host {
    final VirtualMachine machine;
    final Map<NodeId, Link[]> linksByTarget = new LinkedHashMap<>();
    @Nullable Endpoint endpoint;
    @Nullable Set<NodeId> configuredPeers;

    Host(VirtualMachine machine) {
      this.machine = machine;
    }

    Link getLink(NodeId target, TrafficClass trafficClass) {
      Link[] links = linksByTarget.computeIfAbsent(target, _ -> new Link[TRAFFIC_CLASSES.size()]);
      int index = TRAFFIC_CLASSES.indexOf(trafficClass);
      if (links[index] == null) {
        links[index] = new Link(new Route(machine.getNodeId(), target, trafficClass));
      }
      return links[index];
    }

    NodeIdentity getIdentity() {
      return (endpoint == null ? PeerAdmission.OPEN : endpoint.admission).getLocalIdentity();
    }

    List<Link> getLinks() {
      return linksByTarget.values().stream()
          .flatMap(Arrays::stream)
          .filter(Objects::nonNull)
          .toList();
    }

    void reportDisconnect(NodeId peer, TrafficClass trafficClass) {
      if (endpoint != null) {
        endpoint.notifyReceiver(receiver -> receiver.handleDisconnect(peer, trafficClass));
      }
    }
  }

  private final class Endpoint implements PeerNetwork {
    final Host host;
    final VirtualProcess process;
    final @Nullable Set<NodeId> knownPeers;
    @Nullable Receiver receiver;
    PeerAdmission admission = PeerAdmission.OPEN;

    Endpoint(Host host, VirtualProcess process) {
      this.host = host;
      this.process = process;
      this.knownPeers = host.configuredPeers == null ? null : new HashSet<>(host.configuredPeers);
    }

    @Override
    public void start(Receiver receiver) {
      if (process.isAlive()) {
        this.receiver = receiver;
        host.endpoint = this;
      }
    }

    @Override
    public boolean send(
        NodeId target, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
      if (knownPeers != null && !knownPeers.contains(target)) {
        return false;
      }
      if (process.isAlive()) {
        frameCount++;
        scheduler.addToTrace(frame.size());
        transmitFrame(host.getLink(target, trafficClass), admission.getLocalIdentity(), frame);
      }
      return process.isAlive();
    }

    @Override
    public void close() {
      if (process.isAlive()) {
        host.endpoint = null;
        reportDisconnects(process.getNodeId());
      }
    }

    @Override
    public void learnAddress(NodeId peer, String address) {
      addKnownPeer(peer);
    }

    @Override
    public void requireAdmission(PeerAdmission peerAdmission) {
      admission = peerAdmission;
    }

    void addKnownPeer(NodeId peer) {
      if (knownPeers != null) {
        knownPeers.add(peer);
      }
    }

    void receiveFrame(Route route, ByteString content) {
      addKnownPeer(route.source());
      notifyReceiver(
          target -> target.receiveFrame(route.source(), route.trafficClass(), 0, content));
    }

    void notifyReceiver(Consumer<Receiver> notification) {
      Receiver startedReceiver = Objects.requireNonNull(receiver);
      process.getNetworkExecutor().execute(() -> notification.accept(startedReceiver));
    }
  }
}
