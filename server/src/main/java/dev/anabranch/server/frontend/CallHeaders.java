package dev.anabranch.server.frontend;

/**
 * The request metadata that the server reads.
 *
 * @param clientName the {@code client-name} header, which names the SDK; empty if absent
 * @param allowsRedirection false if {@code xdc-redirection} forbids relaying to another site
 * @param authorization the {@code authorization} header; empty if absent
 */
public record CallHeaders(String clientName, boolean allowsRedirection, String authorization) {
  /** The headers of a call from the Java SDK without credentials. */
  public static final CallHeaders JAVA_SDK = new CallHeaders("temporal-java", true, "");

  public CallHeaders withoutRedirection() {
    return new CallHeaders(clientName, false, authorization);
  }

  // The generated method would print the credentials.
  @Override
  public String toString() {
    return "CallHeaders[clientName=%s, allowsRedirection=%s]"
        .formatted(clientName, allowsRedirection);
  }
}
