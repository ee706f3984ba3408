package dev.anabranch.testkit.link;

import org.jspecify.annotations.Nullable;

/**
 * One end of a route.
 *
 * @param node null if all nodes of the site share the route
 */
public record Endpoint(String site, @Nullable String node) {
  /** Returns whether {@code selector} is this endpoint's site or node. */
  boolean isNamed(String selector) {
    return selector.equals(site) || selector.equals(node);
  }
}
