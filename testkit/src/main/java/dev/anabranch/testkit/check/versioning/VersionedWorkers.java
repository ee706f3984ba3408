package dev.anabranch.testkit.check.versioning;

import dev.anabranch.testkit.client.SiteClient;
import io.temporal.activity.DynamicActivity;
import io.temporal.common.WorkerDeploymentVersion;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerDeploymentOptions;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.util.ArrayList;
import java.util.List;

/** SDK workers of one deployment. The activity of each returns its build ID. */
public final class VersionedWorkers implements AutoCloseable {
  public static final String DEPLOYMENT_NAME = "checked";

  private final List<WorkerFactory> factories = new ArrayList<>();

  public void startWorker(SiteClient client, String buildId) {
    var deployment =
        WorkerDeploymentOptions.newBuilder()
            .setUseVersioning(true)
            .setVersion(new WorkerDeploymentVersion(DEPLOYMENT_NAME, buildId));
    WorkerFactory factory = WorkerFactory.newInstance(client.getWorkflowClient());
    factories.add(factory);
    Worker worker =
        factory.newWorker(
            VersionedWorkflow.TASK_QUEUE,
            WorkerOptions.newBuilder().setDeploymentOptions(deployment.build()).build());
    worker.registerWorkflowImplementationTypes(VersionedWorkflow.class);
    worker.registerActivitiesImplementations((DynamicActivity) _ -> buildId);
    factory.start();
  }

  @Override
  public void close() {
    factories.forEach(WorkerFactory::shutdownNow);
  }
}
