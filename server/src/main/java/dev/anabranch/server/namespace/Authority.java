package dev.anabranch.server.namespace;

/** What a node can do for a namespace at one instant. */
public sealed interface Authority {
  /** The only instance that is needed of {@link Unconfirmed}. */
  Authority UNCONFIRMED = new Unconfirmed();

  /** The local site holds the lease and writes under {@code version}. */
  record Active(long version) implements Authority {}

  /** The last known active site is {@code activeSite}, which is not the local site. */
  record Standby(String activeSite) implements Authority {}

  /** The lease has lapsed or is being revoked, or the namespace is unknown or deleted. */
  record Unconfirmed() implements Authority {}
}
