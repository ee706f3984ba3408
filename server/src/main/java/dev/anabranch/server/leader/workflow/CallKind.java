package dev.anabranch.server.leader.workflow;

/** Determines what a site that is not active does with a call. */
public enum CallKind {
  /** Served from the site's own replica. */
  READ,
  /** Like {@link #READ}, unless the namespace forwards writes: the client must then see its own. */
  FORWARDED_READ,
  /** Refused, unless the namespace forwards writes. */
  CLIENT_WRITE,
  /** Relayed to the active site: reports on tasks that were already dispatched, and queries. */
  RELAYED;

  public boolean isRead() {
    return this == READ || this == FORWARDED_READ;
  }
}
