package dev.anabranch.server.api.http;

import dev.anabranch.server.api.security.Principal;
import java.net.URI;

/**
 * An authenticated HTTP request. A handler that calls the node's API passes {@code authorization}
 * on, so that the API checks the caller's role.
 *
 * @param uri the request target, with its path and query
 */
public record HttpCall(
    String method, URI uri, byte[] body, Principal principal, String authorization) {
  // The generated method would print the credentials.
  @Override
  public String toString() {
    return "HttpCall[path=%s, principal=%s]".formatted(uri.getPath(), principal.name());
  }
}
