package dev.anabranch.simulator.environment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.storage.ValueFile;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.cluster.transport.TrafficClass;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class VirtualEnvironmentTest {
  private static final NodeId EAST = new NodeId("east", "east-1");
  private static final NodeId WEST = new NodeId("west", "west-1");
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final VirtualEnvironment environment = new VirtualEnvironment(7);
  private final Scheduler scheduler = environment.getScheduler();
  private final VirtualMachine machine = environment.getMachine(EAST);
  private final List<String> events = new ArrayList<>();

  @Test
  void pauseDefersTimersAndKillDiscardsThem() {
    VirtualProcess process = machine.startProcess();
    process.getControlLoop().schedule(SECOND, () -> events.add("first"));
    process.getControlLoop().schedule(Duration.ofSeconds(4), () -> events.add("second"));
    machine.pauseProcess();
    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(events).isEmpty();
    machine.resumeProcess();
    scheduler.runFor(SECOND);
    machine.killProcess();
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(events).containsExactly("first");
  }

  @Test
  void timerIsNotEarlyOnSlowClock() {
    VirtualProcess process = machine.startProcess();
    machine.getClock().setDrift(-40_000);
    long startNanos = process.getClock().getMonotonicNanos();
    process.getControlLoop().schedule(SECOND, () -> events.add("due"));
    scheduler.runUntil("the timer", () -> !events.isEmpty());
    assertThat(process.getClock().getMonotonicNanos() - startNanos)
        .isBetween(1_000_000_000L, 1_001_000_000L);
    assertThat(scheduler.getNowNanos()).isGreaterThan(1_040_000_000L);
  }

  @Test
  void uncaughtExceptionFailsSimulationAndNamesSeed() {
    machine.startProcess().getControlLoop().execute(() -> List.of().getFirst());
    assertThatThrownBy(() -> scheduler.runFor(SECOND))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContainingAll("seed 7", "east/east-1 halted");
  }

  @Test
  void crashKeepsPrefixOfBatchesThatIncludesFlushedOnes() {
    Set<Integer> recoveredValues = new TreeSet<>();
    byte[] key = {1};
    for (int attempt = 0; attempt < 100; attempt++) {
      KeyValueStore store = machine.startProcess().getBaseStore();
      store.write(writer -> writer.put(key, new byte[] {1}));
      store.write(writer -> writer.put(key, new byte[] {2}));
      store.flush();
      store.write(writer -> writer.put(key, new byte[] {3}));
      machine.killProcess();
      recoveredValues.add((int) machine.getDisk().getRows().get(key)[0]);
    }
    assertThat(recoveredValues).containsExactly(2, 3);
  }

  @Test
  void powerCutLosesOrTearsOnlyUnsyncedWrites() throws IOException {
    Set<String> recoveredSectors = new TreeSet<>();
    for (int attempt = 0; attempt < 200; attempt++) {
      VirtualProcess process = machine.startProcess();
      DiskFile file = process.getDisk().openFile("log");
      file.write(0, ByteString.copyFromUtf8("a".repeat(1536)).asReadOnlyByteBuffer());
      file.sync();
      process.getDisk().syncDirectory("");
      file.write(512, ByteString.copyFromUtf8("b".repeat(1024)).asReadOnlyByteBuffer());
      machine.cutPower();
      ByteBuffer content = ByteBuffer.allocate(1536);
      machine.startProcess().getDisk().openFile("log").read(0, content);
      recoveredSectors.add("%c%c%c".formatted(content.get(0), content.get(512), content.get(1024)));
      machine.killProcess();
    }
    assertThat(recoveredSectors).containsExactly("aaa", "aab", "aba", "abb");
  }

  @Test
  void valueFileHoldsOldOrNewValueAfterPowerCut() throws IOException {
    Set<Integer> recoveredValues = new TreeSet<>();
    for (int attempt = 0; attempt < 100; attempt++) {
      ValueFile file = new ValueFile(machine.startProcess().getDisk(), "facts/vote", 1);
      file.writeValue(new byte[] {1});
      machine.getDisk().cutPowerDuringSync(1 + attempt % 2);
      assertThatThrownBy(() -> file.writeValue(new byte[] {2}))
          .isInstanceOf(ProcessTerminated.class);
      byte[] value = new ValueFile(machine.startProcess().getDisk(), "facts/vote", 1).readValue();
      recoveredValues.add((int) value[0]);
      machine.killProcess();
    }
    assertThat(recoveredValues).containsExactly(1, 2);
  }

  @Test
  void holdDelaysFramesInOrderAndCutDropsThem() {
    PeerNetwork east = startEndpoint(EAST);
    PeerNetwork west = startEndpoint(WEST);
    NetworkFault hold = environment.getNetwork().holdFrames(Route.matchReplication());
    environment.getNetwork().cutRoutes(Route.matchOneWay(WEST, EAST));
    east.send(WEST, TrafficClass.BULK, 0, ByteString.copyFromUtf8("first"));
    east.send(WEST, TrafficClass.BULK, 0, ByteString.copyFromUtf8("second"));
    east.send(WEST, TrafficClass.CONTROL, 0, ByteString.copyFromUtf8("lease"));
    west.send(EAST, TrafficClass.CONTROL, 0, ByteString.copyFromUtf8("dropped"));
    scheduler.runFor(SECOND);
    hold.heal();
    scheduler.runFor(SECOND);
    assertThat(events).containsExactly("lease", "first", "second");
  }

  @Test
  void killIsReportedToPeersAndPowerCutIsSilent() {
    PeerNetwork west = startEndpoint(WEST);
    startEndpoint(EAST);
    machine.cutPower();
    west.send(EAST, TrafficClass.DATA, 0, ByteString.EMPTY);
    scheduler.runFor(SECOND);
    assertThat(events).isEmpty();
    startEndpoint(EAST);
    machine.killProcess();
    scheduler.runFor(SECOND);
    assertThat(events).containsExactly("disconnect east/east-1");
  }

  private PeerNetwork startEndpoint(NodeId nodeId) {
    PeerNetwork endpoint = environment.getMachine(nodeId).startProcess().getPeerNetwork();
    endpoint.start(
        new PeerNetwork.Receiver() {
          @Override
          public void receiveFrame(
              NodeId source, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
            events.add(frame.toStringUtf8());
          }

          @Override
          public void handleDisconnect(NodeId peer, TrafficClass trafficClass) {
            events.add("disconnect " + peer);
          }
        });
    return endpoint;
  }
}
