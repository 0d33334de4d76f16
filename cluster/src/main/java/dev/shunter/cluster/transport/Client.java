package dev.shunter.cluster.transport;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.cluster.protocol.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Calls members' services from a process that is not a member. Thread-safe. */
public final class Client implements AutoCloseable, Transport.Listener {
  private final Transport transport;
  private final Calls calls;

  public Client(@Nullable TlsFiles tls) throws IOException {
    transport = new Transport("operator-" + UUID.randomUUID(), 0, tls, null, this);
    calls = new Calls(transport);
  }

  /** {@code timeout} includes the connection attempt and the handshake. */
  public CompletableFuture<byte[]> startCall(
      Member member, String service, byte[] payload, Duration timeout) {
    return CompletableFuture.completedFuture(member)
        .thenComposeAsync(transport::connect, transport::executeTask)
        .thenCompose(_ -> calls.startCall(member.name(), service, payload, timeout))
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void handleMessage(String sender, Message message) {
    calls.handleMessage(sender, message);
  }

  @Override
  public void handleDisconnect(String peer) {
    calls.handleDisconnect(peer);
  }

  @Override
  public void close() {
    transport.close();
  }
}
