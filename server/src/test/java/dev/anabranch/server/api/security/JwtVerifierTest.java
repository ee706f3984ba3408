package dev.anabranch.server.api.security;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.anabranch.server.config.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values of a token's {@code typ} header. */
final class JwtVerifierTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"JWT", "application/jwt", "at+jwt", "application/at+jwt", "at+JWT"})
  void acceptsBothFormsOfAMediaType(String type) {
    assertThatCode(() -> verifyToken(type)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"logout+jwt", "application/logout+jwt"})
  void refusesOtherTypes(String type) {
    assertThatThrownBy(() -> verifyToken(type)).hasMessageContainingAll("not accepted", type);
  }

  private void verifyToken(String type) throws IOException, JOSEException {
    ECKey key = new ECKeyGenerator(Curve.P_256).generate();
    Path keysFile = Files.writeString(directory.resolve("jwks.json"), new JWKSet(key).toString());
    var verifier = new JwtVerifier(new SecurityConfig.Jwt("issuer", "anabranch", keysFile));
    verifier.loadFiles();
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).type(new JOSEObjectType(type)).build(),
            new JWTClaimsSet.Builder()
                .issuer("issuer")
                .audience("anabranch")
                .subject("tester")
                .expirationTime(Date.from(Instant.now().plus(Duration.ofHours(1))))
                .build());
    token.sign(new ECDSASigner(key));
    var _ = verifier.verifyToken(token.serialize());
  }
}
