package dev.shunter.connector.clickhouse.http;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.connector.sql.network.ConnectionPool;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.DropMonitor;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connections to one ClickHouse server, and the settings that it needs. Thread-safe. */
public final class ClickHouseClient implements AutoCloseable {
  /** Below the shortest keep-alive timeout of ClickHouse's default configurations. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(9);

  private static final int CATALOG_TIMEOUT_MILLIS = 30_000;

  /** The first LTS release in which {@code least} and {@code greatest} ignore NULL. */
  private static final String MINIMUM_VERSION = "25.3";

  private final String backendName;
  private final Endpoint endpoint;
  private final String database;
  private final ClickHouseUser user;
  private final boolean allowsStaleReads;
  private final ConnectionPool<HttpConnection> pool;
  private final String queryIdPrefix = "shunter-" + UUID.randomUUID() + "-";
  private final QueryKiller killer = new QueryKiller(this);
  private final HttpRequests requests = new HttpRequests(this);
  private final DropMonitor<HttpConnection> dropMonitor;
  private final Map<List<String>, ShardMonitor> monitorsByQueries = new ConcurrentHashMap<>();
  private final DatabaseChoice databaseChoice = new DatabaseChoice();
  private final Set<String> outdatedRelations = ConcurrentHashMap.newKeySet();
  private final AtomicLong queryCount = new AtomicLong();
  private volatile ServerSettings settings = ServerSettings.UNKNOWN;
  private volatile boolean canKillQueries;
  private volatile boolean areQueryIdsReplaced;
  private volatile String defaultDatabase = "";

  public ClickHouseClient(
      String backendName,
      Endpoint endpoint,
      String database,
      String user,
      String password,
      boolean allowsStaleReads) {
    this.user = new ClickHouseUser(user);
    this.allowsStaleReads = allowsStaleReads;
    this.database = database;
    this.backendName = backendName;
    this.endpoint = endpoint;
    String authorization =
        "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
    pool =
        new ConnectionPool<>(
            () -> new HttpConnection(endpoint, authorization, requests::recordServerName),
            IDLE_TIMEOUT);
    dropMonitor = new DropMonitor<>(backendName, requests);
  }

  public String getBackendName() {
    return backendName;
  }

  public ClickHouseUser getUser() {
    return user;
  }

  public String getDatabase() {
    return database;
  }

  /** Returns the database of the user's statements that name none. */
  public String getDefaultDatabase() {
    return defaultDatabase;
  }

  public DatabaseChoice getDatabaseChoice() {
    return databaseChoice;
  }

  /** Makes the next discovery read the shards of a relation, by its quoted and qualified name. */
  public void addOutdatedRelation(String sqlName) {
    outdatedRelations.add(sqlName);
  }

  /** Returns whether {@code sqlName} was added since the last call for it. */
  public boolean removeOutdatedRelation(String sqlName) {
    return outdatedRelations.remove(sqlName);
  }

  public ServerSettings getSettings() {
    return settings;
  }

  /** Reads the user's profile, which decides the settings of all later statements. */
  public void loadSettings() {
    Row server =
        queryTexts("SELECT version(), queryID()", 2, ServerSettings.BASE_PARAMETERS).getFirst();
    requireMinimumVersion(server.getString(0));
    areQueryIdsReplaced = !server.getString(1).startsWith(queryIdPrefix);
    String databaseQuery =
        "SELECT currentDatabase() FROM system.databases WHERE name = " + quoteText(database);
    List<Row> databaseRows = queryTexts(databaseQuery, 1, ServerSettings.BASE_PARAMETERS);
    if (databaseRows.isEmpty()) {
      throw new SqlException(
          SqlState.FDW_ERROR,
          "database \"" + database + "\" does not exist, or the user has no grant on it");
    }
    defaultDatabase = databaseRows.getFirst().getString(0);
    Map<String, ServerSettings.Setting> profile =
        ServerSettings.parseProfile(
            queryTexts(ServerSettings.PROFILE_QUERY, 5, ServerSettings.BASE_PARAMETERS));
    try {
      queryTexts(
          "SELECT '' SETTINGS " + ServerSettings.JOIN_PRUNING + " = 1",
          1,
          ServerSettings.BASE_PARAMETERS);
    } catch (SqlException _) {
      // A server can forbid experimental settings without showing that in the profile.
      profile.remove(ServerSettings.JOIN_PRUNING);
    }
    settings = new ServerSettings(profile, allowsStaleReads);
    canKillQueries = isAccepted("SELECT '' FROM system.processes WHERE 0", "ACCESS_DENIED");
  }

