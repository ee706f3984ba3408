package dev.anabranch.cli.tool;

import com.google.common.reflect.Reflection;
import dev.anabranch.examples.shipment.InMemoryPartners;
import dev.anabranch.examples.shipment.ShipmentActivities;
import dev.anabranch.examples.shipment.ShipmentMain;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.util.concurrent.CountDownLatch;

/** A shipment worker process that prints each step. Arguments: an address, a step that blocks. */
public final class LoggingWorkerMain {
  static final String PREFIX = "step ";

  private LoggingWorkerMain() {}

  public static void main(String[] arguments) {
    InMemoryPartners partners = new InMemoryPartners();
    ShipmentActivities activities =
        Reflection.newProxy(
            ShipmentActivities.class,
            (_, method, stepArguments) -> {
              if (method.getDeclaringClass() == ShipmentActivities.class) {
                System.out.println(PREFIX + method.getName());
              }
              if (method.getName().equals(arguments[1])) {
                new CountDownLatch(1).await();
              }
              return method.invoke(partners, stepArguments);
            });
    SiteClient client = new SiteClient(arguments[0], LocalCluster.NAMESPACE);
    ShipmentMain.startWorker(client.getWorkflowClient(), activities);
    ProcessHandle.current().parent().orElseThrow().onExit().join();
    System.exit(0);
  }
}
