package dev.anabranch.testkit.bench;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;

/** Each operation starts a workflow, waits for its result and checks it. */
record StartWorkload(
    ScriptClient client, IntFunction<Plan> planForIndex, double meanStepCount, boolean readsHistory)
    implements Workload {

  static StartWorkload createWarm(ScriptClient client, int maxStepCount) {
    int minStepCount = Math.max(1, maxStepCount / 8);
    return new StartWorkload(
        client,
        index -> {
          int stepCount = ThreadLocalRandom.current().nextInt(minStepCount, maxStepCount + 1);
          return new Plan(index, stepCount, 0, 0, false);
        },
        (minStepCount + maxStepCount) / 2.0,
        false);
  }

  static StartWorkload createFanout(ScriptClient client, int stepCount) {
    return new StartWorkload(
        client, index -> new Plan(index, 0, stepCount, 0, false), stepCount, false);
  }

  static StartWorkload createLongHistory(ScriptClient client, int stepCount) {
    return new StartWorkload(
        client, index -> new Plan(index, stepCount, 0, 0, false), stepCount, true);
  }

  @Override
  public double getStepsPerOperation() {
    return meanStepCount;
  }

  @Override
  public void runOperation(long intendedMicros) {
    ScriptClient.Started workflow = client.startWorkflow(planForIndex, intendedMicros);
    client.checkResult(workflow, 0);
    if (readsHistory) {
      client.checkHistory(workflow);
    }
  }
}
