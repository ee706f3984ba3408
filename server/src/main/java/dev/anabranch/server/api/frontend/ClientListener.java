package dev.anabranch.server.api.frontend;

/** The port at which a node accepts clients. Thread-safe. */
public interface ClientListener {
  /** Sets the result of health checks. */
  void setServing(boolean isServing);

  /** Tells every client to open a new connection for its next call. Calls in progress continue. */
  void closeConnections();
}
