package dev.shunter.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStream;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.testing.ReservedPorts;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberStreamTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String SERVICE = "echo";

  private final List<Transport> transports = new ArrayList<>();
  private final BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
  private final TestReceiver dialerReceiver = new TestReceiver(replies::add);
  private final CompletableFuture<TestReceiver> acceptorReceiver = new CompletableFuture<>();
  @TempDir Path directory;

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderOfMessagesOfAnySize(boolean usesTls) throws Exception {
    MemberStream stream =
        connectDialer("a", usesTls ? "a" : null).openStream("b", SERVICE, dialerReceiver);
    Random random = new Random(1);
    List<byte[]> messages = new ArrayList<>();
    for (int length : new int[] {0, 1, 128 << 10, (128 << 10) + 1, 7, 40 << 20, 0, 300}) {
      byte[] message = new byte[length];
      random.nextBytes(message);
      messages.add(message);
      stream.sendMessage(message);
    }
    CompletableFuture<Long> queuedByteCount = new CompletableFuture<>();
    stream.whenDrained(() -> queuedByteCount.complete(stream.getQueuedByteCount()));

    for (byte[] message : messages) {
      assertThat(replies.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isEqualTo(message);
    }
    assertThat(queuedByteCount).succeedsWithin(TIMEOUT).isEqualTo(0L);
    stream.close();
    assertThat(dialerReceiver.closure).succeedsWithin(TIMEOUT);
    assertThat(acceptorReceiver.join().closure).succeedsWithin(TIMEOUT);
  }

  @Test
  void closesWithItsPeer() throws Exception {
    connectDialer("a", null).openStream("b", SERVICE, dialerReceiver).sendMessage(new byte[1]);
    assertThat(replies.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).hasSize(1);

    transports.getFirst().close();

    assertThat(dialerReceiver.closure).succeedsWithin(TIMEOUT);
  }

  @Test
  void refusesAnUnknownService() throws Exception {
    connectDialer("a", null).openStream("b", "other", dialerReceiver);
    assertRefusal();
  }

  @Test
  void refusesAnUnknownAddress() throws Exception {
    connectDialer("a", null).openStream("c", SERVICE, dialerReceiver);
    assertRefusal();
  }

  @Test
  void refusesAPeerThatIsNoMember() throws Exception {
    connectDialer("c", "c").openStream("b", SERVICE, dialerReceiver);
    assertRefusal();
  }

  @Test
  void refusesACertificateThatNamesAnother() throws Exception {
    connectDialer("a", "operator").openStream("b", SERVICE, dialerReceiver);
    assertRefusal();
  }

  private void assertRefusal() {
    assertThat(dialerReceiver.closure).succeedsWithin(TIMEOUT);
    assertThat(acceptorReceiver).isNotDone();
  }

  /** Starts member b, which echoes the messages of a. {@code certificateName} enables TLS. */
  private Transport connectDialer(String name, @Nullable String certificateName) throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=cluster")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Member member = new Member("b", "127.0.0.1", ReservedPorts.reservePort());
    Transport acceptor = createTransport("b", certificateName == null ? null : "b", authority);
    acceptor.registerStreamService(
        SERVICE,
        "a"::equals,
        stream -> {
          TestReceiver receiver = new TestReceiver(stream::sendMessage);
          acceptorReceiver.complete(receiver);
          return receiver;
        });
    acceptor.listen(member);
    Transport dialer = createTransport(name, certificateName, authority);
    dialer.executeTask(
        () -> {
          var _ = dialer.connect(member);
        });
    return dialer;
  }

  private Transport createTransport(
      String name, @Nullable String certificateName, X509Bundle authority) throws Exception {
    TlsFiles files = null;
    if (certificateName != null) {
      X509Bundle bundle =
          new CertificateBuilder().subject("CN=" + certificateName).buildIssuedBy(authority);
      files =
          new TlsFiles(
              Files.writeString(directory.resolve(name + ".pem"), bundle.getCertificatePEM()),
              Files.writeString(directory.resolve(name + ".key"), bundle.getPrivateKeyPEM()),
              Files.writeString(directory.resolve("authority"), authority.getCertificatePEM()));
    }
    transports.add(new Transport(name, 1, files, null, new IdleListener()));
    return transports.getLast();
  }

  private record TestReceiver(Consumer<byte[]> sink, CompletableFuture<Boolean> closure)
      implements MemberStream.Receiver {
    TestReceiver(Consumer<byte[]> sink) {
      this(sink, new CompletableFuture<>());
    }

    @Override
    public void receiveMessage(byte[] message) {
      sink.accept(message);
    }

    @Override
    public void handleClose() {
      closure.complete(true);
    }
  }

  private static final class IdleListener implements Transport.Listener {
    @Override
    public void handleMessage(String sender, Message message) {}

    @Override
    public void handleDisconnect(String peer) {}
  }
}
