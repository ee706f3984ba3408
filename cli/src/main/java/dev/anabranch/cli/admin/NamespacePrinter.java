package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.TextFormats.formatDuration;
import static dev.anabranch.cli.admin.TextFormats.formatEnum;
import static dev.anabranch.cli.admin.TextFormats.formatTime;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.FailoverNamespaceResponse;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.admin.ListNamespacesResponse;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.lease.LeaseStatus;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.reconciliation.QuarantinedWorkflow;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.PeerLag;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints the results of the {@code namespace} commands as text. */
final class NamespacePrinter {
  private NamespacePrinter() {}

  static void printRecord(NamespaceRecord namespace, PrintWriter output) {
    NamespaceSettings settings = namespace.getSettings();
    printField(output, "Namespace", namespace.getName() + " (" + namespace.getId() + ")");
    printField(output, "Description", settings.getDescription());
    printField(output, "Active site", namespace.getActiveSite());
    printField(output, "Failover version", namespace.getFailoverVersion());
    printField(output, "Sites", String.join(", ", namespace.getSitesList()));
    printField(
        output,
        "Joining sites",
        String.join(", ", namespace.getSiteChange().getJoiningSitesList()));
    printField(
        output,
        "Leaving sites",
        String.join(", ", namespace.getSiteChange().getLeavingSitesList()));

    List<String> retiredSites = new ArrayList<>(namespace.getRetiredSitesList());
    retiredSites.removeAll(namespace.getExcludedSitesList());
    printField(output, "Retired sites", String.join(", ", retiredSites));
    if (namespace.getExcludedSitesCount() > 0) {
      printField(
          output,
          "Excluded sites",
          String.join(", ", namespace.getExcludedSitesList())
              + " (rows of another epoch; see 'anabranch namespace drop-rows')");
    }
    if (namespace.hasEpoch()) {
      printField(
          output, "Epoch", "since " + Instant.ofEpochMilli(namespace.getEpoch().getNumber()));
    }
    printField(output, "Retention", RetentionPrinter.describeRetention(settings));
    printField(output, "Archive", settings.getArchiveUrl());
    if (namespace.getReplicated()) {
      printField(output, "Preferred sites", String.join(", ", settings.getPreferredSitesList()));
      printField(output, "Forward writes", settings.getForwardWrites() ? "on" : "off");
      printField(output, "Keep runs closed", settings.getKeepRunsClosed() ? "on" : "off");
      printField(output, "Multi-site", describeDurability(settings));
      printField(
          output,
          "Max lag",
          settings.hasMaxReplicationLag() ? formatDuration(settings.getMaxReplicationLag()) : "");
      printField(
          output,
          "Unknown workflows",
          settings.hasUnknownWorkflowTimeout()
              ? "refused "
                  + formatDuration(settings.getUnknownWorkflowTimeout())
                  + " after a failover"
              : "");
      printField(
          output,
          "Salvage by input",
          String.join(", ", settings.getSalvageByInputActivityTypesList()));
      printField(
          output,
          "Automatic failover",
          settings.getAutomaticFailover()
              ? formatDuration(settings.getAutomaticFailoverDelay()) + " after the lease lapses"
              : "off");
    }
  }

  static void printList(ListNamespacesResponse response, PrintWriter output) {
    TextTable table = new TextTable("NAME", "ACTIVE SITE", "VERSION", "SITES");
    for (NamespaceRecord namespace : response.getNamespacesList()) {
      table.addRow(
          namespace.getName(),
          namespace.getActiveSite(),
          namespace.getFailoverVersion(),
          String.join(",", namespace.getSitesList()));
    }
    table.print(output);
  }

  static void printFailover(FailoverNamespaceResponse response, PrintWriter output) {
    NamespaceRecord namespace = response.getNamespace();
    if (!response.hasFailover()) {
      output.printf(
          "Namespace %s is already active at %s.%n",
          namespace.getName(), namespace.getActiveSite());
      return;
    }
    FailoverRecord failover = response.getFailover();
    output.printf(
        "Namespace %s moved from %s to %s in %s (%s, version %d).%n",
        namespace.getName(),
        failover.getSourceSite(),
        failover.getTargetSite(),
        formatDuration(Timestamps.between(failover.getStartTime(), failover.getEndTime())),
        formatEnum(failover.getKind()),
        failover.getTargetVersion());
  }

