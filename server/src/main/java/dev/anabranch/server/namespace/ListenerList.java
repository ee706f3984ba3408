package dev.anabranch.server.namespace;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Listeners that are called in the order of their registration. Thread-safe. */
public final class ListenerList<T> {
  private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();

  public Subscription addListener(Consumer<T> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  public void notifyListeners(T value) {
    listeners.forEach(listener -> listener.accept(value));
  }
}
