package dev.anabranch.tools.client;

import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import java.util.function.Function;

/** Joins the pages of a report. */
public final class ReportPages {
  private ReportPages() {}

  /** Calls {@code pageReader} until the last page, and returns all pages as one. */
  public static ListRepeatedStepsResponse readRepeatedSteps(
      ListRepeatedStepsRequest firstRequest,
      Function<ListRepeatedStepsRequest, ListRepeatedStepsResponse> pageReader) {
    ListRepeatedStepsRequest.Builder request = firstRequest.toBuilder();
    ListRepeatedStepsResponse.Builder total = ListRepeatedStepsResponse.newBuilder();
    do {
      ListRepeatedStepsResponse page = pageReader.apply(request.build());
      total
          .addAllSteps(page.getStepsList())
          .addAllGaps(page.getGapsList())
          .setDeletedWorkflowCount(total.getDeletedWorkflowCount() + page.getDeletedWorkflowCount())
          .setLostChildCount(total.getLostChildCount() + page.getLostChildCount())
          .setLostLocalActivityCount(
              total.getLostLocalActivityCount() + page.getLostLocalActivityCount());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return total.build();
  }
}
