package dev.anabranch.server.api.admin;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.DescribeRolledBackChildRequest;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RolledBackChild;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.multisite.reconciliation.ReconciliationControl;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Adds to rollback records the steps of their lost children, which other partitions store. */
record RolledBackChildReader(
    ReconciliationControl control, String site, String namespaceId, CallContext context) {
  private static final int MAX_CONCURRENT_CALLS = 32;

  CompletableFuture<ListRollbacksResponse> addChildSteps(ListRollbacksResponse page) {
    ListRollbacksResponse.Builder response = page.toBuilder();
    List<RolledBackInput.Builder> inputs =
        response.getRollbacksBuilderList().stream()
            .flatMap(rollback -> rollback.getInputsBuilderList().stream())
            .filter(
                input ->
                    input.hasChild() && input.getOutcome() != InputOutcome.INPUT_OUTCOME_ACCEPTED)
            .toList();
    CompletableFuture<Void> reads = CompletableFuture.completedFuture(null);
    for (List<RolledBackInput.Builder> batch : Lists.partition(inputs, MAX_CONCURRENT_CALLS)) {
      reads = reads.thenCompose(_ -> readBatch(batch));
    }
    return reads.thenApply(_ -> response.build());
  }

  private CompletableFuture<Void> readBatch(List<RolledBackInput.Builder> inputs) {
    return Futures.collectAll(inputs.stream().map(input -> readChild(input.getChild())).toList())
        .thenAccept(
            children -> {
              for (int index = 0; index < inputs.size(); index++) {
                inputs.get(index).setChild(children.get(index));
              }
            });
  }

  private CompletableFuture<RolledBackChild> readChild(RolledBackChild child) {
    var request =
        DescribeRolledBackChildRequest.newBuilder().setNamespaceId(namespaceId).setChild(child);
    return control.describeRolledBackChild(site, request.build(), context.getReplyTime());
  }
}
