package dev.anabranch.simulator.worker;

import com.google.protobuf.Message;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.SiteBalancer;
import dev.anabranch.simulator.environment.Scheduler;
import io.grpc.MethodDescriptor;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One worker process. It polls the normal, sticky and activity queues of one site at a time. */
public final class SimulatedWorker {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(70);
  private static final Duration POLL_BACKOFF = Duration.ofMillis(500);

  private final WorkerContext context;
  private final WorkerOptions options;
  private final String identity;
  private final ActivityExecutor activityExecutor;
  private final WorkflowExecutor workflowExecutor;
  private final ApiChannel channel;
  private final List<OpenPoll> openPolls = new ArrayList<>();
  private Duration activityPollDelay = Duration.ZERO;

  private record OpenPoll(Message request, long startNanos) {
    boolean isForNormalQueue(TaskQueueType type) {
      return request instanceof PollWorkflowTaskQueueRequest poll
          ? type == TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW
              && poll.getTaskQueue().equals(RequestFactory.TASK_QUEUE)
          : type == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
    }
  }

  private SimulatedWorker(
      WorkerContext context, WorkerOptions options, String identity, SiteBalancer site) {
    this.context = context;
    this.options = options;
    this.identity = identity;
    this.channel = site.openChannel(options.sdk().getHeaders());
    this.activityExecutor = new ActivityExecutor(context, identity, channel);
    this.workflowExecutor =
        new WorkflowExecutor(context, options, identity, channel, activityExecutor);
  }

  public static SimulatedWorker start(
      WorkerContext context, WorkerOptions options, String identity, SiteBalancer site) {
    SimulatedWorker worker = new SimulatedWorker(context, options, identity, site);
    worker.startPollers();
    return worker;
  }

  public String getSite() {
    return channel.getSite();
  }

  /** Makes workflow code throw in this fraction of its tasks, which causes transient tasks. */
  public void setTaskFailureProbability(double probability) {
    workflowExecutor.setTaskFailureProbability(probability);
  }

  /** Delays this fraction of the query tasks, as a stalled thread or connection does. */
  public void setQueryDelayProbability(double probability) {
    workflowExecutor.setQueryDelayProbability(probability);
  }

  /**
   * Sends the first attempt of each history request to a site from {@code siteSelector}, as a load
   * balancer does that moves the worker to another site and back during a task.
   */
  public void setHistorySites(Supplier<SiteBalancer> siteSelector) {
    workflowExecutor.setHistoryChannels(
        () -> siteSelector.get().openChannel(options.sdk().getHeaders()));
  }

  /** Evicts a run after this fraction of its tasks, as the runs of other workflows would. */
  public void setEvictionProbability(double probability) {
    workflowExecutor.setEvictionProbability(probability);
  }

  /** Waits for {@code delay} after each activity task before the next poll, so that tasks wait. */
  public void setActivityPollDelay(Duration delay) {
    activityPollDelay = delay;
  }

  /** Returns whether a poll of the normal queue has been open since {@code timeNanos}. */
  public boolean hasPollSince(TaskQueueType type, long timeNanos) {
    return openPolls.stream()
        .anyMatch(poll -> poll.isForNormalQueue(type) && poll.startNanos() <= timeNanos);
  }

  /** Ends the process. Its polls are cancelled and its running tasks never report. */
  public void kill() {
    channel.close();
  }

  /** Reconnects to another site, with the same cache, sticky queue and running tasks. */
  public void moveToSite(SiteBalancer site) {
    channel.moveToSite(site);
  }

  private void startPollers() {
    var activityPoll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(context.getNamespace())
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .setDeploymentOptions(options.getDeploymentOptions())
            .setIdentity(identity)
            .build();
    for (int index = 0; index < options.pollerCount(); index++) {
      pollRepeatedly(
          WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
          activityPoll,
          task -> {
            if (!task.getTaskToken().isEmpty()) {
              activityExecutor.executeTask(task);
            }
          });
      pollWorkflowTasks(RequestFactory.TASK_QUEUE);
      if (options.cacheSize() > 0) {
        pollWorkflowTasks(workflowExecutor.getStickyQueue());
      }
    }
  }

  private void pollWorkflowTasks(TaskQueue queue) {
    pollRepeatedly(
        WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(context.getNamespace())
            .setTaskQueue(queue)
            .setDeploymentOptions(options.getDeploymentOptions())
            .setIdentity(identity)
            .setWorkerInstanceKey(identity)
            .build(),
        task -> {
          if (!task.getTaskToken().isEmpty()) {
            workflowExecutor.executeTask(task);
          }
        });
  }

  private <Q extends Message, R extends Message> void pollRepeatedly(
      MethodDescriptor<Q, R> method, Q request, Consumer<R> taskHandler) {
    Runnable pollAgain = () -> pollRepeatedly(method, request, taskHandler);
    Scheduler scheduler = context.scheduler();
    OpenPoll poll = new OpenPoll(request, scheduler.getNowNanos());
    openPolls.add(poll);
    scheduler.handleOutcome(
        channel.call(method, request, POLL_TIMEOUT),
        task -> {
          openPolls.remove(poll);
          taskHandler.accept(task);
          if (request instanceof PollActivityTaskQueueRequest && activityPollDelay.isPositive()) {
            scheduler.schedule(activityPollDelay, pollAgain);
          } else {
            pollAgain.run();
          }
        },
        _ -> {
          openPolls.remove(poll);
          scheduler.schedule(POLL_BACKOFF, pollAgain);
        });
  }
}