  private void requireMinimumVersion(String version) {
    if (findVersionFailure(version) instanceof String reason) {
      throw new BackendUnavailableException(backendName, reason, null);
    }
  }

  /** Returns why a server of {@code version} is refused, or null if it is supported. */
  public static @Nullable String findVersionFailure(String version) {
    return Arrays.compare(parseVersion(version), parseVersion(MINIMUM_VERSION)) < 0
        ? "ClickHouse " + MINIMUM_VERSION + " or later is required, not " + version
        : null;
  }

  private static int[] parseVersion(String version) {
    return Stream.of(version.split("\\D+")).limit(2).mapToInt(Integer::parseInt).toArray();
  }

  /** Creates a runner for queries outside any session. */
  public QueryRunner createCatalogRunner() {
    return QueryRunner.createForCatalog(this, CATALOG_TIMEOUT_MILLIS);
  }

  /** Runs a query of {@code columnCount} text columns outside any session. */
  public List<Row> queryTexts(String query, int columnCount) {
    return queryTexts(
        query, columnCount, settings.getParameters() + formatDatabaseParameter(query));
  }

  private List<Row> queryTexts(String query, int columnCount, String parameters) {
    return QueryRunner.createAdministrative(this, CATALOG_TIMEOUT_MILLIS, parameters)
        .queryRows(query, Collections.nCopies(columnCount, Type.TEXT).toArray(Type[]::new));
  }

  /** Like {@link #queryTexts}, but returns no rows if the user lacks a grant. */
  public List<Row> queryTextsIfGranted(String query, int columnCount) {
    return Objects.requireNonNullElse(
        createCatalogRunner().queryUnlessRefused(query, columnCount, "ACCESS_DENIED"), List.of());
  }

  /** Runs a query of one text column, and returns false if it fails with {@code errorName}. */
  public boolean isAccepted(String query, String errorName) {
    return createCatalogRunner().queryUnlessRefused(query, 1, errorName) != null;
  }

  /** Throws {@link BackendUnavailableException} unless the server responds. */
  public void checkHealth() {
    pool.runHealthCheck(this::pingServer);
    dropMonitor.startInspection();
  }

  public void checkNewConnection() {
    pool.runOnNewConnection(this::pingServer);
  }

  private void pingServer() {
    try {
      QueryRunner.createAdministrative(this, (int) Connector.HEALTH_TIMEOUT.toMillis(), "")
          .queryRows("SELECT 1", Type.INTEGER);
    } catch (SqlException exception) {
      // Any other error, such as too many queries, is the response of a live server.
      if (exception instanceof BackendUnavailableException) {
        throw exception;
      }
    }
  }

  public void closeIdleConnections(int retainedCount) {
    pool.closeIdleConnections(retainedCount);
  }

  @Override
  public void close() {
    pool.close();
  }

  /**
   * Formats the URL parameter with the database in which views and row policies resolve unqualified
   * names.
   */
  String formatDatabaseParameter(String statement) {
    return databaseChoice.needsDefaultDatabase(statement)
        ? ""
        : "&database=" + URLEncoder.encode(database, UTF_8);
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  ConnectionPool<HttpConnection> getPool() {
    return pool;
  }

  boolean canKillQueries() {
    return canKillQueries;
  }

  /** Tests whether a proxy assigns its own ids to statements. */
  boolean areQueryIdsReplaced() {
    return areQueryIdsReplaced;
  }

  HttpRequests getRequests() {
    return requests;
  }

  ShardMonitor getShardMonitor(ShardProbe probe) {
    return monitorsByQueries.computeIfAbsent(probe.queries(), _ -> new ShardMonitor(this));
  }

  QueryKiller getKiller() {
    return killer;
  }

  String createQueryId() {
    return queryIdPrefix + queryCount.incrementAndGet();
  }
}
