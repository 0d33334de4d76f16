package dev.shunter.cluster.transport;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.cluster.protocol.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Calls members' services from a process that is not a member. Thread-safe. */
public final class Client implements AutoCloseable, Transport.Listener {
  /** Begins the name of every service that a client may call. */
  public static final String SERVICE_PREFIX = "admin";

  private static final String NAME_PREFIX = "operator-";
  static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "[0-9a-f-]{36}");

  private final Transport transport;
  private final Calls calls;

  public Client(@Nullable TlsFiles tls) throws IOException {
    transport = new Transport(NAME_PREFIX + UUID.randomUUID(), 0, tls, null, this);
    calls = new Calls(transport);
  }

  /** Returns the name under which clients may call {@code service}. */
  public static String qualifyService(String service) {
    return SERVICE_PREFIX + "." + service;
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
