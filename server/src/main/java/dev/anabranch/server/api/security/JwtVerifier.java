package dev.anabranch.server.api.security;

import com.google.common.collect.ImmutableSet;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.anabranch.server.config.SecurityConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Verifies tokens that are signed with an RSA or elliptic-curve key of a JWK set. Thread-safe. */
final class JwtVerifier implements FileReloader.Reloadable {
  private final SecurityConfig.Jwt config;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private volatile JWKSet keys = new JWKSet();

  JwtVerifier(SecurityConfig.Jwt config) {
    this.config = config;
    Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(algorithms, (selector, _) -> selector.select(keys)));
    // The prefix "application/" of a type is optional (RFC 7515, section 4.1.9).
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            config.audience(),
            new JWTClaimsSet.Builder().issuer(config.issuer()).build(),
            ImmutableSet.of("sub", "exp")));
  }

  @Override
  public List<Path> getFiles() {
    return List.of(config.keysFile());
  }

  @Override
  public void loadFiles() throws IOException {
    try {
      keys = JWKSet.load(config.keysFile().toFile()).toPublicJWKSet();
    } catch (ParseException e) {
      throw new IOException(config.keysFile() + " is not a JWK set: " + e.getMessage(), e);
    }
  }

  Credential verifyToken(String token) {
    try {
      JWTClaimsSet claims = processor.process(token, null);
      List<String> permissions =
          Objects.requireNonNullElse(claims.getStringListClaim("permissions"), List.of());
      if (claims.getExpirationTime() == null || claims.getSubject() == null) {
        throw Authenticator.createRefusal("the token needs the claims exp and sub");
      }
      return new Credential(
          Principal.createPrincipal(
              claims.getSubject(), permissions.stream().filter(Objects::nonNull).toList()),
          claims.getExpirationTime().toInstant());
    } catch (BadJOSEException e) {
      throw Authenticator.createRefusal("the token is not accepted: " + e.getMessage());
    } catch (ParseException | JOSEException e) {
      throw Authenticator.createRefusal("the token is malformed");
    }
  }
}
