package dev.anabranch.server.api.admin;

import dev.anabranch.protocol.reconciliation.ReadStepsRequest;
import dev.anabranch.protocol.reconciliation.WorkflowSteps;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.multisite.reconciliation.ReconciliationControl;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the steps of related workflows from their partitions, within limits of time and memory. */
final class StepReader {
  private static final int MAX_READ_COUNT = 20_000;
  private static final long MAX_BYTES = 8 << 20;

  private final ReconciliationControl control;
  private final String site;
  private final String namespaceId;
  private final CallContext context;
  private final Duration minReplyTime;
  private final AtomicLong byteCount = new AtomicLong();
  private int readCount;

  StepReader(ReconciliationControl control, String site, String namespaceId, CallContext context) {
    this.control = control;
    this.site = site;
    this.namespaceId = namespaceId;
    this.context = context;
    this.minReplyTime = context.getReplyTime().dividedBy(3);
  }

  boolean isExhausted() {
    return readCount >= MAX_READ_COUNT
        || byteCount.get() >= MAX_BYTES
        || context.getReplyTime().compareTo(minReplyTime) < 0;
  }

  CompletableFuture<WorkflowSteps> readSteps(ReadStepsRequest.Builder request) {
    readCount++;
    return control
        .readSteps(site, request.setNamespaceId(namespaceId).build(), context.getReplyTime())
        .thenApply(
            steps -> {
              byteCount.addAndGet(steps.getSerializedSize());
              return steps;
            });
  }
}
