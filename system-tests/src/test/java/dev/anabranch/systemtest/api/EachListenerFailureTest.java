package dev.anabranch.systemtest.api;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.StateListener;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Each of the server's own state listeners in turn throws for one workflow, after it has changed
 * its memory and staged its writes. The listeners after it then miss the change.
 */
class EachListenerFailureTest {
  private static final String FAULTY_ID = "faulty";
  private static final String DEFECT_MESSAGE = "injected defect";
  private static final ScenarioOptions OPTIONS = ScenarioOptions.DEFAULT.withPartitionCount(1);
  private static final List<String> OTHER_IDS =
      IntStream.range(0, 6).mapToObj(index -> "other-" + index).toList();

  @TestFactory
  Stream<DynamicTest> noNodeExitsAndOtherWorkflowsOfThePartitionComplete() {
    List<String> names = listListenerNames();
    assertThat(names)
        .contains("TaskBacklog", "AttemptSlots", "PartitionVisibility", "OutboxDispatcher");
    List<DynamicTest> tests = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      int listenerIndex = index;
      for (String site : List.of("east", "west")) {
        tests.add(
            dynamicTest(
                "listener %d of %s at %s".formatted(index, names.get(index), site),
                () -> checkFailure(listenerIndex, site)));
      }
    }
    return tests.stream();
  }

  /** East is active until the failure. The other workflows finish at the site of the failure. */
  private static void checkFailure(int listenerIndex, String siteName) {
    Scenario scenario = Scenario.start(OPTIONS);
    scenario
        .getScheduler()
        .getLog()
        .failOnErrors(error -> String.valueOf(error.getMessage()).contains(DEFECT_MESSAGE));
    SimulatedSite site = scenario.getSite(siteName);
    AtomicInteger failureCount = new AtomicInteger();
    restartSite(scenario, site, partition -> injectDefect(partition, listenerIndex, failureCount));
    ScenarioClient east = scenario.getSite("east").getClient();
    scenario.getSites().forEach(SimulatedSite::startWorker);

    east.startWorkflow(FAULTY_ID, new Step.Sleep(Duration.ofMillis(500)), Step.runActivity());
    OTHER_IDS.forEach(workflowId -> startOtherWorkflow(east, workflowId));
    scenario.waitUntil("the listener's failure", () -> failureCount.get() > 0);
    scenario.runFor(Duration.ofSeconds(5));
    if (!siteName.equals("east")) {
      site.getClient().failOverGracefully();
    }

    OTHER_IDS.forEach(workflowId -> site.getClient().signalWorkflow(workflowId, "release"));
    OTHER_IDS.forEach(site.getClient()::awaitResult);
    assertThat(
            site.getClient().describeNamespace().getReconciliation().getQuarantinedWorkflowsList())
        .singleElement()
        .matches(workflow -> workflow.getWorkflowId().equals(FAULTY_ID));
    assertThat(scenario.getNodes()).allMatch(node -> node.getMachine().isRunning());
    scenario.getNodes().forEach(scenario::checkIndexes);
    scenario.runFor(Duration.ZERO);
  }

  private static void startOtherWorkflow(ScenarioClient client, String workflowId) {
    client.startWorkflow(
        workflowId,
        new Step.RunOverlappingActivities(Duration.ofMillis(400), "carrier"),
        new Step.Sleep(Duration.ofMillis(200)),
        new Step.AwaitSignal("release"),
        new Step.RunChild(List.of(Step.runActivity())));
  }

  /** The listener throws once the workflow has an activity, which a task of a worker schedules. */
  private static void injectDefect(Partition partition, int index, AtomicInteger failureCount) {
    List<StateListener> listeners = getGuardedListeners(partition);
    StateListener listener = unwrapListener(listeners.get(index));
    partition.addStateListener(
        (change, writer) -> {
          listener.handleStateChange(change, writer);
          boolean isFaulty =
              change.key().workflowId().equals(FAULTY_ID)
                  && change.after().getRun().getActivitiesCount() > 0;
          failureCount.addAndGet(isFaulty ? 1 : 0);
          checkState(!isFaulty, DEFECT_MESSAGE);
        });
    listeners.set(index, listeners.removeLast());
  }

  /** A lambda has the name of the class that creates it. */
  private static List<String> listListenerNames() {
    Scenario scenario = Scenario.start(OPTIONS.withSites(List.of("east")).withNodesPerSite(1));
    List<StateListener> listeners = new ArrayList<>();
    restartSite(
        scenario,
        scenario.getSite("east"),
        partition -> {
          listeners.clear();
          listeners.addAll(getGuardedListeners(partition));
        });
    return listeners.stream()
        .map(listener -> unwrapListener(listener).getClass().getNestHost().getSimpleName())
        .toList();
  }

  /** Calls {@code handler} for each later session, once all of its services have started. */
  private static void restartSite(
      Scenario scenario, SimulatedSite site, Consumer<Partition> handler) {
    site.killNodes();
    for (SimulatedNode node : site.getNodes()) {
      node.start();
      scenario.waitUntil("the node's start", () -> node.findNode() != null);
      readField(node.findNode(), PartitionHost.class)
          .attachService(
              partition -> {
                partition.getSession().getLoop().execute(() -> handler.accept(partition));
                return (GroupLeader) () -> {};
              });
    }
    scenario.waitUntil(
        "readiness of the site", () -> site.getNodes().stream().allMatch(SimulatedNode::isReady));
    scenario.getSite("east").getClient().awaitActive();
  }

  @SuppressWarnings("unchecked") // The writer's only list has its listeners.
  private static List<StateListener> getGuardedListeners(Partition partition) {
    return readField(((WorkflowStore) partition).getWriter(), List.class);
  }

  /** Fails for a listener that was added without a guard. */
  private static StateListener unwrapListener(StateListener guard) {
    return readField(guard, StateListener.class);
  }

  private static <T> T readField(Object object, Class<T> type) {
    Field field =
        Arrays.stream(object.getClass().getDeclaredFields())
            .filter(each -> each.getType().equals(type))
            .collect(onlyElement());
    field.setAccessible(true);
    try {
      return type.cast(field.get(object));
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read " + field, exception);
    }
  }
}