  static void printDescription(DescribeNamespaceResponse response, PrintWriter output) {
    NamespaceRecord namespace = response.getNamespace();
    printRecord(namespace, output);
    printField(output, "Drained sites", String.join(", ", response.getDrainedSitesList()));
    output.println();
    printField(output, "Reported by", describeSite(response));
    printField(
        output,
        "Format version",
        Math.max(FormatVersions.OLDEST_SUPPORTED, response.getDeploymentFormatVersion()));
    printField(output, "Site lease", describeLease(response));
    printField(output, "Partitions", describePartitions(response));
    response.getNodeWaitsList().forEach(wait -> printField(output, "Awaited nodes", wait));
    if (namespace.getDetachment().getComplete()) {
      printField(output, "Detached site", namespace.getDetachment().getSite());
    }
    printField(output, "Stranded tail", describeAwaitedTails(response));
    if (response.hasReconciliation()) {
      printReconciliation(response.getReconciliation(), output);
    } else {
      printField(output, "Reconciliation", "unknown: a partition did not answer");
    }
    if (response.getLagsCount() > 0) {
      String prefix = response.getUnavailablePartitionsCount() > 0 ? "at least " : "";
      TextTable table = new TextTable("PEER", "LAG (EVENTS)", "LAG (TIME)", "STATE");
      for (PeerLag lag : response.getLagsList()) {
        table.addRow(
            lag.getSite(),
            prefix + lag.getEventCount(),
            prefix + formatDuration(lag.getAgeMillis()),
            getState(lag));
      }
      output.println();
      table.print(output);
    }
    namespace.getFailoversList().forEach(failover -> printAttempt(failover, response, output));
    if (namespace.hasPendingFailover()) {
      printAttempt(namespace.getPendingFailover(), response, output);
    }
    if (response.getPartitionsCount() > 0) {
      printPartitions(response.getPartitionsList(), output);
    }
  }

  private static String describeSite(DescribeNamespaceResponse response) {
    String site = response.getSite() + ", " + formatEnum(response.getRole());
    return response.getRole() == SiteRole.SITE_ROLE_UNCONFIRMED
        ? site + " (another site can be active; ask the others)"
        : site;
  }

  private static String describeAwaitedTails(DescribeNamespaceResponse response) {
    Set<Long> targetVersions =
        response.getWindowsList().stream()
            .filter(window -> window.getAwaited() && !window.getLost())
            .map(LagWindow::getTargetVersion)
            .collect(Collectors.toSet());
    String sites =
        response.getNamespace().getFailoversList().stream()
            .filter(failover -> targetVersions.contains(failover.getTargetVersion()))
            .map(FailoverRecord::getSourceSite)
            .distinct()
            .collect(Collectors.joining(", "));
    return sites.isEmpty() ? "" : "awaited from " + sites;
  }

  private static String describeLease(DescribeNamespaceResponse response) {
    if (!response.getNamespace().getReplicated()) {
      return "not needed";
    }
    if (response.getNamespace().getDeclarationPending()) {
      return "not used: the other sites are declared lost";
    }
    if (!response.hasLease()) {
      return "unknown: the site's metadata group did not answer";
    }
    LeaseStatus lease = response.getLease();
    return "%s, granted by %d of %d voters"
        .formatted(
            lease.getRemainingMillis() > 0
                ? formatDuration(lease.getRemainingMillis()) + " remaining"
                : "expired",
            lease.getGrantCount(),
            lease.getVoterCount());
  }

  private static String describeDurability(NamespaceSettings settings) {
    return settings.getDurability() == Durability.DURABILITY_MULTI_SITE
        ? "every write"
        : String.join(", ", settings.getMultiSiteActivityTypesList());
  }

