package dev.anabranch.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.anabranch.cli.admin.AdminOptions.CALL_TIMEOUT;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.admin.RollbackCursors;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rollback} commands. */
@Command(
    name = "rollback",
    description = "Show what failovers rolled back or repeated, and deliver late signals.",
    subcommands = {
      RollbackCommand.ListCommand.class,
      RepeatedStepsCommand.class,
      RollbackCommand.LateSignalsCommand.class,
      RollbackCommand.DroppedInputsCommand.class,
      RollbackCommand.DeliverSignalCommand.class,
    })
public final class RollbackCommand {
  private RollbackCommand() {}

  private static ListLateSignalsResponse.Builder readUndeliveredInputs(
      AdminServiceBlockingStub stub, ReportNamespaces namespaces) {
    ListLateSignalsResponse.Builder inputs = ListLateSignalsResponse.newBuilder();
    namespaces.mergeReports(stub, inputs, name -> readUndeliveredInputs(stub, name));
    return inputs;
  }

  private static ListLateSignalsResponse readUndeliveredInputs(
      AdminServiceBlockingStub stub, String namespace) {
    ListLateSignalsRequest.Builder request =
        ListLateSignalsRequest.newBuilder().setNamespace(namespace);
    ListLateSignalsResponse.Builder allPages = ListLateSignalsResponse.newBuilder();
    do {
      ListLateSignalsResponse page =
          stub.withDeadlineAfter(CALL_TIMEOUT).listLateSignals(request.build());
      allPages.mergeFrom(page);
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return allPages.clearNextPageToken().build();
  }

  private static List<ReportGap> listGapsOfWrites(ListLateSignalsResponse.Builder inputs) {
    return inputs.getGapsList().stream().filter(gap -> !isDeletion(gap)).toList();
  }

  private static boolean isDeletion(ReportGap gap) {
    return gap.getKind() == ReportGapKind.REPORT_GAP_KIND_DROPPED_INPUTS_DELETED;
  }

  @Command(
      name = "list",
      description = "List a site's rollbacks, with the steps and inputs that each one affected.",
      footer = {
        "",
        "Examples:",
        "  anabranch rollback list --since 2h",
        "  anabranch rollback list --workflow-id shipment-17",
        "  anabranch rollback list --follow --json"
      })
  static final class ListCommand implements Runnable {
    private static final Duration FOLLOW_INTERVAL = Duration.ofSeconds(1);

    /** The first page is small, because the operator waits for it. */
    private static final int FIRST_PAGE_SIZE = 100;

    private static final int PAGE_SIZE = 5_000;

    private final long startMillis = System.currentTimeMillis();
    private long printedRecordCount;

    @Option(names = "--workflow-id", paramLabel = "ID", description = "Only this workflow.")
    private String workflowId = "";

    @Option(
        names = "--since",
        paramLabel = "DURATION",
        description = "Only rollbacks that the site recorded within this time.")
    private @Nullable Duration maxAge;

    @Option(
        names = "--follow",
        description = "Keep printing new rollbacks. With --json, one page per line.")
    private boolean follow;

    @Option(
        names = "--cursor",
        paramLabel = "CURSOR",
        description = "Continue after the cursor in an earlier --json result.")
    private String cursor = "";

    @Mixin private ReportNamespaces namespaces;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      admin.printResult(
          admin.openStub(this::readRollbacks),
          (report, output) -> RollbackPrinter.printListEnd(report, printedRecordCount, output));
    }

    /** With {@code --follow} it prints the new records after each read, and never returns. */
    private ListRollbacksResponse readRollbacks(AdminServiceBlockingStub stub) {
      ListRollbacksResponse report =
          readAfter(stub, ByteString.copyFrom(Base64.getDecoder().decode(cursor)));
      int printedGapCount = 0;
      while (follow) {
        if (report.getRollbacksCount() > 0 || report.getGapsCount() != printedGapCount) {
          printedGapCount = report.getGapsCount();
          admin.printResult(report, RollbackPrinter::printUpdate);
        } else if (!report.getHasMore()) {
          Uninterruptibles.sleepUninterruptibly(FOLLOW_INTERVAL);
        }
        report = readAfter(stub, report.getCursor());
      }
      return report;
    }

    private ListRollbacksResponse readAfter(AdminServiceBlockingStub stub, ByteString start) {
      ListRollbacksResponse.Builder report = ListRollbacksResponse.newBuilder();
      if (namespaces.isSingleNamespace()) {
        namespaces.mergeReports(stub, report, name -> readPages(stub, name, start));
        return report.build();
      }
      RollbackCursors.Builder cursors = parseCursors(start).toBuilder();
      namespaces.mergeReports(
          stub,
          report,
          name -> {
            ListRollbacksResponse pages =
                readPages(
                    stub, name, cursors.getCursorsByNamespaceOrDefault(name, ByteString.EMPTY));
            cursors.putCursorsByNamespace(name, pages.getCursor());
            return pages;
          });
      return report.setCursor(cursors.build().toByteString()).build();
    }

    private static RollbackCursors parseCursors(ByteString bytes) {
      String message = "--cursor is not from a list of all namespaces. Name its namespace with -n.";
      try {
        RollbackCursors cursors = RollbackCursors.parseFrom(bytes);
        checkArgument(bytes.isEmpty() || cursors.getCursorsByNamespaceCount() > 0, message);
        return cursors;
      } catch (InvalidProtocolBufferException exception) {
        throw new IllegalArgumentException(message, exception);
      }
    }

    /**
     * With {@code --follow} it returns the next page, and with {@code --json} all pages as one.
     * Otherwise it prints the records of each page, and returns none.
     */
    private ListRollbacksResponse readPages(
        AdminServiceBlockingStub stub, String namespace, ByteString start) {
      ListRollbacksRequest.Builder request =
          ListRollbacksRequest.newBuilder()
              .setNamespace(namespace)
              .setWorkflowId(workflowId)
              .setSinceTime(Timestamps.fromMillis(getSinceMillis()))
              .setPageSize(follow ? 0 : FIRST_PAGE_SIZE)
              .setCursor(start);
      List<RollbackRecord> records = new ArrayList<>();
      ListRollbacksResponse page;
      do {
        page = stub.withDeadlineAfter(CALL_TIMEOUT).listRollbacks(request.build());
        page.getRollbacksList().stream().filter(this::isWithinMaxAge).forEach(records::add);
        if (!follow && !admin.isJson()) {
          printRecords(namespace, records);
          records.clear();
        }
        request.setCursor(page.getCursor()).setPageSize(PAGE_SIZE);
      } while (page.getHasMore() && !follow);
      return page.toBuilder().clearRollbacks().addAllRollbacks(records).build();
    }

    private void printRecords(String namespace, List<RollbackRecord> records) {
      ListRollbacksResponse.Builder page = ListRollbacksResponse.newBuilder();
      records.forEach(record -> page.addRollbacks(record.toBuilder().setNamespace(namespace)));
      admin.printResult(page.build(), RollbackPrinter::printRecords);
      printedRecordCount += records.size();
    }

    /** Nodes of release 0.4.0 ignore {@code since_time}. */
    private boolean isWithinMaxAge(RollbackRecord rollback) {
      return Timestamps.toMillis(rollback.getRecordTime()) >= getSinceMillis();
    }

    private long getSinceMillis() {
      return maxAge == null ? 0 : Math.max(0, startMillis - maxAge.toMillis());
    }
  }

