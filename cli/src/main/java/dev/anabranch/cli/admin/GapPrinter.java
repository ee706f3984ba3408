package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.TextFormats.formatTime;

import dev.anabranch.protocol.reconciliation.ReportGap;
import java.io.PrintWriter;
import java.util.List;

/** Says why a report is incomplete. */
final class GapPrinter {
  private GapPrinter() {}

  static void printAbsence(String itemsName, boolean isComplete, PrintWriter output) {
    output.println("No " + itemsName + (isComplete ? "." : " in the history that this site has."));
  }

  static void printGaps(List<ReportGap> gaps, PrintWriter output) {
    printReasons(gaps.stream().map(GapPrinter::describeGap).toList(), output);
  }

  static void printReasons(List<String> reasons, PrintWriter output) {
    reasons.forEach(reason -> output.println("INCOMPLETE: " + reason + "."));
  }

  static String describeGap(ReportGap gap) {
    return "%s (namespace %s)".formatted(describeCause(gap), gap.getNamespace());
  }

  static String describeCause(ReportGap gap) {
    String writes =
        "what %s wrote from %s to %s"
            .formatted(
                gap.getSite(),
                gap.hasStartTime()
                    ? formatTime(gap.getStartTime())
                    : "the start of version " + gap.getFailoverVersion(),
                gap.hasEndTime() ? formatTime(gap.getEndTime()) : "the failover");
    return switch (gap.getKind()) {
      case REPORT_GAP_KIND_WINDOW_OPEN -> "this site still awaits " + writes;
      case REPORT_GAP_KIND_WINDOW_LOST -> writes + " can have been lost with its disks";
      case REPORT_GAP_KIND_SITE_BEHIND ->
          "this site cannot confirm that it has the active site's writes"
              + (gap.hasStartTime() ? " since " + formatTime(gap.getStartTime()) : "");
      case REPORT_GAP_KIND_DROPPED_INPUTS_DELETED ->
          "dropped inputs were deleted with their runs, the last at %s; `anabranch rollback list` has their IDs"
              .formatted(formatTime(gap.getEndTime()));
      case REPORT_GAP_KIND_NAMESPACE_NOT_STORED -> "only other sites have this report";
      case REPORT_GAP_KIND_UNSPECIFIED, UNRECOGNIZED ->
          "the server reports the unknown gap kind " + gap.getKindValue();
    };
  }
}
