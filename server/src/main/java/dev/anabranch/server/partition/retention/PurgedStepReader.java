package dev.anabranch.server.partition.retention;

import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.partition.store.RepetitionRisk;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;

/** Reads what the report of repeated steps keeps of the history that a purge deletes. */
@FunctionalInterface
public interface PurgedStepReader {
  /** Returns the rows to commit with the purge boundary {@code boundaryId}. Blocking. */
  List<RepetitionRisk> readPurgedSteps(WorkflowRows rows, TransitionId boundaryId);
}