  private static String describePartitions(DescribeNamespaceResponse response) {
    String summary =
        "%d of %d writable"
            .formatted(response.getWritablePartitionCount(), response.getPartitionCount());
    if (response.getRole() == SiteRole.SITE_ROLE_STANDBY) {
      summary += " (normal at a standby)";
    }
    if (response.getRecoveringPartitionCount() > 0) {
      summary +=
          "; %d catching up from other sites".formatted(response.getRecoveringPartitionCount());
    }
    if (response.getAwaitedSitesCount() > 0) {
      summary +=
          "; waiting for %s, which can hold the only copy of confirmed history"
              .formatted(String.join(" or ", response.getAwaitedSitesList()));
    }
    if (response.getConfirmationStalledPartitionCount() > 0) {
      summary +=
          "; %d waiting for a second site to confirm"
              .formatted(response.getConfirmationStalledPartitionCount());
    }
    return response.getUnavailablePartitionsCount() == 0
        ? summary
        : summary + "; unavailable: " + response.getUnavailablePartitionsList();
  }

  private static void printReconciliation(ReconciliationStatus status, PrintWriter output) {
    printField(
        output,
        "Reconciliation",
        "%d rebuilds, %d pending inputs, %d late signals, %d dropped inputs, %d quarantined workflows"
            .formatted(
                status.getRebuildingCount(),
                status.getPendingInputCount(),
                status.getLateSignalCount(),
                status.getDroppedInputCount(),
                status.getQuarantinedCount()));
    for (QuarantinedWorkflow workflow : status.getQuarantinedWorkflowsList()) {
      printField(output, "  Quarantined", workflow.getWorkflowId() + ": " + workflow.getReason());
    }
  }

  private static void printAttempt(
      FailoverRecord failover, DescribeNamespaceResponse response, PrintWriter output) {
    output.printf(
        "%nFailover from %s to %s: %s, %s%n",
        failover.getSourceSite(),
        failover.getTargetSite(),
        formatEnum(failover.getKind()),
        formatEnum(failover.getState()));
    printField(output, "  Started", formatTime(failover.getStartTime()));
    printField(output, "  Reason", failover.getReason());
    printField(output, "  Abort reason", failover.getAbortReason());
    for (LagWindow window : response.getWindowsList()) {
      if (window.getTargetVersion() == failover.getTargetVersion()) {
        printField(
            output, "  Versions", window.getSourceVersion() + " to " + window.getTargetVersion());
        printField(output, "  Lag window", describeWindow(failover, window));
      }
    }
  }

  private static String describeWindow(FailoverRecord failover, LagWindow window) {
    if (failover.getKind() == FailoverKind.FAILOVER_KIND_GRACEFUL
        && window.getOpenPartitionCount() == 0
        && window.getStrandedEventCount() == 0) {
      return "empty";
    }
    String range =
        window.getOpenPartitionCount() > 0
            ? "open in " + window.getOpenPartitionCount() + " partitions"
            : "from %s to %s"
                .formatted(
                    window.hasStartTime()
                        ? formatTime(window.getStartTime())
                        : "the start of version " + window.getFirstVersion(),
                    formatTime(window.getEndTime()));
    return "%s; %d stranded events have arrived%s"
        .formatted(
            range, window.getStrandedEventCount(), window.getLost() ? "; any others are lost" : "");
  }

  private static void printPartitions(List<PartitionStatus> partitions, PrintWriter output) {
    TextTable table =
        new TextTable("PARTITION", "WRITABLE", "PEER", "LAG (EVENTS)", "LAG (TIME)", "STATE");
    for (PartitionStatus partition : partitions) {
      for (PeerLag lag : partition.getPeersList()) {
        table.addRow(
            partition.getPartitionIndex(),
            partition.getWritable() ? "yes" : "no",
            lag.getSite(),
            lag.getEventCount(),
            formatDuration(lag.getAgeMillis()),
            getState(lag));
      }
    }
    output.println();
    table.print(output);
  }

  private static String getState(PeerLag lag) {
    if (!lag.getReachable()) {
      return "unreachable";
    }
    return lag.getReceivingSnapshot() ? "receiving a snapshot" : "connected";
  }

  /** Prints one aligned line, unless {@code value} is empty. */
  private static void printField(PrintWriter output, String label, Object value) {
    if (!value.toString().isEmpty()) {
      output.printf("%-20s%s%n", label, value);
    }
  }
}