  @Command(
      name = "late-signals",
      description = "List the re-injected signals that found their workflow closed.")
  static final class LateSignalsCommand implements Runnable {
    @Mixin private ReportNamespaces namespaces;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      ListLateSignalsResponse.Builder inputs =
          admin.openStub(stub -> readUndeliveredInputs(stub, namespaces));
      List<ReportGap> gaps = listGapsOfWrites(inputs);
      admin.printResult(
          inputs.clearDroppedInputs().clearGaps().addAllGaps(gaps).build(),
          RollbackPrinter::printLateSignals);
    }
  }

  @Command(
      name = "dropped-inputs",
      description =
          "List the control operations that rolled back although they can have been acknowledged. --json has their payloads.")
  static final class DroppedInputsCommand implements Runnable {
    @Mixin private ReportNamespaces namespaces;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      ListLateSignalsResponse.Builder inputs =
          admin.openStub(stub -> readUndeliveredInputs(stub, namespaces));
      List<ReportGap> gaps = new ArrayList<>(listGapsOfWrites(inputs));
      inputs.getGapsList().stream()
          .filter(RollbackCommand::isDeletion)
          .max(Comparator.comparing(ReportGap::getEndTime, Timestamps.comparator()))
          .ifPresent(gaps::add);
      admin.printResult(
          inputs.clearSignals().clearGaps().addAllGaps(gaps).build(),
          RollbackPrinter::printDroppedInputs);
    }
  }

  @Command(
      name = "deliver-signal",
      description = {
        "Reset a closed workflow and deliver a late signal to it.",
        "The commands of the run's last workflow task run again. Call the active site."
      })
  static final class DeliverSignalCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "WORKFLOW_ID", description = "The workflow.")
    private String workflowId;

    @Parameters(index = "1", paramLabel = "INPUT_ID", description = "From late-signals.")
    private String inputId;

    @Option(
        names = "--override-stop",
        description =
            "Open a run although the workflow was terminated, cancelled or deleted after the signal.")
    private boolean overridesStop;

    @Mixin private NamespaceOption namespace;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      DeliverLateSignalRequest request =
          DeliverLateSignalRequest.newBuilder()
              .setNamespace(namespace.getName())
              .setWorkflowId(workflowId)
              .setInputId(inputId)
              .setOverrideStop(overridesStop)
              .build();
      admin.callAndPrint(
          stub -> stub.deliverLateSignal(request),
          (response, output) -> output.println("Delivered to run " + response.getRunId() + "."));
    }
  }
}
