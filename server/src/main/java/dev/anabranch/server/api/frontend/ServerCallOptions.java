package dev.anabranch.server.api.frontend;

/**
 * What a schedule or a batch operation adds to a client's request.
 *
 * @param callId equal in each repetition of the call, or empty
 * @param expectedChainToken the call fails with {@code ABORTED} if the workflow's chain differs
 *     from this one; empty for any chain
 */
public record ServerCallOptions(String callId, String expectedChainToken) {
  public static final ServerCallOptions NONE = new ServerCallOptions("", "");
}
