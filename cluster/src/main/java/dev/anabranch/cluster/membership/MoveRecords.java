package dev.anabranch.cluster.membership;

import dev.anabranch.protocol.membership.MoveRecord;
import dev.anabranch.protocol.membership.Placement;
import dev.anabranch.protocol.membership.SiteState;
import java.util.List;
import java.util.stream.Stream;

/**
 * Pure functions of {@code SiteState.move_record}.
 *
 * <p>A disk copy from before a placement does not know the nodes that can have a partition's later
 * writes. If those are a majority, they and the copies can form two groups. Such a move therefore
 * waits until the {@link VoterRegistry} has recorded it.
 */
final class MoveRecords {
  private MoveRecords() {}

  /** Returns {@code planned} with the nodes that {@code previous} lacks as unrecorded. */
  static Placement addUnrecordedNodes(Placement planned, Placement previous) {
    List<String> knownNames = SiteStates.streamNodes(previous).toList();
    Stream<String> addedNames =
        planned.getNodesList().stream()
            .filter(name -> !knownNames.isEmpty() && !knownNames.contains(name));
    List<String> names =
        Stream.concat(previous.getUnrecordedNodesList().stream(), addedNames).distinct().toList();
    return planned.toBuilder().addAllUnrecordedNodes(names).build();
  }

  static boolean needsRecord(Placement placement) {
    return 2 * placement.getUnrecordedNodesCount() > placement.getNodesCount();
  }

  static MoveRecord createNextRecord(SiteState state) {
    return MoveRecord.newBuilder()
        .setNumber(state.getMoveRecord().getNumber() + 1)
        .addAllNodeNames(
            state.getPartitionsList().stream()
                .flatMap(SiteStates::streamNodes)
                .distinct()
                .sorted()
                .toList())
        .build();
  }

  /** Returns {@code current} with the accepted record of {@code recorded}, an earlier state. */
  static SiteState applyRecord(SiteState current, SiteState recorded) {
    SiteState.Builder state = current.toBuilder().setMoveRecord(createNextRecord(recorded));
    for (int index = 0; index < current.getPartitionsCount(); index++) {
      List<String> recordedNames = SiteStates.streamNodes(recorded.getPartitions(index)).toList();
      List<String> names =
          SiteStates.streamNodes(current.getPartitions(index))
              .filter(name -> !recordedNames.contains(name))
              .toList();
      state.getPartitionsBuilder(index).clearUnrecordedNodes().addAllUnrecordedNodes(names);
    }
    return state.build();
  }
}
