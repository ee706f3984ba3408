package dev.anabranch.systemtest.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The cost of the rollback list follows its output, whatever the page size and the leaders. */
class RollbackPagingTest {
  private static final int LOST_STEP_COUNT = 60;

  private static ListRollbacksRequest.Builder createRequest(int pageSize) {
    return ListRollbacksRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setPageSize(pageSize);
  }

  abstract static class LongTail extends PaymentFixture {
    LongTail(int nodeCount, int partitionCount) {
      super(OPTIONS.withNodesPerSite(nodeCount).withPartitionCount(partitionCount));
      startReplicated(AWAIT_RELEASE);
      NetworkFault hold = east.holdReplication();
      IntStream.range(0, LOST_STEP_COUNT).forEach(index -> runCharge(east, "invoice-" + index));
      scheduleCharges(east, "unfinished");
      startCharge(east);
      central.getClient().failOverByForce();
      runCharge(central, "invoice-0");
      hold.heal();
      scenario.runFor(Duration.ofSeconds(10));
    }

    List<ListRollbacksResponse> readPages(ListRollbacksRequest.Builder request) {
      List<ListRollbacksResponse> pages = new ArrayList<>();
      do {
        pages.add(
            central.getClient().call(AdminServiceGrpc.getListRollbacksMethod(), request.build()));
        request.setCursor(pages.getLast().getCursor());
      } while (pages.getLast().getHasMore());
      return pages;
    }

    List<RollbackRecord> readRecords(ListRollbacksRequest.Builder request) {
      return readPages(request).stream().flatMap(page -> page.getRollbacksList().stream()).toList();
    }

    AtomicInteger countHistoryRows() {
      AtomicInteger rowCount = new AtomicInteger();
      for (SimulatedNode node : central.getNodes()) {
        node.getMachine()
            .getDisk()
            .setScanListener(
                key ->
                    rowCount.addAndGet(
                        PartitionRows.isInTable(key, PartitionTable.TRANSITION) ? 1 : 0));
      }
      return rowCount;
    }
  }

  @Nested
  class OnePartition extends LongTail {
    OnePartition() {
      super(1, 1);
    }

    @Test
    void smallPagesReadTheHistoryAsOftenAsOnePage() {
      AtomicInteger rowCount = countHistoryRows();
      List<RollbackRecord> expected = readRecords(createRequest(1000));
      int singlePageRowCount = rowCount.getAndSet(0);

      assertThat(readRecords(createRequest(1))).isEqualTo(expected);

      assertThat(expected).hasSizeGreaterThan(10);
      assertThat(expected).flatMap(RollbackRecord::getUnfinishedStepsList).hasSize(1);
      assertThat(rowCount.get()).isPositive().isEqualTo(singlePageRowCount);
    }

    @Test
    void nextListHasTheOutcomesOfLaterSteps() {
      long repeatedCount = countRepeatedSteps();

      runCharge(central, "invoice-7");

      assertThat(countRepeatedSteps()).isEqualTo(repeatedCount + 1);
    }

    @Test
    void recordsBeforeSinceTimeCauseNoReadOfHistory() {
      RollbackRecord lastRecord = readRecords(createRequest(1000)).getLast();
      long lastMillis = Timestamps.toMillis(lastRecord.getRecordTime());
      assertThat(readRecords(createRequest(1000).setSinceTime(Timestamps.fromMillis(lastMillis))))
          .contains(lastRecord);
      AtomicInteger rowCount = countHistoryRows();

      assertThat(readRecords(createRequest(5).setSinceTime(Timestamps.fromMillis(lastMillis + 1))))
          .isEmpty();

      assertThat(rowCount).hasValue(0);
    }

    private long countRepeatedSteps() {
      return listStepOutcomes(central).stream()
          .filter(StepOutcome.STEP_OUTCOME_REPEATED::equals)
          .count();
    }
  }

  @Nested
  class ManyPartitions extends LongTail {
    private static final int PARTITION_COUNT = 16;
    private static final int PAGE_SIZE = 16;

    ManyPartitions() {
      super(3, PARTITION_COUNT);
    }

    @Test
    void recordsOfOnePartitionFillThePages() {
      List<RollbackRecord> expected = readRecords(createRequest(1000).setWorkflowId(WORKFLOW_ID));

      assertThat(readRecords(createRequest(PAGE_SIZE))).isEqualTo(expected);
      assertThat(readPages(createRequest(PAGE_SIZE)))
          .hasSizeLessThanOrEqualTo(expected.size() / PAGE_SIZE + 3);
    }

    @Test
    void pageOutlastsTheLeaderOfItsPartition() {
      ListRollbacksRequest request = createRequest(1000).setWorkflowId(WORKFLOW_ID).build();
      List<RollbackRecord> expected = readRecords(request.toBuilder());
      NodeId leaderId =
          new PartitionLeaders(scenario, PARTITION_COUNT).findLeader("central", WORKFLOW_ID);
      List<SimulatedNode> nodes = new ArrayList<>(central.getNodes());
      SimulatedNode leader =
          nodes.stream().filter(node -> node.getNodeId().equals(leaderId)).findAny().orElseThrow();
      nodes.remove(leader);

      AtomicBoolean isPaused = new AtomicBoolean();
      leader
          .getMachine()
          .getDisk()
          .setReadListener(
              key -> {
                if (PartitionRows.isInTable(key, PartitionTable.ROLLBACK)
                    && !isPaused.getAndSet(true)) {
                  leader.getMachine().pauseProcess();
                }
              });
      CompletableFuture<ListRollbacksResponse> page =
          nodes
              .getFirst()
              .getDirectAddress()
              .openChannel(CallHeaders.JAVA_SDK)
              .call(AdminServiceGrpc.getListRollbacksMethod(), request, Duration.ofSeconds(30));
      scenario.waitUntil("the page is complete", page::isDone);

      assertThat(isPaused).isTrue();
      assertThat(page.join().getRollbacksList()).isEqualTo(expected);
    }
  }
}
