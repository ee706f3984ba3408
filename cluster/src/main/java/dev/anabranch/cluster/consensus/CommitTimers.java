package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.PhaseTimers;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;

/**
 * The phases of a commit on one node.
 *
 * @param sync from a cycle's request for a log sync until its loop handles the end of that sync
 * @param quorum from the proposal of a partition's batch until its leader has applied it
 */
record CommitTimers(Timer sync, Timer quorum) {
  private static final String NAME = "anabranch.commit.phase";

  static CommitTimers registerTimers(MeterRegistry registry) {
    return new CommitTimers(
        PhaseTimers.createTimer(registry, NAME, Tags.of("phase", "sync")),
        PhaseTimers.createTimer(registry, NAME, Tags.of("phase", "quorum")));
  }
}
