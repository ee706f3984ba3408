package dev.anabranch.server.partition.history;

import dev.anabranch.protocol.transition.Transition;

/**
 * A transition with its serialized form. Its origin serializes it once, and every site stores and
 * ships those {@code bytes}. Nothing may modify them.
 */
public record SerializedTransition(Transition message, byte[] bytes) {
  public static SerializedTransition serializeMessage(Transition message) {
    return new SerializedTransition(message, message.toByteArray());
  }
}
