package dev.anabranch.simulator;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.WorkerOptions;
import io.temporal.api.enums.v1.TaskQueueType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The workers of a random simulation: one or two of random SDKs per site and namespace. */
final class WorkerPool {
  private final Scenario scenario;
  private final SplittableRandom random;
  private final List<Member> members = new ArrayList<>();
  private final Set<Member> stoppedMembers = new LinkedHashSet<>();
  private final List<String> namespaces;
  private final Coverage coverage;

  private record Member(SimulatedWorker worker, String namespace) {}

  WorkerPool(Scenario scenario, List<String> namespaces, Coverage coverage) {
    this.coverage = coverage;
    this.scenario = scenario;
    this.namespaces = namespaces;
    this.random = scenario.getScheduler().splitRandom();
    startMissingWorkers();
    if (random.nextBoolean()) {
      scenario.getSites().forEach(site -> startWorker(site, namespaces.getFirst()));
    }
  }

  void replaceWorker() {
    replaceMember(members.get(random.nextInt(members.size())));
  }

  /** Kills every worker. */
  void stopWorkers() {
    members.forEach(member -> member.worker().kill());
    stoppedMembers.addAll(members);
  }

  void restartStoppedWorkers() {
    List.copyOf(stoppedMembers).forEach(this::replaceMember);
  }

  /** Returns whether a worker at {@code site} has waited for a task since {@code timeNanos}. */
  boolean hasPollSince(SimulatedSite site, TaskQueueType type, long timeNanos) {
    return members.stream()
        .filter(member -> member.namespace().equals(Scenario.NAMESPACE))
        .filter(member -> !stoppedMembers.contains(member))
        .map(Member::worker)
        .anyMatch(
            worker ->
                worker.getSite().equals(site.getName()) && worker.hasPollSince(type, timeNanos));
  }

  void moveWorker(SimulatedSite site) {
    WeightedChoice.drawUniformly(random, members).worker().moveToSite(site.getBalancer());
    startMissingWorkers();
  }

  void swapWorkers(SimulatedSite firstSite, SimulatedSite secondSite) {
    for (Member member : members) {
      if (member.worker().getSite().equals(firstSite.getName())) {
        member.worker().moveToSite(secondSite.getBalancer());
      } else if (member.worker().getSite().equals(secondSite.getName())) {
        member.worker().moveToSite(firstSite.getBalancer());
      }
    }
  }

  void endTaskFailures() {
    restartStoppedWorkers();
    for (Member member : members) {
      member.worker().setTaskFailureProbability(0);
      member.worker().setActivityPollDelay(Duration.ZERO);
    }
  }

  private void replaceMember(Member member) {
    members.remove(member);
    stoppedMembers.remove(member);
    member.worker().kill();
    startWorker(scenario.getSite(member.worker().getSite()), member.namespace());
  }

  private void startMissingWorkers() {
    for (SimulatedSite site : scenario.getSites()) {
      for (String namespace : namespaces) {
        if (members.stream()
            .noneMatch(
                member ->
                    member.namespace().equals(namespace)
                        && member.worker().getSite().equals(site.getName()))) {
          startWorker(site, namespace);
        }
      }
    }
  }

  private void startWorker(SimulatedSite site, String namespace) {
    WorkerOptions options =
        new WorkerOptions(
            WeightedChoice.drawUniformly(random, List.of(WorkerOptions.Sdk.values())),
            random.nextInt(1, 3),
            WeightedChoice.drawUniformly(random, List.of(0, 2, 100, 100)),
            random.nextBoolean());
    SimulatedWorker worker = site.startWorker(scenario.getContext(namespace), options);
    worker.setTaskFailureProbability(random.nextInt(4) == 0 ? random.nextDouble(0.3) : 0);
    if (random.nextBoolean()) {
      worker.setQueryDelayProbability(random.nextDouble(0.5));
    }
    if (random.nextInt(3) == 0) {
      worker.setEvictionProbability(random.nextDouble(0.7));
      worker.setHistorySites(
          () -> WeightedChoice.drawUniformly(random, scenario.getSites()).getBalancer());
    }
    if (random.nextInt(4) == 0) {
      coverage.addCount("workers.slow", 1);
      worker.setActivityPollDelay(Duration.ofMillis(random.nextInt(1500)));
    }
    members.add(new Member(worker, namespace));
  }
}
