package dev.shunter.cluster.transport;

import dev.shunter.cluster.TlsFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/**
 * A certificate names a member in its common name, or in a subject alternative name of type DNS.
 */
public final class MemberCertificates {
  private static final Integer DNS_NAME_TYPE = 2;

  private MemberCertificates() {}

  /** Fails unless the other members would accept {@code files} as those of {@code memberName}. */
  public static void requireName(TlsFiles files, String memberName) throws IOException {
    X509Certificate certificate;
    try {
      // Netty accepts a byte order mark, text or a key before the certificate.
      String text = Files.readString(files.certificateFile(), StandardCharsets.ISO_8859_1);
      byte[] pem =
          text.substring(Math.max(0, text.indexOf("-----BEGIN CERTIFICATE")))
              .getBytes(StandardCharsets.ISO_8859_1);
      certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(pem));
    } catch (CertificateException | IOException e) {
      throw new IOException(
          "cannot load cluster.tls.certificate_file %s: %s".formatted(files.certificateFile(), e),
          e);
    }
    requireName(certificate, memberName);
  }

  static void requireName(X509Certificate certificate, String memberName) throws IOException {
    Set<String> names = listNames(certificate);
    if (!names.contains(memberName)) {
      throw new IOException(
          "the certificate of member %s names %s; its cluster.tls.certificate_file must have CN=%s, or that DNS name"
              .formatted(memberName, names, memberName));
    }
  }

  private static Set<String> listNames(X509Certificate certificate) throws IOException {
    Set<String> names = new TreeSet<>();
    try {
      for (Rdn component :
          new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
        if (component.getType().equals("CN")) {
          names.add(component.getValue().toString());
        }
      }
      Collection<List<?>> alternativeNames = certificate.getSubjectAlternativeNames();
      for (List<?> name : Objects.requireNonNullElse(alternativeNames, List.<List<?>>of())) {
        if (DNS_NAME_TYPE.equals(name.getFirst())) {
          names.add(name.get(1).toString());
        }
      }
    } catch (InvalidNameException | CertificateException e) {
      throw new IOException("cannot read the names of a certificate: " + e.getMessage(), e);
    }
    return names;
  }
}
