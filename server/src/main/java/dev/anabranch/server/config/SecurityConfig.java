package dev.anabranch.server.config;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code security} section. {@code docs/security.md} describes it. */
public record SecurityConfig(
    @Nullable ClientTls clientTls,
    @Nullable PeerTls peerTls,
    List<ApiKey> apiKeys,
    @Nullable Jwt jwt) {

  /** Describes a valid permission in error messages. */
  public static final String PERMISSION_FORMAT =
      "NAMESPACE:ROLE with the role reader, writer or admin";

  public static boolean isValidPermission(String permission) {
    return permission.matches(".+:(reader|writer|admin)");
  }

  /** Returns whether clients must present a credential. */
  public boolean isAuthenticationEnabled() {
    return !apiKeys.isEmpty() || jwt != null;
  }

  /** PEM files for the gRPC and HTTP listeners. */
  public record ClientTls(Path certificateFile, Path keyFile) {}

  /** PEM files for mutual TLS between nodes. */
  public record PeerTls(Path certificateFile, Path keyFile, Path caFile) {}

  /** An API key, by its SHA-256 digest. A permission has the form {@code NAMESPACE:ROLE}. */
  public record ApiKey(
      String name, String sha256, List<String> permissions, @Nullable Instant expiresAt) {}

  /** The issuer of accepted JSON Web Tokens, and its public keys as a JWK set. */
  public record Jwt(String issuer, String audience, Path keysFile) {}
}
