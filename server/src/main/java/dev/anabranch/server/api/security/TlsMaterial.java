package dev.anabranch.server.api.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.tcp.PeerCertificates;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.grpc.util.CertificateUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A certificate chain, its key and optionally the trusted CAs. A reload affects new connections.
 */
final class TlsMaterial implements FileReloader.Reloadable {
  private static final byte[] TEST_MESSAGE = {1};
  private static final String SERVER_USAGE = "1.3.6.1.5.5.7.3.1";
  private static final String ANY_USAGE = "2.5.29.37.0";
  private static final String TLS_13_AUTHENTICATION_TYPE = "UNKNOWN";

  private final Path certificateFile;
  private final Path keyFile;
  private final @Nullable PeerIdentity peer;
  private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
  private final AdvancedTlsX509TrustManager trustManager;

  /** What peers require of this node's certificate. */
  record PeerIdentity(Path caFile, NodeId node, String deployment) {}

  TlsMaterial(Path certificateFile, Path keyFile, @Nullable PeerIdentity peer) throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    this.peer = peer;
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
    return peer == null
        ? List.of(certificateFile, keyFile)
        : List.of(certificateFile, keyFile, peer.caFile());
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
      if (peer == null) {
        // Clients have their own CAs, so only the certificate's own usages can be checked.
        checkServerUsage(chain[0]);
      } else {
        X509Certificate[] authorities = readCertificates(peer.caFile());
        checkPeerChain(chain, authorities);
        PeerCertificates.checkName(chain[0], peer.node(), peer.deployment());
        trustManager.updateTrustCredentials(authorities);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + certificateFile + " with " + keyFile + ": " + e, e);
    }
    keyManager.updateIdentityCredentials(chain, key);
  }

  private static void checkServerUsage(X509Certificate certificate) throws CertificateException {
    List<String> usages = certificate.getExtendedKeyUsage();
    if (usages != null && !usages.contains(SERVER_USAGE) && !usages.contains(ANY_USAGE)) {
      throw new CertificateException("its extended key usage lacks server authentication");
    }
  }

  /** Open connections survive a reload, so peers would refuse a bad chain only much later. */
  private static void checkPeerChain(X509Certificate[] chain, X509Certificate[] authorities)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (int index = 0; index < authorities.length; index++) {
      store.setCertificateEntry("ca-" + index, authorities[index]);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    var verifier = (X509TrustManager) factory.getTrustManagers()[0];
    verifier.checkClientTrusted(chain, TLS_13_AUTHENTICATION_TYPE);
    verifier.checkServerTrusted(chain, TLS_13_AUTHENTICATION_TYPE);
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
