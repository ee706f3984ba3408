package dev.anabranch.simulator;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.PageRequest;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredReplicas;
import dev.anabranch.simulator.scenario.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * Kills a node during a repair or a copy of pages, which it detects by the node's requests to its
 * peers. A repair is interrupted before the response to one of its requests. A copy is interrupted
 * at any time until the replica's rows record its end.
 */
final class PageFetchKills {
  /** The kind of a request, and the ID of its handler. A routing key and a call ID follow. */
  private static final ByteString REQUEST_PREFIX =
      ByteString.copyFrom(new byte[] {1})
          .concat(
              ByteString.copyFrom(
                  Ints.toByteArray(
                      Hashing.murmur3_32_fixed()
                          .hashString("raft.fetch-pages", StandardCharsets.UTF_8)
                          .asInt())));

  private static final int REQUEST_HEADER_BYTES = 17;
  private static final int REPAIR_REQUESTS_PER_KILL = 16;
  private static final int MAX_COPY_DELAY_NANOS = 4_000_000;

  /** Leaves the node time for its other page faults. */
  private static final int MAX_KILL_COUNT = 3;

  private final SimulatedNode node;
  private final Scheduler scheduler;
  private final BiConsumer<Duration, Runnable> scheduleAction;
  private final Coverage coverage;

  /** Independent of the scheduler's generator, so that a seed keeps its other faults. */
  private final SplittableRandom random;

  private int killCount;

  PageFetchKills(
      SimulatedNode node, BiConsumer<Duration, Runnable> scheduleAction, Coverage coverage) {
    this.node = node;
    this.scheduleAction = scheduleAction;
    this.coverage = coverage;
    scheduler = node.getMachine().getScheduler();
    random = new SplittableRandom(31 * scheduler.getSeed() + node.getNodeId().site().hashCode());
  }

  /** Receives each frame that arrives at its target. */
  void observeFrame(Route route, ByteString frame) {
    if (!route.source().equals(node.getNodeId()) || !frame.startsWith(REQUEST_PREFIX)) {
      return;
    }
    PageRequest request =
        PartitionRows.parseRow(PageRequest.parser(), frame.substring(REQUEST_HEADER_BYTES));
    boolean isRepair = request.getOmitsCorruptPages();
    if (isRepair && random.nextInt(REPAIR_REQUESTS_PER_KILL) == 0) {
      scheduleAction.accept(Duration.ZERO, () -> restartNode("kill-during-repair"));
    } else if (!isRepair && random.nextBoolean()) {
      scheduleAction.accept(
          Duration.ofNanos(random.nextInt(MAX_COPY_DELAY_NANOS)),
          () -> {
            if (isCopying(request.getGroup())) {
              restartNode("kill-during-copy");
            }
          });
    }
  }

  private boolean isCopying(int groupNumber) {
    return StoredReplicas.readAppliedStates(node.getMachine().getDisk().getRows())
        .getOrDefault(groupNumber, AppliedState.getDefaultInstance())
        .hasTransfer();
  }

  private void restartNode(String faultName) {
    if (node.findNode() == null || killCount == MAX_KILL_COUNT) {
      return;
    }
    killCount++;
    scheduler.getLog().logAction("%s of %s".formatted(faultName, node.getNodeId()));
    coverage.addCount("disk." + faultName, 1);
    node.getMachine().killProcess();
    node.start();
  }
}
