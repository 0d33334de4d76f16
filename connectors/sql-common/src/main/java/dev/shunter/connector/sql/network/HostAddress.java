package dev.shunter.connector.sql.network;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a backend's {@code failover_hosts}.
 *
 * @param port omitted: that of the backend
 */
public record HostAddress(String host, @Nullable Integer port) {
  /**
   * Returns the endpoint of {@code host} and {@code port}, and then those of {@code failoverHosts}.
   */
  public static List<Endpoint> createEndpoints(
      String host, int port, List<HostAddress> failoverHosts, @Nullable TlsConfiguration tls) {
    return Stream.concat(Stream.of(new HostAddress(host, port)), failoverHosts.stream())
        .map(
            address ->
                new Endpoint(address.host, Objects.requireNonNullElse(address.port, port), tls))
        .toList();
  }
}
