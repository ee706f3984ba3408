package dev.anabranch.cluster.transport.tcp;

import com.google.common.base.Ascii;
import dev.anabranch.cluster.transport.NodeId;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** The CA vouches for a peer certificate; its names say which node may present it. */
public final class PeerCertificates {
  private static final int DNS_NAME_TYPE = 2;

  private PeerCertificates() {}

  /** Throws unless {@code node} of {@code deployment} may present {@code certificate}. */
  public static void checkName(X509Certificate certificate, NodeId node, String deployment)
      throws CertificateException {
    String domain = "." + node.site() + "." + deployment;
    Collection<List<?>> names =
        Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    if (!containsDnsName(names, node.name() + domain) && !containsDnsName(names, "*" + domain)) {
      throw new CertificateException(
          "the certificate of %s lacks the DNS name %s%s".formatted(node, node.name(), domain));
    }
  }

  /** DNS names are case-insensitive, and some CAs convert them to lower case. */
  private static boolean containsDnsName(Collection<List<?>> names, String expectedName) {
    return names.stream()
        .filter(name -> name.getFirst().equals(DNS_NAME_TYPE))
        .anyMatch(name -> Ascii.equalsIgnoreCase((String) name.get(1), expectedName));
  }
}
