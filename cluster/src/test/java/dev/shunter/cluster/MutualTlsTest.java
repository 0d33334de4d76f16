package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.testing.KnownBug;
import dev.shunter.testing.ReservedPorts;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MutualTlsTest {
  @TempDir Path directory;

  private static X509Bundle createAuthority(String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name)
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private TlsFiles issueFiles(String name, X509Bundle issuer, X509Bundle trusted) throws Exception {
    X509Bundle bundle = new CertificateBuilder().subject("CN=" + name).buildIssuedBy(issuer);
    return new TlsFiles(
        Files.writeString(directory.resolve(name + ".pem"), bundle.getCertificatePEM()),
        Files.writeString(directory.resolve(name + ".key"), bundle.getPrivateKeyPEM()),
        Files.writeString(directory.resolve(name + ".authority"), trusted.getCertificatePEM()));
  }

  private static List<Member> createMemberPair() throws IOException {
    return List.of(
        new Member("a", "127.0.0.1", ReservedPorts.reservePort()),
        new Member("b", "127.0.0.1", ReservedPorts.reservePort()));
  }

  private ClusterNode<?> startNode(String name, List<Member> members, TlsFiles tls)
      throws IOException {
    return ClusterNode.start(
        new ClusterOptions(name, directory.resolve(name), members, tls), new CountingMachine());
  }

  @Test
  void acceptsOnlyCertificatesOfItsAuthority() throws Exception {
    X509Bundle authority = createAuthority("cluster");
    List<Member> members = createMemberPair();
    try (var first = startNode("a", members, issueFiles("a", authority, authority));
        var _ = startNode("b", members, issueFiles("b", authority, authority));
        var admin =
            new ClusterAdmin(members, issueFiles("operator", authority, authority), TIMEOUT)) {
      assertThat(first.waitUntilReady(TIMEOUT)).isTrue();
      assertThat(admin.listMembers()).hasSize(2);

      TlsFiles foreign = issueFiles("foreign", createAuthority("other"), authority);
      for (TlsFiles tls : Arrays.asList(foreign, null)) {
        try (var refused = new ClusterAdmin(members, tls, Duration.ZERO)) {
          assertThatThrownBy(refused::listMembers).hasMessageContaining("no member responds");
        }
      }
    }
  }

  /** KC22. docs/deployment.md gives all members and operators one certificate. */
  @ParameterizedTest
  @ValueSource(strings = {"shunter-member", "a", "operator"})
  void acceptsASharedCertificateOfAnyName(String name) throws Exception {
    X509Bundle authority = createAuthority("cluster");
    List<Member> members = createMemberPair();
    TlsFiles files = issueFiles(name, authority, authority);
    try (var first = startNode("a", members, files);
        var _ = startNode("b", members, files);
        var admin = new ClusterAdmin(members, files, TIMEOUT)) {
      assertThat(first.waitUntilReady(TIMEOUT)).isTrue();
      assertThat(admin.listMembers()).hasSize(2);
    }
  }

  @Test
  @KnownBug(id = "KC22", symptom = "ready with the certificate of another name")
  void refusesAMemberWhoseCertificateNamesAnother() throws Exception {
    X509Bundle authority = createAuthority("cluster");
    List<Member> members = createMemberPair();
    try (var first = startNode("a", members, issueFiles("a", authority, authority));
        var _ = startNode("b", members, issueFiles("operator", authority, authority))) {
      assertThat(first.waitUntilReady(TIMEOUT))
          .as("ready with the certificate of another name")
          .isFalse();
    }
  }

  /** ADM27 */
  @Test
  void reportsAnExpiredCertificateOfAMember() throws Exception {
    X509Bundle authority = createAuthority("cluster");
    TlsFiles files = issueFiles("a", authority, authority);
    X509Bundle expired =
        new CertificateBuilder()
            .subject("CN=a")
            .notBefore(Instant.EPOCH)
            .notAfter(Instant.EPOCH.plusSeconds(60))
            .buildIssuedBy(authority);
    Files.writeString(files.certificateFile(), expired.getCertificatePEM());
    Files.writeString(files.keyFile(), expired.getPrivateKeyPEM());
    List<Member> members = List.of(new Member("a", "127.0.0.1", ReservedPorts.reservePort()));
    try (var _ = startNode("a", members, files);
        var admin =
            new ClusterAdmin(
                members, issueFiles("operator", authority, authority), Duration.ofSeconds(15))) {
      assertThatThrownBy(admin::listMembers).hasMessageContaining("validity check failed");
    }
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutTls() {
    List<Member> members = List.of(new Member("a", "0.0.0.0", 0));
    assertThatThrownBy(() -> startNode("a", members, null))
        .hasMessageContaining("cluster.tls is required");
  }

  @Test
  void namesAnUnreadableFile() {
    Path missing = directory.resolve("missing.pem");
    assertThatThrownBy(() -> startNode("a", List.of(), new TlsFiles(missing, missing, missing)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("missing.pem");
  }
}
