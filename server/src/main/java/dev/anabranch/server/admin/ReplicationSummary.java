package dev.anabranch.server.admin;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.protocol.replication.Watermark;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Sums the statuses of the partitions that answered into the lag and windows of a namespace. */
record ReplicationSummary(
    NamespaceRecord namespace, List<PartitionStatus> partitions, int partitionCount) {

  List<PeerLag> listLags() {
    Map<String, PeerLag> lagsBySite = new LinkedHashMap<>();
    for (PartitionStatus partition : partitions) {
      for (PeerLag lag : partition.getPeersList()) {
        lagsBySite.merge(lag.getSite(), lag, ReplicationSummary::addLags);
      }
    }
    return List.copyOf(lagsBySite.values());
  }

  List<LagWindow> listWindows() {
    return namespace.getFailoversList().stream()
        .filter(failover -> failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED)
        .map(this::createWindow)
        .toList();
  }

  private LagWindow createWindow(FailoverRecord failover) {
    LongSummaryStatistics startMillis = new LongSummaryStatistics();
    LongSummaryStatistics endMillis = new LongSummaryStatistics();
    long strandedEventCount = 0;
    for (PartitionStatus partition : partitions) {
      LogStatus targetLog = getLog(partition, failover.getTargetVersion());
      if (targetLog.hasActivation()) {
        Watermark bound = getBound(targetLog.getActivation(), failover.getSourceVersion());
        Watermark stored = getLog(partition, failover.getSourceVersion()).getWatermark();
        startMillis.accept(bound.getCompleteThroughMillis());
        endMillis.accept(targetLog.getActivation().getActivationTimeMillis());
        strandedEventCount += Math.max(0, stored.getEventCount() - bound.getEventCount());
      }
    }
    LagWindow.Builder window =
        LagWindow.newBuilder()
            .setSourceVersion(failover.getSourceVersion())
            .setTargetVersion(failover.getTargetVersion())
            .setOpenPartitionCount(partitionCount - Math.toIntExact(endMillis.getCount()))
            .setStrandedEventCount(strandedEventCount)
            .setLost(failover.getSourceLost());
    if (window.getOpenPartitionCount() == 0) {
      window.setEndTime(Timestamps.fromMillis(endMillis.getMax()));
      if (startMillis.getMin() > 0) {
        window.setStartTime(Timestamps.fromMillis(startMillis.getMin()));
      }
    }
    return window.build();
  }

  private static LogStatus getLog(PartitionStatus partition, long version) {
    return partition.getLogsList().stream()
        .filter(log -> log.getWatermark().getFailoverVersion() == version)
        .findFirst()
        .orElse(LogStatus.getDefaultInstance());
  }

  private static Watermark getBound(Activation activation, long version) {
    return activation.getWatermarksList().stream()
        .filter(watermark -> watermark.getFailoverVersion() == version)
        .findFirst()
        .orElse(Watermark.getDefaultInstance());
  }

  private static PeerLag addLags(PeerLag first, PeerLag second) {
    return first.toBuilder()
        .setEntryCount(first.getEntryCount() + second.getEntryCount())
        .setEventCount(first.getEventCount() + second.getEventCount())
        .setAgeMillis(Math.max(first.getAgeMillis(), second.getAgeMillis()))
        .setReachable(first.getReachable() && second.getReachable())
        .setSeeding(first.getSeeding() || second.getSeeding())
        .build();
  }
}
