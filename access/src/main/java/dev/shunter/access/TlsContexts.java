package dev.shunter.access;

import dev.shunter.cluster.TlsFiles;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.FileErrors;
import dev.shunter.configuration.ServerConfiguration;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Loads the node's certificate for the SQL and console ports. */
public final class TlsContexts {
  private static final String TLS_13_AUTHENTICATION_TYPE = "UNKNOWN";

  private TlsContexts() {}

  /** Reads the PEM files, or throws {@link ConfigurationException}. */
  public static SSLContext createServerContext(ServerConfiguration.Tls tls) {
    try {
      X509Certificate[] chain = readCertificates(tls.certificateFile());
      char[] noPassword = {};
      KeyStore keyStore = KeyStore.getInstance(KeyStore.getDefaultType());
      keyStore.load(null, noPassword);
      keyStore.setKeyEntry(
          "node", readKey(tls.keyFile(), chain[0].getPublicKey()), noPassword, chain);
      KeyManagerFactory keyManagers =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keyManagers.init(keyStore, noPassword);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException exception) {
      throw new ConfigurationException(
          "cannot use %s with %s: %s"
              .formatted(tls.certificateFile(), tls.keyFile(), exception.getMessage()));
    }
  }

  /** Checks that a cluster member's files can be used, and returns the protocol. */
  public static String verifyMemberFiles(TlsFiles files) {
    verifyMemberCertificate(files);
    return verifyServerFiles(new ServerConfiguration.Tls(files.certificateFile(), files.keyFile()));
  }

  /** Checks that the files of a port can be used now, and returns the protocol. */
  public static String verifyServerFiles(ServerConfiguration.Tls tls) {
    requireCurrentCertificate(tls.certificateFile());
    return createServerContext(tls).getProtocol();
  }

  /** Throws {@link ConfigurationException} if a peer with these files would refuse this member. */
  public static void verifyMemberCertificate(TlsFiles files) {
    requireCurrentCertificate(files.certificateFile());
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (X509Certificate authority : readCertificates(files.authorityFile())) {
        authorities.setCertificateEntry("authority" + authorities.size(), authority);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(authorities);
      X509TrustManager trustManager = (X509TrustManager) factory.getTrustManagers()[0];
      X509Certificate[] chain = readCertificates(files.certificateFile());
      trustManager.checkClientTrusted(chain, TLS_13_AUTHENTICATION_TYPE);
      trustManager.checkServerTrusted(chain, TLS_13_AUTHENTICATION_TYPE);
    } catch (GeneralSecurityException | IOException exception) {
      throw new ConfigurationException(
          "%s is not accepted by the authorities of %s: %s"
              .formatted(files.certificateFile(), files.authorityFile(), exception.getMessage()));
    }
  }

  private static void requireCurrentCertificate(Path file) {
    X509Certificate certificate = readCertificates(file)[0];
    try {
      certificate.checkValidity();
    } catch (CertificateException _) {
      throw new ConfigurationException(
          "the certificate %s has expired or is not valid yet: it is valid only from %s to %s"
              .formatted(
                  file,
                  certificate.getNotBefore().toInstant(),
                  certificate.getNotAfter().toInstant()));
    }
  }

  private static X509Certificate[] readCertificates(Path file) {
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      List<byte[]> blocks = readPemBlocks(file, "CERTIFICATE", "");
      X509Certificate[] chain = new X509Certificate[blocks.size()];
      for (int index = 0; index < chain.length; index++) {
        chain[index] =
            (X509Certificate)
                factory.generateCertificate(new ByteArrayInputStream(blocks.get(index)));
      }
      return chain;
    } catch (CertificateException | IllegalArgumentException exception) {
      throw new ConfigurationException("cannot use " + file + ": " + exception.getMessage());
    }
  }

  private static PrivateKey readKey(Path file, PublicKey publicKey)
      throws GeneralSecurityException {
    String hint = "; convert the key with: openssl pkcs8 -topk8 -nocrypt -in " + file;
    PrivateKey key =
        KeyFactory.getInstance(publicKey.getAlgorithm())
            .generatePrivate(
                new PKCS8EncodedKeySpec(readPemBlocks(file, "PRIVATE KEY", hint).getFirst()));
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("the key does not belong to the first certificate");
    }
    return key;
  }

  private static List<byte[]> readPemBlocks(Path file, String label, String hint) {
    String text;
    try {
      text = Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      throw new ConfigurationException(FileErrors.describeReadFailure(file, exception));
    }
    List<byte[]> blocks =
        Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END")
            .matcher(text)
            .results()
            .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
            .toList();
    if (blocks.isEmpty()) {
      throw new ConfigurationException(file + " has no \"BEGIN " + label + "\" block" + hint);
    }
    return blocks;
  }
}
