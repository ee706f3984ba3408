package dev.anabranch.server.api.frontend;

import java.util.function.UnaryOperator;

/**
 * The request metadata that the server reads.
 *
 * @param clientName the {@code client-name} header, which names the SDK; empty if absent
 * @param allowsRedirection false if {@code xdc-redirection} forbids relaying to another site
 * @param authorization the {@code authorization} header; empty if absent
 * @param followsNextRunId whether {@code supported-features} says that the client follows the next
 *     run ID of any close event
 */
public record CallHeaders(
    String clientName, boolean allowsRedirection, String authorization, boolean followsNextRunId) {
  public static final int MAX_AUTHORIZATION_LENGTH = 16 << 10;

  private static final int USUAL_BYTES = 2 << 10;

  /** The headers of a call from the Java SDK without credentials. */
  public static final CallHeaders JAVA_SDK = new CallHeaders("temporal-java", true, "", false);

  /** {@code findValue} returns the header with a lowercase name, or an empty string. */
  public static CallHeaders parseHeaders(UnaryOperator<String> findValue) {
    return new CallHeaders(
        findValue.apply("client-name"),
        !"false".equalsIgnoreCase(findValue.apply("xdc-redirection")),
        findValue.apply("authorization"),
        findValue.apply("supported-features").contains("follows-next-run-id"));
  }

  /**
   * Returns whether the SDK's client is built on Temporal's Core library, which retries a failed
   * call only within 10 s of its start.
   */
  boolean hasCoreClient() {
    return switch (clientName) {
      case "temporal-python", "temporal-dotnet", "temporal-ruby", "temporal-rust" -> true;
      // Its NativeConnection uses the library, and sends the same name as its Connection.
      case "temporal-typescript" -> true;
      default -> false;
    };
  }

  /** Returns the size of the values, which a waiting call retains. */
  int getByteCount() {
    return clientName.length() + authorization.length();
  }

  /** Returns the part of {@link #getByteCount} that the limits on numbers of calls do not cover. */
  int getExcessByteCount() {
    return Math.max(0, getByteCount() - USUAL_BYTES);
  }

  public CallHeaders withoutRedirection() {
    return new CallHeaders(clientName, false, authorization, followsNextRunId);
  }

  // The generated method would print the credentials.
  @Override
  public String toString() {
    return "CallHeaders[clientName=%s, allowsRedirection=%s]"
        .formatted(clientName, allowsRedirection);
  }
}
