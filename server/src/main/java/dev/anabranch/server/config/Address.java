package dev.anabranch.server.config;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** A host name or IP address with a port. */
public record Address(String host, int port) {
  /** Parses {@code HOST:PORT}, with an IPv6 host in brackets. */
  public static Address parseAddress(String text) {
    String expectation = "expected HOST:PORT with a port from 0 to 65535, such as 127.0.0.1:7233";
    HostAndPort parsed;
    try {
      parsed = HostAndPort.fromString(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(expectation, e);
    }
    if (!parsed.hasPort() || !parsed.getHost().matches("[\\w.:%-]+")) {
      throw new IllegalArgumentException(expectation);
    }
    return new Address(parsed.getHost(), parsed.getPort());
  }

  /** Resolves the host name, which can block. */
  public InetSocketAddress resolveHost() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return HostAndPort.fromParts(host, port).toString();
  }
}
