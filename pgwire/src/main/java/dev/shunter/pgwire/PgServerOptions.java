package dev.shunter.pgwire;

import java.net.InetSocketAddress;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link PgServer}.
 *
 * @param connectionLimit the maximum number of authenticated connections
 * @param messageByteLimit the maximum size of a message from an authenticated client
 * @param clientMemoryLimit the bytes of all messages, statements, portals and unsent results
 *     together
 * @param tlsContext if present, clients must use TLS
 */
public record PgServerOptions(
    InetSocketAddress address,
    int connectionLimit,
    Duration authenticationTimeout,
    int messageByteLimit,
    long clientMemoryLimit,
    @Nullable SSLContext tlsContext) {
  /** Creates options without TLS, for 5,000 connections and messages of up to 256 MiB. */
  public PgServerOptions(InetSocketAddress address) {
    this(address, 5000, Duration.ofSeconds(30), 256 << 20, Long.MAX_VALUE, null);
  }
}
