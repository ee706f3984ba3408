package dev.anabranch.testkit.check.payment;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends payments with unique IDs to whichever site is active. Thread-safe. */
public final class PaymentClient {
  private static final int CLOSE_CONCURRENCY = 16;

  private final CheckRun run;
  private final List<ChargeMode> modes;
  private final AtomicInteger paymentCount = new AtomicInteger();
  private final Map<String, String> workflowIdsByPaymentId = new ConcurrentHashMap<>();

  public PaymentClient(CheckRun run) {
    this(run, List.of(ChargeMode.ACCOUNT));
  }

  /** The accounts use {@code modes} in rotation. */
  public PaymentClient(CheckRun run, List<ChargeMode> modes) {
    this.run = run;
    this.modes = List.copyOf(modes);
  }

  /** Signals the account's workflow, starting it if necessary, and returns once a site accepts. */
  public void sendPayment(int accountIndex) {
    String paymentId = "payment-" + paymentCount.incrementAndGet();
    var request =
        SignalWithStartWorkflowExecutionRequest.newBuilder()
            .setNamespace(run.getDeployment().namespace())
            .setWorkflowId("account-" + accountIndex)
            .setWorkflowType(
                WorkflowType.newBuilder().setName(AccountWorkflow.class.getSimpleName()))
            .setTaskQueue(TaskQueue.newBuilder().setName(AccountWorkflow.TASK_QUEUE))
            .setInput(SdkPayloads.encodeValue(modes.get(accountIndex % modes.size())))
            .setRequestId(paymentId)
            .setSignalName(AccountWorkflow.PAYMENT_SIGNAL)
            .setSignalInput(SdkPayloads.encodeValue(paymentId))
            .build();
    run.getClients()
        .callActiveSite(
            client -> client.getWorkflowService().signalWithStartWorkflowExecution(request));
    workflowIdsByPaymentId.put(paymentId, request.getWorkflowId());
  }

  /** Returns the IDs of the payments that a site has acknowledged so far, by workflow ID. */
  SetMultimap<String, String> listAcknowledgedPayments() {
    SetMultimap<String, String> paymentIds = HashMultimap.create();
    workflowIdsByPaymentId.forEach(
        (paymentId, workflowId) -> paymentIds.put(workflowId, paymentId));
    return paymentIds;
  }

  /** Waits until {@code site} has saved the result of every accepted payment. */
  public void waitUntilCharged(String site) throws IOException {
    Multiset<String> workflowIds = HashMultiset.create(workflowIdsByPaymentId.values());
    for (String workflowId : workflowIds.elementSet()) {
      Polling.waitUntil(
          "the charges of " + workflowId,
          run.getReports().timeout(),
          () -> countCharges(site, workflowId) >= workflowIds.count(workflowId));
    }
  }

  /** Completes all workflows, and reports each accepted payment without its own receipt. */
  public void closeAccounts() throws IOException {
    run.getReports().waitUntilReconciled();
    String activeSite = run.waitForActiveSite();
    Map<String, String> receipts = new ConcurrentHashMap<>();
    Parallel.runForEach(
        workflowIdsByPaymentId.values().stream().distinct().toList(),
        CLOSE_CONCURRENCY,
        workflowId -> receipts.putAll(closeAccount(activeSite, workflowId)));
    workflowIdsByPaymentId.keySet().stream()
        .filter(paymentId -> !receipts.getOrDefault(paymentId, "").startsWith(paymentId + " "))
        .forEach(
            paymentId -> run.addError(paymentId + " has the receipt " + receipts.get(paymentId)));
    run.addCount("payments", workflowIdsByPaymentId.size());
    run.getReports().waitUntilReconciled();
  }

  private long countCharges(String site, String workflowId) {
    return run.getClients().callSite(site, client -> client.readHistory(workflowId, "")).stream()
        .filter(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .count();
  }

  private Map<String, String> closeAccount(String site, String workflowId) throws IOException {
    AccountWorkflow workflow =
        run.getClients()
            .pickClient(site)
            .getWorkflowClient()
            .newWorkflowStub(AccountWorkflow.class, workflowId);
    workflow.closeAccount();
    try {
      return WorkflowStub.fromTyped(workflow)
          .getResult(
              run.getReports().timeout().toSeconds(),
              TimeUnit.SECONDS,
              AccountWorkflow.AccountStatement.class)
          .receiptsByPaymentId();
    } catch (TimeoutException timeout) {
      throw new IOException("timeout while waiting for the completion of " + workflowId, timeout);
    }
  }
}
