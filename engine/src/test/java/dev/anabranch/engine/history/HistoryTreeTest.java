package dev.anabranch.engine.history;

import static dev.anabranch.engine.history.TransitionIds.NONE;
import static dev.anabranch.engine.history.TransitionIds.createId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.anabranch.engine.history.HistoryTree.Placement;
import dev.anabranch.protocol.identifiers.TransitionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HistoryTreeTest {
  // 10:2 - 10:5 - 10:9
  //             \ 11:3 - 11:4
  private static final HistoryTree FORKED =
      HistoryTree.EMPTY
          .addTransition(createId(10, 2), NONE)
          .addTransition(createId(10, 5), createId(10, 2))
          .addTransition(createId(11, 3), createId(10, 5))
          .addTransition(createId(10, 9), createId(10, 5))
          .addTransition(createId(11, 4), createId(11, 3));

  @Test
  void highestTransitionWins() {
    assertThat(FORKED.getWinningBranch().ranges())
        .containsExactly(new TransitionRange(10, 2, 5), new TransitionRange(11, 3, 4));
    assertThat(FORKED.getLosingBranches())
        .extracting(Branch::getTipId)
        .containsExactly(createId(10, 9));
  }

  @Test
  void classifiesEachPlacement() {
    assertThat(FORKED.getPlacement(createId(10, 5), createId(10, 2)))
        .isEqualTo(Placement.DUPLICATE);
    assertThat(FORKED.getPlacement(createId(12, 2), createId(11, 7)))
        .isEqualTo(Placement.MISSING_PARENT);
    assertThat(FORKED.getPlacement(createId(12, 2), createId(11, 4)))
        .isEqualTo(Placement.EXTENDS_WINNER);
    assertThat(FORKED.getPlacement(createId(12, 2), createId(10, 9)))
        .isEqualTo(Placement.REPLACES_WINNER);
    assertThat(FORKED.getPlacement(createId(12, 2), NONE)).isEqualTo(Placement.REPLACES_WINNER);
    assertThat(FORKED.getPlacement(createId(10, 12), createId(10, 9)))
        .isEqualTo(Placement.EXTENDS_LOSER);
  }

  @Test
  void refusesSecondChainOfOneVersionAndParentWithHigherId() {
    assertThat(FORKED.getPlacement(createId(11, 8), createId(11, 3))).isEqualTo(Placement.INVALID);
    assertThat(FORKED.getPlacement(createId(10, 12), createId(11, 3))).isEqualTo(Placement.INVALID);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FORKED.addTransition(createId(11, 8), createId(11, 3)));
  }

  @Test
  void rivalRootsForkBeforeTheFirstTransition() {
    HistoryTree tree = FORKED.addTransition(createId(12, 2), NONE);

    assertThat(tree.getWinningBranch().findForkPoint(FORKED.getWinningBranch())).isEqualTo(NONE);
    assertThat(tree.getLosingBranches()).hasSize(2);
  }

  @Test
  void branchRangesStartAndEndAtTheGivenTransition() {
    Branch winner = FORKED.getWinningBranch();

    assertThat(winner.getRangesAfter(createId(10, 5)))
        .containsExactly(new TransitionRange(11, 3, 4));
    assertThat(winner.getRangesFrom(createId(11, 4)))
        .containsExactly(new TransitionRange(11, 4, 4));
    assertThat(winner.truncateAfter(createId(10, 2)).getTipId()).isEqualTo(createId(10, 2));
    assertThat(winner.truncateAfter(NONE)).isEqualTo(Branch.EMPTY);
  }

  @Test
  void randomTreesAgreeWithParentPointersInAnyOrderOfArrival() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Map<TransitionId, TransitionId> parents = createRandomTree(random);
      HistoryTree tree = addInRandomOrder(parents, random);

      assertThat(tree.getSegments()).isEqualTo(addInRandomOrder(parents, random).getSegments());
      TransitionId tipId = Collections.max(parents.keySet(), TransitionIds.ORDER);
      List<TransitionId> winningPath = getPath(parents, tipId);
      for (TransitionId id : parents.keySet()) {
        assertThat(tree.getWinningBranch().contains(id)).isEqualTo(winningPath.contains(id));
        assertThat(tree.getWinningBranch().findForkPoint(tree.getBranch(id)))
            .isEqualTo(
                getPath(parents, id).stream()
                    .filter(winningPath::contains)
                    .findFirst()
                    .orElse(NONE));
      }
    }
  }

  private static Map<TransitionId, TransitionId> createRandomTree(Random random) {
    Map<TransitionId, TransitionId> parents = new LinkedHashMap<>();
    List<TransitionId> candidates = new ArrayList<>(List.of(NONE));
    for (int version = 10; version < 16; version++) {
      TransitionId parentId = candidates.get(random.nextInt(candidates.size()));
      for (int sequence = 2; sequence < 12; sequence += 1 + random.nextInt(5)) {
        TransitionId id = createId(version, sequence);
        parents.put(id, parentId);
        candidates.add(id);
        parentId = id;
      }
    }
    return parents;
  }

  private static HistoryTree addInRandomOrder(
      Map<TransitionId, TransitionId> parents, Random random) {
    HistoryTree tree = HistoryTree.EMPTY;
    List<TransitionId> remaining = new ArrayList<>(parents.keySet());
    while (!remaining.isEmpty()) {
      TransitionId id = remaining.get(random.nextInt(remaining.size()));
      if (tree.getPlacement(id, parents.get(id)) != Placement.MISSING_PARENT) {
        tree = tree.addTransition(id, parents.get(id));
        remaining.remove(id);
      }
    }
    return tree;
  }

  /** Returns the transitions from {@code tipId} back to its root. */
  private static List<TransitionId> getPath(
      Map<TransitionId, TransitionId> parents, TransitionId tipId) {
    List<TransitionId> path = new ArrayList<>();
    for (TransitionId id = tipId; !TransitionIds.isNone(id); id = parents.get(id)) {
      path.add(id);
    }
    return path;
  }
}
