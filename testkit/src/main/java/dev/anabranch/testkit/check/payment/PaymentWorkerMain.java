package dev.anabranch.testkit.check.payment;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.LocalCluster;
import io.temporal.activity.Activity;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import java.time.Duration;
import java.util.UUID;

/** A worker process that prints each charge before it returns. The argument is a site's address. */
public final class PaymentWorkerMain {
  static final String CHARGE_PREFIX = "charged ";
  static final String READY_LINE = "polling";
  private static final Duration CHARGE_DURATION = Duration.ofMillis(150);

  private PaymentWorkerMain() {}

  public static void main(String[] arguments) {
    SiteClient client = new SiteClient(arguments[0], LocalCluster.NAMESPACE, new AttemptLog());
    WorkerFactory workers = WorkerFactory.newInstance(client.getWorkflowClient());
    Worker worker = workers.newWorker(AccountWorkflow.TASK_QUEUE);
    worker.registerWorkflowImplementationTypes(
        AccountWorkflowRunner.class, ChargeWorkflowRunner.class);
    worker.registerActivitiesImplementations(new LoggingCardProcessor());
    workers.start();
    System.out.println(READY_LINE);
    ProcessHandle.current().parent().orElseThrow().onExit().join();
    System.exit(0);
  }

  private static final class LoggingCardProcessor implements AccountWorkflow.CardProcessor {
    @Override
    public String chargeCard(String paymentId) {
      System.out.println(CHARGE_PREFIX + paymentId);
      AttemptLog.printAttempt(paymentId, Activity.getExecutionContext().getInfo());
      Uninterruptibles.sleepUninterruptibly(CHARGE_DURATION);
      return paymentId + " " + UUID.randomUUID();
    }
  }
}
