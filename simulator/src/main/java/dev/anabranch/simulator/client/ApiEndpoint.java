package dev.anabranch.simulator.client;

import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.ClientListener;
import dev.anabranch.simulator.environment.VirtualProcess;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The client port of one running process. */
public final class ApiEndpoint implements ClientListener {
  private final VirtualProcess process;
  private final ApiDispatcher api;
  private final Set<Runnable> disconnectListeners = new LinkedHashSet<>();

  private boolean isServing = true;
  private int connectionEpoch;

  public ApiEndpoint(VirtualProcess process, ApiDispatcher api) {
    this.process = process;
    this.api = api;
    process.addTerminationListener(() -> List.copyOf(disconnectListeners).forEach(Runnable::run));
  }

  @Override
  public void setServing(boolean isServing) {
    this.isServing = isServing;
  }

  @Override
  public void closeConnections() {
    connectionEpoch++;
  }

  boolean isServing() {
    return isServing;
  }

  /** Returns a number that changes whenever the open connections stop taking new calls. */
  int getConnectionEpoch() {
    return connectionEpoch;
  }

  VirtualProcess getProcess() {
    return process;
  }

  ApiDispatcher getApi() {
    return api;
  }

  void addDisconnectListener(Runnable listener) {
    disconnectListeners.add(listener);
  }

  void removeDisconnectListener(Runnable listener) {
    disconnectListeners.remove(listener);
  }
}
