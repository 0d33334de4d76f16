package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.transport.Client;
import dev.shunter.cluster.transport.Transport;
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
import java.util.concurrent.CompletableFuture;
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
    return writeFiles(
        name, new CertificateBuilder().subject("CN=" + name).buildIssuedBy(issuer), trusted);
  }

  private TlsFiles writeFiles(String name, X509Bundle bundle, X509Bundle trusted)
      throws IOException {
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
    return new ReplicatedNode<>(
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

  /** KC22 */
  @ParameterizedTest
  @ValueSource(strings = {"shunter-member", "a", "B", "operator"})
  void refusesToStartWithACertificateThatNamesAnother(String name) throws Exception {
    X509Bundle authority = createAuthority("cluster");
    TlsFiles files = issueFiles(name, authority, authority);
    assertThatThrownBy(() -> startNode("b", createMemberPair(), files))
        .hasMessageContainingAll("the certificate of member b names [" + name + "]", "CN=b");
  }

  @Test
  void acceptsAnAlternativeNameInAFileWithAByteOrderMark() throws Exception {
    X509Bundle authority = createAuthority("cluster");
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=planner, O=Freight")
            .addSanDnsName("a")
            .buildIssuedBy(authority);
    TlsFiles files = writeFiles("a", bundle, authority);
    Files.writeString(files.certificateFile(), "\uFEFF" + bundle.getCertificatePEM());
    List<Member> members = createMemberPair();
    try (var first = startNode("a", members, files);
        var _ = startNode("b", members, issueFiles("b", authority, authority))) {
      assertThat(first.waitUntilReady(TIMEOUT)).isTrue();
    }
  }

  /** KC22. A transport without a node does not check its own certificate. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closesTheConnectionOfAPeerWhoseCertificateNamesAnother(boolean isPeerDialing)
      throws Exception {
    X509Bundle authority = createAuthority("cluster");
    List<Member> members = createMemberPair();
    var firstEvent = new CompletableFuture<String>();
    var listener =
        new Transport.Listener() {
          @Override
          public void handleMessage(String sender, Message message) {
            firstEvent.complete(message.toString());
          }

          @Override
          public void handleDisconnect(String peer) {
            firstEvent.complete("disconnect");
          }
        };
    try (var _ = startNode("a", members, issueFiles("a", authority, authority));
        var peer =
            new Transport("b", 1, issueFiles("operator", authority, authority), null, listener)) {
      if (isPeerDialing) {
        peer.executeTask(
            () -> {
              var _ = peer.connect(members.getFirst());
            });
      } else {
        peer.listen(members.getLast());
      }
      assertThat(firstEvent).succeedsWithin(TIMEOUT).isEqualTo("disconnect");
    }
  }

  /** KC22 */
  @Test
  void letsAnOperatorCallOnlyTheAdminServices() throws Exception {
    X509Bundle authority = createAuthority("cluster");
    Member member = createMemberPair().getFirst();
    TlsFiles operatorFiles = issueFiles("operator", authority, authority);
    try (var node = startNode("a", List.of(member), issueFiles("a", authority, authority));
        var admin = new ClusterAdmin(List.of(member), operatorFiles, TIMEOUT);
        var client = new Client(operatorFiles)) {
      node.registerOperatorService("echo", request -> request);
      assertThat(admin.callService(member, "echo", new byte[] {7})).containsExactly(7);
      assertThatThrownBy(client.startCall(member, "inspect", new byte[0], TIMEOUT)::join)
          .hasMessageContaining("a is not connected");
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
