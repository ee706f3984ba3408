package dev.anabranch.server.api.security;

import org.jspecify.annotations.Nullable;

/** What a caller may do in a namespace. Each role includes the ones before it. */
public enum Role {
  READER,
  WRITER,
  ADMIN;

  /** Also accepts the names in Temporal's JWT claims. Returns null for an unknown name. */
  static @Nullable Role parseRole(String name) {
    return switch (name) {
      case "reader", "read" -> READER;
      case "writer", "write", "worker" -> WRITER;
      case "admin" -> ADMIN;
      default -> null;
    };
  }
}
