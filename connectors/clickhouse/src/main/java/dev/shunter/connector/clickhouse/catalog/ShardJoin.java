package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.http.ServerSettings;
import java.util.List;

/**
 * A way to run a query on each shard of a Distributed table. A shard evaluates the right input of a
 * join without GLOBAL, and reads no row of the left one under a false condition.
 */
enum ShardJoin {
  /** Only the hash join executes this. */
  ON_CONSTANT,
  /** Every algorithm but the direct join executes this. */
  ON_KEY,
  /** The function {@code cluster}, which needs a grant. */
  NONE;

  /** The error of a server whose join algorithms cannot execute a join. */
  static final String UNSUPPORTED_ERROR = "NOT_IMPLEMENTED";

  /** Lists the ways that the configured server may support. A shard can have another profile. */
  static List<ShardJoin> listCandidates(ServerSettings settings) {
    return settings.canChooseJoinAlgorithm() || settings.hasHashJoin()
        ? List.of(values())
        : List.of(ON_KEY, NONE);
  }

  /**
   * Formats a FROM clause in which {@code _shard} has the rows of {@code query} on all shards.
   *
   * @param query must return a column {@code name}
   */
  String formatFromClause(TableDefinition distributed, String query, ServerSettings settings) {
    if (this == NONE) {
      return "cluster(%s, view(%s)) AS _shard SETTINGS final = 0"
          .formatted(quoteText(distributed.listEngineArguments().getFirst()), query);
    }
    return "%s AS _rows RIGHT JOIN (%s) AS _shard ON %s SETTINGS final = 0%s"
        .formatted(
            distributed.name().formatSql(),
            query,
            this == ON_CONSTANT ? "0" : "_rows._table = _shard.name AND _rows._table IN ()",
            settings.canChooseJoinAlgorithm() ? ", join_algorithm = 'hash'" : "");
  }
}
