package dev.anabranch.server.api.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.admin.PartitionPageToken;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.RepeatedStepPageToken;
import dev.anabranch.protocol.reconciliation.RepeatedStepPageToken.Stage;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.PageTokens;
import dev.anabranch.server.multisite.reconciliation.ReconciliationControl;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Fills one page of repeated steps from consecutive partitions of the local site. It reads as many
 * of them concurrently as are expected to fit on the page.
 */
final class RepeatedStepLister {
  private static final int MIN_FULL_PAGE_BYTES = 512 << 10;
  private static final int MAX_PREFETCH_COUNT = 32;
  private static final int REPLY_TIME_PER_READ_TIME = 4;

  private final Topology topology;
  private final ReconciliationControl control;
  private final String namespaceId;
  private final ListRepeatedStepsRequest request;
  private final CallContext context;
  private final PartitionPageTokens tokens;
  private final Duration minReplyTime;
  private final ListRepeatedStepsResponse.Builder response = ListRepeatedStepsResponse.newBuilder();
  private final Map<Integer, CompletableFuture<ListRepeatedStepsResponse>> firstPagesByPartition =
      new HashMap<>();
  private int byteCount;
  private int startedPartitionCount;

  RepeatedStepLister(
      Topology topology,
      ReconciliationControl control,
      String namespaceId,
      ListRepeatedStepsRequest request,
      CallContext context) {
    if (!Timestamps.isValid(request.getSinceTime())) {
      throw Errors.createInvalidArgument("since_time is not a valid timestamp.");
    }
    this.topology = topology;
    this.control = control;
    this.namespaceId = namespaceId;
    this.request = request;
    this.context = context;
    this.tokens = new PartitionPageTokens(topology);
    Duration replyTime = context.getReplyTime();
    this.minReplyTime = replyTime.minus(replyTime.dividedBy(REPLY_TIME_PER_READ_TIME));
  }

  CompletableFuture<ListRepeatedStepsResponse> readPage(List<ReportGap> gaps) {
    gaps.stream().filter(this::isRelevant).forEach(response::addGaps);
    PartitionPageToken.Builder token = tokens.parseToken(request.getPageToken()).toBuilder();
    if (!request.getWorkflowId().isEmpty()) {
      WorkflowKey key = new WorkflowKey(namespaceId, request.getWorkflowId());
      token.setPartitionIndex(key.getPartitionIndex(topology.getPartitionCount()));
    }
    return readPartition(token.build());
  }

  private boolean isRelevant(ReportGap gap) {
    return gap.getKind() != ReportGapKind.REPORT_GAP_KIND_WINDOW_LOST
        || !gap.hasEndTime()
        || Timestamps.compare(gap.getEndTime(), request.getSinceTime()) >= 0;
  }

  private CompletableFuture<ListRepeatedStepsResponse> readPartition(PartitionPageToken token) {
    RepeatedStepPageToken position =
        PageTokens.parseToken(RepeatedStepPageToken.parser(), token.getPageToken());
    String site = topology.getLocalNode().site();
    if (position.getStage() == Stage.STAGE_DESCENDANT_STEPS) {
      StepReader reader = new StepReader(control, site, namespaceId, context);
      CompletableFuture<ListRepeatedStepsResponse> report =
          request.getWorkflowId().isEmpty()
              ? new DescendantStepReport(reader, position.getWorkflowId()).readReport()
              : new AncestorStepReport(reader, request.getWorkflowId()).readReport();
      return report.thenCompose(steps -> addPage(token, selectPage(steps, position)));
    }
    int partitionIndex = token.getPartitionIndex();
    CompletableFuture<ListRepeatedStepsResponse> page =
        firstPagesByPartition.remove(partitionIndex);
    if (page == null) {
      page = callPartition(partitionIndex, position);
    }
    if (token.getPageToken().isEmpty()) {
      prefetchFirstPages(partitionIndex);
      startedPartitionCount++;
    }
    return page.thenCompose(steps -> addPage(token, steps));
  }

