package dev.anabranch.server.api.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.config.SecurityConfig;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Maps an {@code Authorization} header to a {@link Principal}. Thread-safe. */
public final class Authenticator {
  private static final int MAX_CACHED_CREDENTIALS = 10_000;

  /** Bounds how long a token outlives the removal of its signing key. */
  private static final Duration CACHE_DURATION = Duration.ofSeconds(30);

  private final @Nullable JwtVerifier jwtVerifier;
  private final Clock clock;
  private volatile KeySet keySet;
  private volatile boolean isEnabled;

  /**
   * The two are replaced together, so that a concurrent call cannot cache a removed key.
   *
   * @param credentialsByHeader valid credentials, so that no call repeats a hash or signature check
   */
  private record KeySet(
      Map<String, Credential> apiKeysByDigest, Cache<String, Credential> credentialsByHeader) {}

  Authenticator(
      List<SecurityConfig.ApiKey> apiKeys, @Nullable JwtVerifier jwtVerifier, Clock clock) {
    this.jwtVerifier = jwtVerifier;
    this.clock = clock;
    this.keySet = createKeySet(apiKeys);
    this.isEnabled = !apiKeys.isEmpty() || jwtVerifier != null;
  }

  /** Applies to the next call. Removing the last key leaves authentication enabled. */
  void replaceApiKeys(List<SecurityConfig.ApiKey> apiKeys) {
    keySet = createKeySet(apiKeys);
    if (!apiKeys.isEmpty()) {
      isEnabled = true;
    }
  }

  private static KeySet createKeySet(List<SecurityConfig.ApiKey> apiKeys) {
    Map<String, Credential> apiKeysByDigest = new HashMap<>();
    for (SecurityConfig.ApiKey key : apiKeys) {
      apiKeysByDigest.put(
          key.sha256().toLowerCase(Locale.ROOT),
          new Credential(
              Principal.createPrincipal(key.name(), key.permissions()),
              Objects.requireNonNullElse(key.expiresAt(), Instant.MAX)));
    }
    return new KeySet(
        apiKeysByDigest,
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_CREDENTIALS)
            .expireAfterWrite(CACHE_DURATION)
            .executor(Runnable::run)
            .build());
  }

  /** Returns the value of {@code sha256} that configures {@code apiKey}. */
  public static String computeDigest(String apiKey) {
    return Hashing.sha256().hashString(apiKey, StandardCharsets.UTF_8).toString();
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  /** Throws {@code UNAUTHENTICATED}, with a message that never contains the credential. */
  public Principal authenticateCaller(String authorization) {
    if (!isEnabled()) {
      return Principal.ANONYMOUS;
    }
    KeySet keys = keySet;
    Credential credential = keys.credentialsByHeader().getIfPresent(authorization);
    if (credential == null) {
      credential = verifySecret(keys, extractSecret(authorization));
      keys.credentialsByHeader().put(authorization, credential);
    }
    if (!clock.instant().isBefore(credential.expiryTime())) {
      throw createRefusal("the credential expired at " + credential.expiryTime());
    }
    return credential.principal();
  }

  static ApiException createRefusal(String reason) {
    return new ApiException(Code.UNAUTHENTICATED, reason);
  }

  private Credential verifySecret(KeySet keys, String secret) {
    Credential apiKey = keys.apiKeysByDigest().get(computeDigest(secret));
    if (apiKey != null) {
      return apiKey;
    }
    if (jwtVerifier != null && secret.contains(".")) {
      return jwtVerifier.verifyToken(secret);
    }
    throw createRefusal("the API key is not known");
  }

  /** Browsers send the secret as the password of basic authentication, with any user name. */
  private static String extractSecret(String authorization) {
    if (authorization.length() > CallHeaders.MAX_AUTHORIZATION_LENGTH) {
      throw createRefusal(
          "the Authorization header has %d characters, and the limit is %d"
              .formatted(authorization.length(), CallHeaders.MAX_AUTHORIZATION_LENGTH));
    }
    List<String> parts = Splitter.on(' ').omitEmptyStrings().splitToList(authorization);
    if (parts.size() == 2) {
      if (parts.getFirst().equalsIgnoreCase("Bearer")) {
        return parts.getLast();
      }
      if (parts.getFirst().equalsIgnoreCase("Basic")
          && BaseEncoding.base64().canDecode(parts.getLast())) {
        String userAndPassword =
            new String(BaseEncoding.base64().decode(parts.getLast()), StandardCharsets.UTF_8);
        return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
      }
    }
    throw createRefusal("send an API key or a JWT in the header 'Authorization: Bearer ...'");
  }
}
