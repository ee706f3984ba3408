package dev.anabranch.server.node;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.namespace.NamespaceDirectory;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Tells health checks for which namespaces this node's site is active. Thread-safe. */
record ActiveNamespaces(NamespaceDirectory directory, NamespaceAuthority authority) {
  boolean isActive(String name) {
    NamespaceRecord namespace = directory.findByName(name);
    return namespace != null
        && authority.getAuthority(namespace.getId()) instanceof Authority.Active;
  }

  /**
   * Reports each namespace's name and status now and after each change. Call it on the control
   * loop.
   */
  void addListener(BiConsumer<String, Boolean> listener) {
    Consumer<NamespaceRecord> reporter =
        namespace -> listener.accept(namespace.getName(), isActive(namespace.getName()));
    authority.addListener(id -> Optional.ofNullable(directory.findById(id)).ifPresent(reporter));
    directory.addListener(reporter);
    directory.listNamespaces().forEach(reporter);
  }
}