  /**
   * The count at most doubles with each partition, so the reads that are not used stay in
   * proportion.
   */
  private void prefetchFirstPages(int currentIndex) {
    long fittingCount =
        (long) (MIN_FULL_PAGE_BYTES - byteCount) * startedPartitionCount / Math.max(1, byteCount);
    long count = Math.min(Math.min(fittingCount, startedPartitionCount), MAX_PREFETCH_COUNT);
    long endIndex = Math.min(currentIndex + 1 + count, topology.getPartitionCount());
    for (int index = currentIndex + 1; index < endIndex; index++) {
      firstPagesByPartition.computeIfAbsent(
          index, key -> callPartition(key, RepeatedStepPageToken.getDefaultInstance()));
    }
  }

  private CompletableFuture<ListRepeatedStepsResponse> callPartition(
      int partitionIndex, RepeatedStepPageToken position) {
    var partitionRequest =
        dev.anabranch.protocol.reconciliation.ListRepeatedStepsRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setWorkflowId(request.getWorkflowId())
            .setSinceMillis(Timestamps.toMillis(request.getSinceTime()))
            .setPageToken(position)
            .build();
    return control.listRepeatedSteps(
        topology.getLocalNode().site(), partitionIndex, partitionRequest, context.getReplyTime());
  }

  /**
   * Each page of {@code report} counts the unread workflows, because each is read under a timeout.
   */
  private ListRepeatedStepsResponse selectPage(
      ListRepeatedStepsResponse report, RepeatedStepPageToken position) {
    ListRepeatedStepsResponse.Builder page = report.toBuilder().clearSteps();
    int pageBytes = 0;
    for (int index = Math.max(0, position.getStepIndex());
        index < report.getStepsCount();
        index++) {
      if (pageBytes >= MIN_FULL_PAGE_BYTES) {
        RepeatedStepPageToken next = position.toBuilder().setStepIndex(index).build();
        return page.clearLostLocalActivityCount().setNextPageToken(next.toByteString()).build();
      }
      page.addSteps(report.getSteps(index));
      pageBytes += report.getSteps(index).getSerializedSize();
    }
    if (request.getWorkflowId().isEmpty()) {
      page.setNextPageToken(position.toBuilder().setStage(Stage.STAGE_DONE).build().toByteString());
    }
    return page.build();
  }

  private CompletableFuture<ListRepeatedStepsResponse> addPage(
      PartitionPageToken token, ListRepeatedStepsResponse page) {
    page.getStepsList().forEach(step -> response.addSteps(addSiteNames(step)));
    response
        .setDeletedWorkflowCount(
            response.getDeletedWorkflowCount() + page.getDeletedWorkflowCount())
        .setUnreadWorkflowCount(response.getUnreadWorkflowCount() + page.getUnreadWorkflowCount())
        .setLostLocalActivityCount(
            response.getLostLocalActivityCount() + page.getLostLocalActivityCount());
    byteCount += page.getSerializedSize();
    boolean isWorkflowDone =
        !request.getWorkflowId().isEmpty() && page.getNextPageToken().isEmpty();
    ByteString nextToken =
        isWorkflowDone ? ByteString.EMPTY : tokens.advanceToken(token, page.getNextPageToken());
    if (nextToken.isEmpty()
        || byteCount >= MIN_FULL_PAGE_BYTES
        || context.getReplyTime().compareTo(minReplyTime) < 0) {
      return CompletableFuture.completedFuture(response.setNextPageToken(nextToken).build());
    }
    return readPartition(tokens.parseToken(nextToken));
  }

  private RepeatedStep addSiteNames(RepeatedStep step) {
    RepeatedStep.Builder named = step.toBuilder();
    for (StepExecution.Builder execution : named.getExecutionsBuilderList()) {
      int siteIndex = FailoverVersions.getSiteIndex(execution.getStartId().getFailoverVersion());
      execution.setSite(topology.getSites().get(siteIndex));
    }
    return named.build();
  }
}
