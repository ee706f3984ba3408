package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.TextFormats.formatEnum;
import static dev.anabranch.cli.admin.TextFormats.formatTime;
import static dev.anabranch.cli.admin.TextFormats.formatTransitionId;
import static java.util.stream.Collectors.joining;

import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.BranchEvent;
import dev.anabranch.protocol.reconciliation.BranchSection;
import dev.anabranch.protocol.reconciliation.DescribeBranchesResponse;
import dev.anabranch.protocol.reconciliation.ReadBranchResponse;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;

/** Draws a history tree, and prints the events of a branch. */
public final class BranchTreePrinter {
  private static final int RUN_ID_PREFIX_LENGTH = 8;
  private static final int MAX_PRINTED_RUN_COUNT = 3;

  private BranchTreePrinter() {}

  /** Prints one line per section. Under each fork, the winning branch comes last. */
  public static void printTree(DescribeBranchesResponse tree, PrintWriter output) {
    printChildren(tree, TransitionId.getDefaultInstance(), "", output);
    if (!tree.getQuarantineReason().isEmpty()) {
      output.println("Quarantined: " + tree.getQuarantineReason());
    }
  }

  static void printEvents(ReadBranchResponse branch, PrintWriter output) {
    TextTable table = new TextTable("TRANSITION", "RUN", "EVENT", "TIME", "TYPE");
    for (BranchEvent event : branch.getEventsList()) {
      table.addRow(
          formatTransitionId(event.getTransitionId()),
          shortenRunId(event.getRunId()),
          event.getEvent().getEventId(),
          formatTime(event.getEvent().getEventTime()),
          formatEnum(event.getEvent().getEventType()));
    }
    table.print(output);
  }

  private static void printChildren(
      DescribeBranchesResponse tree, TransitionId parentId, String indent, PrintWriter output) {
    List<BranchSection> children = listChildren(tree, parentId);
    for (int index = 0; index < children.size(); index++) {
      BranchSection section = children.get(index);
      boolean isLast = index == children.size() - 1;
      output.println(indent + (isLast ? "`-- " : "|-- ") + describeSection(tree, section));
      printChildren(tree, section.getLastId(), indent + (isLast ? "    " : "|   "), output);
    }
  }

  private static List<BranchSection> listChildren(
      DescribeBranchesResponse tree, TransitionId parentId) {
    return tree.getSectionsList().stream()
        .filter(section -> section.getParentId().equals(parentId))
        .sorted(Comparator.comparing(BranchSection::getWinning))
        .toList();
  }

  private static String describeSection(DescribeBranchesResponse tree, BranchSection section) {
    List<RunEventRange> runs = section.getRunsList();
    int omittedCount = Math.max(0, runs.size() - MAX_PRINTED_RUN_COUNT);
    String events =
        runs.stream()
            .skip(omittedCount)
            .map(BranchTreePrinter::describeRun)
            .collect(joining(", ", omittedCount > 0 ? "..., " : "", ""));
    String description =
        "version %d: %s"
            .formatted(
                section.getLastId().getFailoverVersion(), runs.isEmpty() ? "no events" : events);
    if (!listChildren(tree, section.getLastId()).isEmpty()) {
      return description;
    }
    return "%s  [%s, tip %s]"
        .formatted(
            description,
            section.getWinning() ? "winning" : "rolled back",
            formatTransitionId(section.getLastId()));
  }

  private static String describeRun(RunEventRange run) {
    return "events %d-%d of run %s"
        .formatted(run.getFirstEventId(), run.getLastEventId(), shortenRunId(run.getRunId()));
  }

  private static String shortenRunId(String runId) {
    return runId.substring(0, Math.min(runId.length(), RUN_ID_PREFIX_LENGTH));
  }
}
