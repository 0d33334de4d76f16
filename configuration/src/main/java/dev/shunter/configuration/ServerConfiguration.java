package dev.shunter.configuration;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.ByteSize;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file, as docs/configuration.md describes it.
 *
 * @param views the definition of each {@code SCHEMA.NAME}
 */
public record ServerConfiguration(
    @Default("{}") Node node,
    @Default("{}") Listen listen,
    @Default("{}") Console console,
    @Default("{}") Cluster cluster,
    @Default("{}") Security security,
    @Default("{}") Limits limits,
    @Default("{}") Exploration exploration,
    @Default("{}") Log log,
    @Nullable WorkspaceConfiguration workspace,
    Map<String, BackendConfiguration> backends,
    Map<String, ViewDefinition> views) {

  /** Returns the views, whose names {@link ConfigurationLoader} has validated. */
  public List<View> createViews() {
    return views.entrySet().stream()
        .map(
            view -> {
              String[] names = view.getKey().split("\\.", 2);
              return new View(
                  names[0],
                  names[1],
                  view.getValue().query(),
                  null,
                  view.getValue().securityBarrier());
            })
        .toList();
  }

  /** An entry of the {@code views} section, which may also be its {@code query} alone. */
  public record ViewDefinition(String query, @Default("true") boolean securityBarrier) {}

  /** The {@code node} section. */
  public record Node(
      @Default("planner1") String name,
      @Nullable String zone,
      @Default("shunter-data") Path dataDirectory,
      @Default("20s") Duration shutdownTimeout) {}

  /** The {@code listen} section: the SQL port. */
  public record Listen(
      @Default("127.0.0.1") String host,
      @Default("5433") @Range(minimum = 0, maximum = 65535) int port,
      @Default("5000") @Range(minimum = 1, maximum = 1_000_000) int maxConnections,
      @Default("30s") Duration authenticationTimeout,
      @Nullable Tls tls) {
    public Listen {
      if (authenticationTimeout.isZero()) {
        throw new IllegalArgumentException("authentication_timeout must not be 0");
      }
    }

    public InetSocketAddress getAddress() {
      return new InetSocketAddress(host, port);
    }
  }

  /** The PEM files of a certificate chain and its private key. */
  public record Tls(Path certificateFile, Path keyFile) {}

  /** The {@code console} section: the HTTP port. */
  public record Console(
      @Default("127.0.0.1") String host,
      @Default("8433") @Range(minimum = 0, maximum = 65535) int port) {
    public InetSocketAddress getAddress() {
      return new InetSocketAddress(host, port);
    }
  }

  /** The {@code cluster} section; without members, the node runs alone. */
  public record Cluster(List<Member> members, @Nullable TlsFiles tls) {}

  /** The {@code security} section. */
  public record Security(@Nullable Path usersFile, @Nullable LdapConfiguration ldap) {
    public Security {
      if (ldap != null && usersFile == null) {
        throw new IllegalArgumentException("ldap needs users_file, which defines the roles");
      }
    }
  }

  /**
   * The {@code limits} section.
   *
   * @param statementTimeout the default of the session setting; 0 for none
   * @param queryMemory null for a share of the heap
   * @param copyMemory null for a share of the heap
   * @param copyDisk null for a share of the free space, or in a cluster for none
   */
  public record Limits(
      @Default("10min") Duration statementTimeout,
      @Default("0s") Duration queueTimeout,
      @Default("10GB") ByteSize resultSize,
      @Default("100GB") ByteSize spillSize,
      @Default("10GB") ByteSize temporaryTableSize,
      @Nullable ByteSize queryMemory,
      @Nullable ByteSize copyMemory,
      @Nullable ByteSize copyDisk) {
    public Limits {
      if (Arrays.asList(resultSize, spillSize, queryMemory).contains(new ByteSize(0))) {
        throw new IllegalArgumentException(
            "result_size, spill_size and query_memory must be positive");
      }
    }
  }

  /** The {@code exploration} section. */
  public record Exploration(
      @Default("0.05") @Range(minimum = 0, maximum = 1) double queryShare,
      @Default("0.05") @Range(minimum = 0, maximum = 1) double busyShare,
      @Default("200") @Range(minimum = 0) int queryBurst,
      @Default("4") @Range(minimum = 0) int concurrentExperiments,
      @Default("5min") Duration maxDuration,
      @Default("2000000") @Range(minimum = 1, maximum = Long.MAX_VALUE) long rowCap) {}

  /**
   * The {@code log} section.
   *
   * @param auditFile records who ran which statement. Off by default, because it stores users'
   *     literal values and grows without bound; set it where an audit trail is required. See
   *     journal/access-control.md.
   */
  public record Log(
      @Default("text") Format format,
      @Default("info") Level level,
      @Nullable Path auditFile,
      @Default("1s") Duration slowQueryDuration,
      @Default("24h") Duration historyRetention) {
    /** The form of a line on standard error. */
    public enum Format {
      TEXT,
      JSON
    }

    /** The least severe level that is logged. */
    public enum Level {
      DEBUG,
      INFO,
      WARN,
      ERROR
    }
  }
}
