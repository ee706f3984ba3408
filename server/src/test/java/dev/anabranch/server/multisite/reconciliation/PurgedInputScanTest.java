package dev.anabranch.server.multisite.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.anabranch.cluster.pages.CorruptPagesException;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.PageReader;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.server.api.visibility.MemoryRows;
import dev.anabranch.server.partition.store.HistoryBlocks;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PurgedInputScanTest {
  private static final WorkflowKey KEY = new WorkflowKey("namespace", "shipment");

  private final MemoryRows store = new MemoryRows();

  @Test
  void readThatRunsAgainAfterCorruptPagesListsEachInputOnce() {
    // Only the lookup of the second input's transition reads the block.
    List<String> inputIds = List.of(putInput("a", 8), putInput("b", 3), putInput("c", 9));
    HistoryBlock block =
        HistoryBlock.newBuilder().setLastId(TransitionIds.createId(1, 5)).setByteCount(100).build();
    store.put(HistoryBlocks.getRowKey(KEY, block), block.toByteArray());
    PageReader corruptPages =
        (firstPageIndex, pageCount) -> {
          throw new CorruptPagesException(firstPageIndex, pageCount);
        };
    var rows = new WorkflowRows(GroupReader.combineReaders(store, corruptPages), KEY);
    var branch = new Branch(ImmutableList.of(new TransitionRange(1, 1, 20)));
    var scan =
        new PurgedInputScan(branch, TransitionIds.createId(1, 1), TransitionIds.createId(1, 10));
    var parts = new RollbackParts();

    assertThatThrownBy(() -> scan.readPage(rows, 1 << 20, parts))
        .isInstanceOf(CorruptPagesException.class);
    store.delete(HistoryBlocks.getRowKey(KEY, block));

    assertThat(scan.readPage(rows, 1 << 20, parts)).isTrue();
    assertThat(parts.listUnstagedParts().getFirst().getInputsList())
        .map(RolledBackInput::getInputId)
        .isEqualTo(inputIds);
  }

  private String putInput(String requestId, long originSequence) {
    String inputId = InputIds.forSignal(requestId);
    InputOccurrence occurrence =
        InputOccurrence.newBuilder()
            .setTransitionId(TransitionIds.createId(1, originSequence))
            .build();
    store.put(WorkflowRows.getInputKey(KEY, inputId, occurrence), occurrence.toByteArray());
    return inputId;
  }
}
