package dev.anabranch.simulator.client;

import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.environment.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The address of one site: it selects a node for each connection and reports every call. */
public final class SiteBalancer {
  private final Scheduler scheduler;
  private final String site;
  private final Consumer<CallRecord> callListener;
  private final SplittableRandom random;
  private final List<ApiEndpoint> endpoints = new ArrayList<>();
  private double responseLossProbability;

  public SiteBalancer(Scheduler scheduler, String site, Consumer<CallRecord> callListener) {
    this.scheduler = scheduler;
    this.site = site;
    this.callListener = callListener;
    this.random = scheduler.splitRandom();
  }

  public String getSite() {
    return site;
  }

  /** Routes connections to {@code endpoint} until its process ends. */
  public void addEndpoint(ApiEndpoint endpoint) {
    endpoints.add(endpoint);
  }

  /** Makes a call fail with {@code UNAVAILABLE} after it was served, with this probability. */
  public void setResponseLossProbability(double probability) {
    responseLossProbability = probability;
  }

  /** Returns a balancer that connects only to {@code endpoint}. */
  public SiteBalancer restrictTo(ApiEndpoint endpoint) {
    SiteBalancer balancer = new SiteBalancer(scheduler, site, callListener);
    balancer.addEndpoint(endpoint);
    return balancer;
  }

  public ApiChannel openChannel(CallHeaders headers) {
    return new ApiChannel(scheduler, this, headers);
  }

  /** Selects {@code avoidedEndpoint} only if no other endpoint is serving. */
  @Nullable ApiEndpoint selectEndpoint(@Nullable ApiEndpoint avoidedEndpoint) {
    endpoints.removeIf(endpoint -> !endpoint.getProcess().isAlive());
    List<ApiEndpoint> serving =
        endpoints.stream().filter(each -> each.isServing() && each != avoidedEndpoint).toList();
    List<ApiEndpoint> candidates = serving.isEmpty() ? endpoints : serving;
    return candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
  }

  boolean shouldLoseResponse() {
    return responseLossProbability > 0 && random.nextDouble() < responseLossProbability;
  }

  void reportCall(CallRecord call) {
    callListener.accept(call);
  }
}
