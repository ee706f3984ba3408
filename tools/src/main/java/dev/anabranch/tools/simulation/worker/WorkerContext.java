package dev.anabranch.tools.simulation.worker;

import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.environment.Scheduler;

/** What all workers of one namespace share. */
public record WorkerContext(
    Scheduler scheduler,
    ScriptRegistry scripts,
    RequestFactory requests,
    WorkerListener listener,
    RivalTasks rivalTasks) {
  String getNamespace() {
    return requests.getNamespace();
  }
}
