package dev.anabranch.server.api.http;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Objects;

/** Keeps a web page of another origin from acting through a browser that can reach this node. */
final class OriginPolicy {
  private OriginPolicy() {}

  /** A request without browser headers passes, because no page can have caused it. */
  static void checkOrigin(String method, HttpHeaders headers) {
    String fetchSite = headers.get("Sec-Fetch-Site");
    String origin = headers.get("Origin");
    String host = headers.get("Host");
    boolean sameOrigin =
        fetchSite != null
            ? fetchSite.equals("same-origin") || fetchSite.equals("none")
            : origin == null || origin.equals("http://" + host) || origin.equals("https://" + host);
    if (!sameOrigin && !method.equals("GET")) {
      throw new ApiException(Code.PERMISSION_DENIED, "cross-origin requests are refused");
    }
  }

  /** Defeats DNS rebinding, where a page's own host name resolves to the loopback address. */
  static void checkLoopbackHost(HttpHeaders headers) {
    String host =
        HostAndPort.fromString(Objects.requireNonNullElse(headers.get("Host"), "localhost"))
            .getHost();
    if (!host.equals("localhost") && !InetAddresses.isInetAddress(host)) {
      throw new ApiException(
          Code.PERMISSION_DENIED,
          "without authentication, the Host header must be localhost or an IP address");
    }
  }
}
