package dev.shunter.sandbox;

import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The administrator's password and the certificates with which planners authenticate. */
public record SandboxSecrets(Path directory) {
  public static final String ADMINISTRATOR = "admin";

  private static final X500Name AUTHORITY_NAME = new X500Name("CN=Shunter sandbox authority");
  private static final X500Name SERVER_NAME = new X500Name("CN=Shunter sandbox planner");
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final int PASSWORD_BYTE_COUNT = 12;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Creates the directory, which only its owner can read. */
  public void createFiles() {
    if (Files.exists(directory)) {
      throw new SandboxException("secrets directory " + directory + " already exists");
    }
    Tasks.runStep(
        "create secrets in " + directory,
        () -> {
          Files.setPosixFilePermissions(
              LocalFiles.createDirectories(directory),
              PosixFilePermissions.fromString("rwx------"));
          byte[] password = new byte[PASSWORD_BYTE_COUNT];
          RANDOM.nextBytes(password);
          Files.writeString(getPasswordFile(), HexFormat.of().formatHex(password) + "\n");
          LocalFiles.syncFile(getPasswordFile());
          createAuthority();
        });
  }

  private void createAuthority()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair authority = generateKeyPair();
    writePem(
        getAuthorityFile(),
        signCertificate(AUTHORITY_NAME, authority.getPublic(), authority.getPrivate()));
    writeCertificate(SERVER_NAME, authority.getPrivate(), getCertificateFile(), getKeyFile());
    Files.write(getAuthorityKeyFile(), authority.getPrivate().getEncoded());
    LocalFiles.syncFile(getAuthorityKeyFile());
  }

  /** Writes a certificate that names {@code memberName}, and its key. */
  void issueMemberCertificate(String memberName) {
    Tasks.runStep(
        "issue the certificate of " + memberName,
        () -> {
          synchronized (SandboxSecrets.class) {
            // Releases up to 38670cd3 discarded the key.
            if (Files.notExists(getAuthorityKeyFile())) {
              createAuthority();
            }
          }
          var encodedKey = new PKCS8EncodedKeySpec(Files.readAllBytes(getAuthorityKeyFile()));
          writeCertificate(
              new X500Name("CN=" + memberName),
              KeyFactory.getInstance("EC").generatePrivate(encodedKey),
              getMemberCertificateFile(memberName),
              getMemberKeyFile(memberName));
        });
  }

  private static void writeCertificate(
      X500Name subject, PrivateKey authorityKey, Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeyPair();
    writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null));
    writePem(certificateFile, signCertificate(subject, keys.getPublic(), authorityKey));
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  public String readPassword() {
    return Tasks.callStep(
        "read " + getPasswordFile(), () -> Files.readString(getPasswordFile()).strip());
  }

  public Path getAuthorityFile() {
    return directory.resolve("authority.pem");
  }

  /** Returns a certificate that names no member, for a backend or an operator. */
  public Path getCertificateFile() {
    return directory.resolve("certificate.pem");
  }

  public Path getKeyFile() {
    return directory.resolve("key.pem");
  }

  Path getMemberCertificateFile(String memberName) {
    return directory.resolve(memberName + ".crt");
  }

  Path getMemberKeyFile(String memberName) {
    return directory.resolve(memberName + ".key");
  }

  private Path getAuthorityKeyFile() {
    return directory.resolve("authority-key.der");
  }

  private Path getPasswordFile() {
    return directory.resolve("admin.password");
  }

  private static X509CertificateHolder signCertificate(
      X500Name subject, PublicKey key, PrivateKey authorityKey)
      throws IOException, OperatorCreationException {
    Instant start = Instant.now().minus(Duration.ofDays(1));
    return new JcaX509v3CertificateBuilder(
            AUTHORITY_NAME,
            new BigInteger(Long.SIZE, RANDOM),
            Date.from(start),
            Date.from(start.plus(VALIDITY)),
            subject,
            key)
        .addExtension(
            Extension.basicConstraints, true, new BasicConstraints(subject.equals(AUTHORITY_NAME)))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKey));
  }

  private static void writePem(Path file, Object content) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(content);
    }
    LocalFiles.syncFile(file);
  }
}
