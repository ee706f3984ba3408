package dev.anabranch.server.leader.request;

/** What must have stored a write before it is acknowledged. */
public enum RequestDurability {
  /** A quorum of the active site. For starts, signals and workers' reports. */
  SINGLE_SITE,
  /** A second site (R9). Such a write is a control operation, and is never re-injected. */
  CONFIRMED
}
