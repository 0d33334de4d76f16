package dev.shunter.server.security;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.access.TlsContexts;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.configuration.ServerConfiguration;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.sql.Connection;
import java.util.Base64;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.ssl.NonValidatingFactory;

class TlsTest {
  @TempDir Path directory;

  @Test
  void requiresTlsAndBindsTheChannel() throws Exception {
    createCertificate(directory, "node");
    String configuration =
        TestNode.BASE_CONFIGURATION.replace(
            "listen: {port: 0}",
            "listen: {port: 0, tls: {certificate_file: node.crt, key_file: node.key}}");
    String properties =
        "sslmode=verify-full&channelBinding=require&sslrootcert=" + directory.resolve("node.crt");
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection connection = node.connect("ana", properties)) {
      assertThat(runSql(connection, "SELECT pg_sleep(0.4)", "TABLE sales.orders")).hasSize(10);
      assertThat(catchState(() -> node.connect("ana", "sslmode=disable"))).isEqualTo("28000");
    }
  }

  /** ADM28. */
  @Test
  void sendsTheReasonOfATerminationOverTls12() throws Exception {
    createCertificate(directory, "node");
    String configuration =
        TestNode.BASE_CONFIGURATION.replace(
            "listen: {port: 0}",
            "listen: {port: 0, tls: {certificate_file: node.crt, key_file: node.key}}");
    String properties = "sslmode=require&sslfactory=" + Tls12Factory.class.getName();
    try (TestNode node = new TestNode(directory, configuration, new MemoryBackend());
        Connection administrator = node.connect("admin");
        Connection target = node.connect("ana", properties)) {
      runSql(
          administrator,
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'ana'");
      assertThat(catchState(() -> target.unwrap(PGConnection.class).getNotifications(60_000)))
          .isEqualTo("57P01");
    }
  }

  /** Limits pgJDBC to TLS 1.2. */
  public static final class Tls12Factory extends NonValidatingFactory {
    public Tls12Factory(String argument) throws GeneralSecurityException {
      super(argument);
    }

    @Override
    public Socket createSocket(Socket socket, String host, int port, boolean closesSocket)
        throws IOException {
      SSLSocket tlsSocket = (SSLSocket) super.createSocket(socket, host, port, closesSocket);
      tlsSocket.setEnabledProtocols(new String[] {"TLSv1.2"});
      return tlsSocket;
    }
  }

  @Test
  void refusesTheKeyOfAnotherCertificate() throws Exception {
    createCertificate(directory, "first");
    createCertificate(directory, "second");
    ServerConfiguration.Tls files =
        new ServerConfiguration.Tls(
            directory.resolve("first.crt"), directory.resolve("second.key"));
    assertThatThrownBy(() -> TlsContexts.createServerContext(files))
        .hasMessageContaining("the key does not belong to the first certificate");
  }

  /** ADM27. */
  @Test
  void refusesAMemberCertificateThatPeersWouldRefuse() throws Exception {
    createCertificate(directory, "valid");
    createCertificate(directory, "expired", "-100d");
    assertThat(verifyMemberFiles("valid", "valid")).isNotEmpty();
    assertThatThrownBy(() -> verifyMemberFiles("expired", "expired"))
        .hasMessageContainingAll("expired.crt", "is valid only from");
    assertThatThrownBy(() -> verifyMemberFiles("valid", "expired"))
        .hasMessageContainingAll("valid.crt", "is not accepted by");
  }

  private String verifyMemberFiles(String name, String authorityName) {
    return TlsContexts.verifyMemberFiles(
        new TlsFiles(
            directory.resolve(name + ".crt"),
            directory.resolve(name + ".key"),
            directory.resolve(authorityName + ".crt")));
  }

  static void createCertificate(Path directory, String name) throws Exception {
    createCertificate(directory, name, "+0d");
  }

  /** The certificate is valid for 90 days from {@code startOffset}. */
  private static void createCertificate(Path directory, String name, String startOffset)
      throws Exception {
    Path storeFile = directory.resolve(name + ".p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                name,
                "-startdate",
                startOffset,
                "-keyalg",
                "EC",
                "-dname",
                "CN=localhost",
                "-ext",
                "SAN=IP:127.0.0.1",
                "-storepass",
                "password",
                "-keystore",
                storeFile.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    char[] password = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), password);
    writePem(directory, name + ".crt", "CERTIFICATE", store.getCertificate(name).getEncoded());
    writePem(directory, name + ".key", "PRIVATE KEY", store.getKey(name, password).getEncoded());
  }

  private static void writePem(Path directory, String fileName, String label, byte[] bytes)
      throws Exception {
    Files.writeString(
        directory.resolve(fileName),
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(bytes)));
  }
}
