package dev.anabranch.simulator.worker;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.Scheduler;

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
