package dev.anabranch.server.leader.request;

/** What must have stored a write before it is acknowledged. */
public enum RequestDurability {
  /** A quorum of the active site. For starts and workers' reports. */
  SINGLE_SITE,
  /** The same for a signal, whose {@code NOT_FOUND} waits until the run's close is confirmed. */
  CONFIRMED_NOT_FOUND,
  /** A second site (R9). Such a write is a control operation, and is never re-injected. */
  CONFIRMED
}
