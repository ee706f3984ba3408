package dev.anabranch.server.api.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.DirtyFlag;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PartitionVisibilityTest {
  @ParameterizedTest
  @CsvSource({
    "own, true, '', true",
    "own, false, '', false",
    "own, true, damaged, false",
    "other, true, '', false"
  })
  void indexAwaitsOnlyTheRunningRebuildsOfItsNamespace(
      String namespaceId, boolean isRebuilding, String quarantineReason, boolean expected) {
    MemoryRows rows = new MemoryRows();
    DirtyFlag flag =
        DirtyFlag.newBuilder()
            .setRebuilding(isRebuilding)
            .setQuarantineReason(quarantineReason)
            .build();
    for (String workflowId : List.of("a", "b", "c")) {
      rows.put(
          PartitionTable.RECONCILIATION.startKey(new WorkflowKey(namespaceId, workflowId)).build(),
          (workflowId.equals("b") ? flag : DirtyFlag.getDefaultInstance()).toByteArray());
    }

    assertThat(PartitionVisibility.hasRebuildingWorkflow(rows, "own")).isEqualTo(expected);
  }
}
