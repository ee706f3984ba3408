package dev.anabranch.testkit.certificate;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A certificate authority whose key exists only in memory, so it can issue nothing afterwards. */
public final class TestAuthority {
  private static final X500Name AUTHORITY_NAME = new X500Name("CN=Anabranch test CA");
  private static final Duration VALIDITY = Duration.ofDays(365);
  private static final Duration CLOCK_SKEW = Duration.ofHours(1);
  private static final int SERIAL_NUMBER_BITS = 120;

  private final SecureRandom random = new SecureRandom();
  private final KeyPair authorityKeys = createKeyPair();

  public TestAuthority() throws GeneralSecurityException {}

  public void writeAuthorityCertificate(Path file) throws IOException, GeneralSecurityException {
    X509v3CertificateBuilder certificate =
        createBuilder(AUTHORITY_NAME, authorityKeys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeCertificate(file, certificate);
  }

  /** Issues a server and client certificate for {@code hosts}, which are names or IP addresses. */
  public void issueCertificate(List<String> hosts, Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    issueCertificate(
        hosts, certificateFile, keyFile, /* allowsServer= */ true, /* allowsClient= */ true);
  }

  /** Issues a certificate that allows at least one of the two kinds of authentication. */
  public void issueCertificate(
      List<String> hosts,
      Path certificateFile,
      Path keyFile,
      boolean allowsServer,
      boolean allowsClient)
      throws IOException, GeneralSecurityException {
    KeyPair keys = createKeyPair();
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        InetAddresses.isInetAddress(host)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes =
        Stream.of(KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth)
            .filter(
                purpose ->
                    purpose.equals(KeyPurposeId.id_kp_serverAuth) ? allowsServer : allowsClient)
            .toArray(KeyPurposeId[]::new);
    X509v3CertificateBuilder certificate =
        createBuilder(new X500Name("CN=Anabranch test node"), keys.getPublic())
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    writeKey(keyFile, keys.getPrivate());
    writeCertificate(certificateFile, certificate);
  }

  private static KeyPair createKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private X509v3CertificateBuilder createBuilder(X500Name subject, PublicKey key)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY_NAME,
            new BigInteger(SERIAL_NUMBER_BITS, random),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
  }

  private void writeCertificate(Path file, X509v3CertificateBuilder certificate)
      throws IOException, GeneralSecurityException {
    try {
      byte[] encoded =
          certificate
              .build(
                  new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate()))
              .getEncoded();
      Files.writeString(file, formatPem("CERTIFICATE", encoded));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign " + file, e);
    }
  }

  private static void writeKey(Path file, PrivateKey key) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, formatPem("PRIVATE KEY", key.getEncoded()));
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
