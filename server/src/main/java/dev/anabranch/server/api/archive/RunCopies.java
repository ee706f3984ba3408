package dev.anabranch.server.api.archive;

import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.server.api.archive.ArchiveReader.Location;
import dev.anabranch.server.archive.BatchIndex;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.multisite.replication.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one run in an archive, newest first.
 *
 * <p>Each restore and each rollback of confirmed history can close a run again, and all append to
 * one archive. No two closes have the same transition ID, so the partition's logs tell which copy
 * belongs to this deployment's history.
 *
 * @param laterDamage the error of a batch after the newest copy, whose runs are unknown
 * @param earlierDamage the error of a batch before the newest copy, which can have the run
 */
record RunCopies(
    List<Location> locations,
    @Nullable ApiException laterDamage,
    @Nullable ApiException earlierDamage) {

  /** The relation of a close to this deployment's history, in ascending order of preference. */
  private enum Membership {
    ABSENT,
    /** The partition has stored the close, but it can have lost. */
    IN_LAG_WINDOW,
    FINAL
  }

  /**
   * Blocks. Throws if the newest copy is in a damaged batch, or if only such a batch can have one.
   */
  static RunCopies readCopies(
      BatchLog log, BatchIndex index, List<Long> batchNumbers, String workflowId, String runId) {
    List<Location> locations = new ArrayList<>();
    ApiException laterDamage = null;
    ApiException earlierDamage = null;
    for (long number : batchNumbers.reversed()) {
      try {
        BatchLog.Batch batch = log.readBatch(number);
        batch.manifest().runs().stream()
            .filter(run -> run.runId().equals(runId) && run.workflowId().equals(workflowId))
            .map(run -> new Location(batch, run))
            .filter(location -> locations.stream().noneMatch(location::hasSameClose))
            .findFirst()
            .ifPresent(locations::add);
      } catch (ApiException failure) {
        if (!BatchLog.isDamage(failure)) {
          throw failure;
        } else if (!locations.isEmpty()) {
          earlierDamage = failure;
        } else if (index.hasStoredKey(number, BatchIndex.hashKey(workflowId, runId))) {
          throw failure;
        } else {
          laterDamage = failure;
        }
      }
    }
    if (locations.isEmpty() && laterDamage != null) {
      throw laterDamage;
    }
    return new RunCopies(locations, laterDamage, earlierDamage);
  }

  /** Returns whether the archive can have two closes of the run. */
  boolean isAmbiguous() {
    return locations.size() > 1 || laterDamage != null || earlierDamage != null;
  }

  Optional<Location> findNewestCopy() {
    return locations.stream().findFirst();
  }

  /**
   * Throws if a damaged batch can have a better copy. {@code status} must have its activations. An
   * archived close can have rolled back only if its version is below {@code lossVersion}.
   */
  Location selectCopy(PartitionStatus status, long lossVersion) {
    Location selected = locations.getFirst();
    for (Location location : locations) {
      if (getMembership(status, location).compareTo(getMembership(status, selected)) > 0) {
        selected = location;
      }
    }
    Membership membership = getMembership(status, selected);
    boolean isCurrent =
        membership == Membership.FINAL
            || (membership == Membership.IN_LAG_WINDOW
                && selected.getCloseId().getFailoverVersion() >= lossVersion);
    if (laterDamage != null && !isCurrent) {
      throw laterDamage;
    }
    if (earlierDamage != null && membership == Membership.ABSENT) {
      throw earlierDamage;
    }
    return selected;
  }

  /** Returns whether the close at {@code location} is certainly that of the current history. */
  static boolean isFinal(PartitionStatus status, Location location) {
    return getMembership(status, location) == Membership.FINAL;
  }

  private static Membership getMembership(PartitionStatus status, Location location) {
    TransitionId id = location.getCloseId();
    List<LogStatus> logs = status.getLogsList();
    if (!Watermarks.contains(logs.stream().map(LogStatus::getWatermark).toList(), id)) {
      return Membership.ABSENT;
    }
    return logs.stream()
            .filter(log -> log.getWatermark().getFailoverVersion() > id.getFailoverVersion())
            .filter(LogStatus::hasActivation)
            .allMatch(log -> Watermarks.contains(log.getActivation().getWatermarksList(), id))
        ? Membership.FINAL
        : Membership.IN_LAG_WINDOW;
  }
}
