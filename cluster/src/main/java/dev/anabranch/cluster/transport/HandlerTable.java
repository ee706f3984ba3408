package dev.anabranch.cluster.transport;

import static com.google.common.base.Preconditions.checkState;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Handlers by the wire ID of their method or message type. Thread-safe. */
final class HandlerTable<H> {
  private final Map<String, Integer> idsByName = new ConcurrentHashMap<>();
  private final Map<Integer, String> namesById = new ConcurrentHashMap<>();
  private final Map<Integer, H> handlersById = new ConcurrentHashMap<>();

  int getHandlerId(String name) {
    Integer handlerId = idsByName.get(name);
    return handlerId != null
        ? handlerId
        : idsByName.computeIfAbsent(name, Envelope::computeHandlerId);
  }

  void addHandler(String name, H handler) {
    int handlerId = getHandlerId(name);
    String previousName = namesById.putIfAbsent(handlerId, name);
    checkState(previousName == null, "handler %s has the same ID as %s", name, previousName);
    handlersById.put(handlerId, handler);
  }

  @Nullable H findHandler(int handlerId) {
    return handlersById.get(handlerId);
  }
}
