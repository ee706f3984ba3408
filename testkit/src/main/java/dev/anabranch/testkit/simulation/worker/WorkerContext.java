package dev.anabranch.testkit.simulation.worker;

import dev.anabranch.testkit.simulation.client.RequestFactory;
import dev.anabranch.testkit.simulation.environment.Scheduler;

/** What all workers of one namespace share. */
public record WorkerContext(
    Scheduler scheduler, ScriptRegistry scripts, RequestFactory requests, WorkerListener listener) {
  String getNamespace() {
    return requests.getNamespace();
  }
}
