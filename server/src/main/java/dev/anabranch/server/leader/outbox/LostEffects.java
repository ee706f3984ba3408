package dev.anabranch.server.leader.outbox;

import com.google.common.collect.Range;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.transition.MessageConfirmed;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.multisite.replication.Watermarks;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;

/**
 * Tells which confirmed transitions a restore, a declaration or the loss of most sites has lost,
 * from the watermarks of this site's partitions. Immutable.
 */
final class LostEffects {
  /** How far the wall clocks of two nodes of one site can differ without hiding a lost message. */
  private static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofHours(1);

  private final long lossVersion;
  private final List<List<Watermark>> watermarksByPartition;
  private final long earliestMillis;

  /** Throws {@code UNAVAILABLE} while a partition can still catch up. */
  LostEffects(NamespaceRecord namespace, List<PartitionStatus> statuses) {
    if (!statuses.stream().allMatch(PartitionStatus::getWritable)) {
      throw new ApiException(Code.UNAVAILABLE, "A partition has not activated its version.");
    }
    lossVersion = LossVersions.getLatest(namespace);
    List<Long> versionsAfterLostSites = LossVersions.listAfterLostSites(namespace);
    watermarksByPartition = statuses.stream().map(LostEffects::listWatermarks).toList();
    earliestMillis =
        statuses.stream()
                .mapToLong(status -> findEarliestLossMillis(status, versionsAfterLostSites))
                .min()
                .orElseThrow()
            - MAX_CLOCK_DIFFERENCE.toMillis();
  }

  long getLossVersion() {
    return lossVersion;
  }

  /** Returns a time before which no sender has confirmed a message whose effect is lost. */
  long getEarliestMillis() {
    return earliestMillis;
  }

  /**
   * Returns whether the effect of {@code confirmed}, a record of {@code transition}, can be lost.
   */
  boolean mayBeLost(Transition transition, MessageConfirmed confirmed) {
    return confirmed.hasEffectId()
        ? confirmed.getEffectId().getFailoverVersion() < lossVersion
        : transition.getId().getFailoverVersion() < lossVersion
            && transition.getTimestampMillis() >= earliestMillis;
  }

  boolean isLost(WorkflowKey target, TransitionId effectId) {
    int partitionIndex = target.getGroupId(watermarksByPartition.size()).index();
    return effectId.getFailoverVersion() < lossVersion
        && !Watermarks.contains(watermarksByPartition.get(partitionIndex), effectId);
  }

  /**
   * A log can lack confirmed entries if a loss ends it, or if a later version started from more.
   */
  private static long findEarliestLossMillis(
      PartitionStatus status, List<Long> versionsAfterLostSites) {
    List<Watermark> watermarks = listWatermarks(status);
    long earliestMillis = Long.MAX_VALUE;
    Watermark previous = Watermark.getDefaultInstance();
    for (LogStatus log : status.getLogsList()) {
      Range<Long> versions =
          Range.openClosed(previous.getFailoverVersion(), log.getWatermark().getFailoverVersion());
      if (FailoverVersions.spansLoss(versions.lowerEndpoint(), versions.upperEndpoint())
          || versionsAfterLostSites.stream().anyMatch(versions)) {
        earliestMillis = Math.min(earliestMillis, previous.getCompleteThroughMillis());
      }
      for (Watermark required : log.getActivation().getWatermarksList()) {
        Watermark stored = Watermarks.getOrStart(watermarks, required.getFailoverVersion());
        if (stored.getSequence() < required.getSequence()) {
          earliestMillis = Math.min(earliestMillis, stored.getCompleteThroughMillis());
        }
      }
      previous = log.getWatermark();
    }
    return earliestMillis;
  }

  private static List<Watermark> listWatermarks(PartitionStatus status) {
    return status.getLogsList().stream().map(LogStatus::getWatermark).toList();
  }
}
