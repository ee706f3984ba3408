package dev.anabranch.server.api.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.grpc.util.CertificateUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A certificate chain, its key and optionally the trusted CAs. A reload affects new connections.
 */
final class TlsMaterial implements FileReloader.Reloadable {
  private static final byte[] TEST_MESSAGE = {1};

  private final Path certificateFile;
  private final Path keyFile;
  private final @Nullable Path caFile;
  private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
  private final AdvancedTlsX509TrustManager trustManager;

  TlsMaterial(Path certificateFile, Path keyFile, @Nullable Path caFile) throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    this.caFile = caFile;
    try {
      // The peer handshake checks the certificate's name against the node's, not its address.
      trustManager =
          AdvancedTlsX509TrustManager.newBuilder()
              .setVerification(
                  AdvancedTlsX509TrustManager.Verification.CERTIFICATE_ONLY_VERIFICATION)
              .build();
    } catch (CertificateException e) {
      throw new IOException("cannot create a trust manager", e);
    }
  }

  KeyManager getKeyManager() {
    return keyManager;
  }

  TrustManager getTrustManager() {
    return trustManager;
  }

  @Override
  public List<Path> getFiles() {
    return caFile == null
        ? List.of(certificateFile, keyFile)
        : List.of(certificateFile, keyFile, caFile);
  }

  @Override
  public void loadFiles() throws IOException {
    X509Certificate[] chain = readCertificates(certificateFile);
    PrivateKey key = readKey();
    try {
      chain[0].checkValidity();
      if (!isKeyOf(key, chain[0])) {
        throw new IOException(keyFile + " is not the key of " + certificateFile);
      }
      if (caFile != null) {
        trustManager.updateTrustCredentials(readCertificates(caFile));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + certificateFile + " with " + keyFile + ": " + e, e);
    }
    keyManager.updateIdentityCredentials(chain, key);
  }

  private PrivateKey readKey() throws IOException {
    // The parser accepts neither a byte order mark nor whitespace around a line.
    String text =
        new String(Files.readAllBytes(keyFile), UTF_8)
            .replace("\uFEFF", "")
            .lines()
            .map(String::strip)
            .collect(joining("\n"));
    try {
      return CertificateUtils.getPrivateKey(new ByteArrayInputStream(text.getBytes(UTF_8)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          keyFile
              + " is not an unencrypted RSA or EC key in PKCS #8 form; convert it with 'openssl pkcs8 -topk8 -nocrypt'",
          e);
    }
  }

  private static X509Certificate[] readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      X509Certificate[] certificates = CertificateUtils.getX509Certificates(input);
      if (certificates.length == 0) {
        throw new IOException(file + " contains no certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  private static boolean isKeyOf(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(key);
    signature.update(TEST_MESSAGE);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    signature.update(TEST_MESSAGE);
    return signature.verify(signed);
  }
}
