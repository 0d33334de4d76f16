package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.neo4j.bolt.Bookmarks;
import dev.shunter.connector.sql.network.PreferredHostConnector;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns from a read-only copy or a member of a cluster, once the first host has all that host's
 * commits. A writable server of its own was promoted, and stays.
 *
 * @param database null for the user's home database
 */
record Neo4jFailbackPolicy(@Nullable String database)
    implements PreferredHostConnector.FailbackPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(Neo4jFailbackPolicy.class);
  private static final int TIMEOUT_MILLIS = (int) Connector.HEALTH_TIMEOUT.toMillis();

  /** Has one row for each member of a cluster. */
  private static final String WRITER_QUERY =
      """
      SHOW DATABASES YIELD name, aliases, home, writer, access
      WHERE CASE WHEN $name IS NULL THEN home ELSE toLower($name) IN aliases + name END
      RETURN writer AND access = 'read-write'
      """;

  @Override
  public boolean allowsFailback(Connector current, Connector first, List<Connector> others) {
    try {
      if (!listWriterFlags(current).contains(false)
          || !listWriterFlags(first).contains(true)
          || others.stream().anyMatch(this::isPromoted)) {
        return false;
      }
      long deadlineNanos = System.nanoTime() + Connector.HEALTH_TIMEOUT.toNanos();
      // A server does not wait for the bookmark of a database with another UUID, as after a
      // restore.
      return readTransactionId(current, deadlineNanos) <= readTransactionId(first, deadlineNanos);
    } catch (SqlException | ProtocolException exception) {
      LOGGER.debug("Could not compare the transaction ids of the hosts", exception);
      return false;
    }
  }

  private static long readTransactionId(Connector host, long deadlineNanos)
      throws ProtocolException {
    return Bookmarks.parseTransactionId(
        new StatementRunner(getBackend(host), deadlineNanos).readBookmark());
  }

  private boolean isPromoted(Connector host) {
    return listWriterFlags(host).equals(List.of(true));
  }

  /**
   * Returns no flags if {@code host} does not respond. It bypasses {@link StatementRunner}, which
   * would take the bookmark of the system database for a commit.
   */
  private List<?> listWriterFlags(Connector host) {
    List<Object> flags = new ArrayList<>();
    Map<String, ?> parameters = Collections.singletonMap("name", database);
    try (BoltConnection connection = getBackend(host).getPool().createConnection()) {
      connection.open(TIMEOUT_MILLIS);
      connection.runStatements(
          List.of(new Request(WRITER_QUERY, parameters, null, (row, _) -> flags.addAll(row))),
          TIMEOUT_MILLIS);
      return flags;
    } catch (IOException exception) {
      LOGGER.debug("Could not read the role of a host", exception);
      return List.of();
    }
  }

  private static Neo4jBackend getBackend(Connector host) {
    return ((Neo4jConnector) host).getBackend();
  }
}
