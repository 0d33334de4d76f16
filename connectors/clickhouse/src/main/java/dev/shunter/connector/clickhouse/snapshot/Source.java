package dev.shunter.connector.clickhouse.snapshot;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteTexts;

import dev.shunter.connector.clickhouse.format.Quoting;
import dev.shunter.connector.clickhouse.http.ShardProbe;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Something that the rows of a relation depend on, and the way to observe its changes. */
public sealed interface Source {
  /** Returns the name by which statements and view definitions read this source. */
  TableName name();

  /**
   * Tests whether one statement, and one reading of the token, see a single state of the source.
   */
  default boolean isAtomic() {
    return true;
  }

  /** Tests whether the source is on the shards of a Distributed table. */
  default boolean isOnShards() {
    return false;
  }

  /** Tests whether shards evaluate a table filter with the source's name. */
  default boolean isForwardedToShards() {
    return isOnShards();
  }

  /** A source whose changes are invisible. */
  record Untracked(TableName name) implements Source {}

  /** Rows from another system, which are outside ClickHouse's snapshot like another backend's. */
  record External(TableName name) implements Source {}

  /**
   * A row policy that the user may not list. If it exists, it must not read any table.
   *
   * @param isBypassed whether statements read the relation's targets instead, so that none may
   *     exist
   */
  record UnlistedPolicy(TableName name, String engine, boolean isBypassed) implements Source {}

  /** A table whose scans would succeed, but lack FINAL, after an EXCHANGE with {@code other}. */
  record Exchangeable(TableName name, TableName other) implements Source {
    ReversalGuard createGuard() {
      return new ReversalGuard(Counters.LOCAL, Set.of(name.table()), false);
    }
  }

  /**
   * The shards that a table function in the view {@code name} reads. Only their silence matters.
   */
  record CalledShards(TableName name, ShardProbe probe) implements Source {}

  /** A source with a {@link ChangeToken}. */
  sealed interface Tracked extends Source {
    /** Returns a value that is equal for the sources whose tokens one SELECT can read. */
    default Object getBatchKey() {
      return this;
    }

    /** Returns the first value of this source's rows in the result of the token query. */
    default String getRowKey() {
      return "";
    }

    /**
     * Formats, without the leading SELECT, a query of the row key, the revision, and a part's name
     * and row count, or 0.
     */
    String formatTokenQuery(Stream<String> rowKeys);

    /** Returns queries whose union has the rows of {@link #formatTokenQuery}. */
    default List<String> listTokenQueries(Stream<String> rowKeys) {
      return List.of(formatTokenQuery(rowKeys));
    }
  }

  /** A source whose token query scans only system tables, so that it is always short. */
  sealed interface Listed extends Tracked {}

  /** A source whose token is a list of parts, and can recur. */
  sealed interface Parts extends Tracked {
    ReversalGuard guard();
  }

  /**
   * A MergeTree table in {@code system.parts}.
   *
   * @param storage differs from {@code name} for a materialized view
   * @param isPlain whether one counter numbers the blocks of all partitions, and merges keep every
   *     row and value
   * @param hasTwin whether another table of the database has the same columns, so that an EXCHANGE
   *     with it would fail no statement
   */
  record ListedParts(
      TableName name, TableName storage, boolean isPlain, boolean hasTwin, ReversalGuard guard)
      implements Listed, Parts {
    private static final String COLUMNS = "table, path, " + Part.LISTED_NAME + ", toInt64(rows)";

    @Override
    public Object getBatchKey() {
      return List.of(getClass(), storage.database());
    }

    @Override
    public String getRowKey() {
      return storage.table();
    }

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return COLUMNS + formatFromClause(rowKeys);
    }

    private String formatFromClause(Stream<String> rowKeys) {
      return " FROM system.parts WHERE database = %s AND table IN (%s) AND active"
          .formatted(quoteText(storage.database()), quoteTexts(rowKeys));
    }

    /** As {@link #formatTokenQuery}, in a scalar subquery, which precedes a statement's scans. */
    String formatEarlyTokenQuery(Stream<String> rowKeys) {
      return "(arrayJoin((SELECT groupArray((%s))%s)) AS _row).1, _row.2, _row.3, _row.4"
          .formatted(COLUMNS, formatFromClause(rowKeys));
    }
  }

  /**
   * The number of a table's active parts in {@code system.tables}. The revision is empty if the
   * table is missing, or if {@code system.parts} omits it, as it does under {@code
   * lazy_load_tables}.
   */
  record PartCount(TableName name) implements Listed {
    @Override
    public Object getBatchKey() {
      return List.of(getClass(), name.database());
    }

    @Override
    public String getRowKey() {
      return name.table();
    }

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "name, ifNull(toString(active_parts), ''), '', toInt64(0) FROM system.tables WHERE database = %s AND name IN (%s)"
          .formatted(quoteText(name.database()), quoteTexts(rowKeys));
    }
  }

  /**
   * MergeTree parts that are found through the virtual columns of a table. ClickHouse answers from
   * metadata, unless a row policy or a lightweight delete applies.
   *
   * @param partExpression the name of a row's part, unique in the source
   * @param isFinalPossible whether FINAL can combine the rows of several parts
   */
  record ScannedParts(
      TableName name, String partExpression, boolean isFinalPossible, ReversalGuard guard)
      implements Parts {
    /** On a shard of a Distributed table, the server that executes the statement, and the shard. */
    public static final String REPLICA =
        "concat(hostName(), ':', toString(tcpPort()), '/', toString(shardNum()), '/')";

    public static final String LOCAL = "_part";
    public static final String MERGE = "concat(_database, '.', _table, '/', _part)";

    /** Without the cast, a shard's result has another type than the configured server expects. */
    static final String SHARD_PART = "CAST(_part, 'String')";

    public static final String DISTRIBUTED = "concat(" + REPLICA + ", " + SHARD_PART + ")";

    @Override
    public boolean isOnShards() {
      return partExpression.equals(DISTRIBUTED);
    }

    @Override
    public boolean isAtomic() {
      return partExpression.equals(LOCAL);
    }

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "'', '', %1$s, toInt64(count()) FROM %2$s GROUP BY %1$s"
          .formatted(partExpression, name.formatSql());
    }
  }

  /**
   * An append-only relation whose every insert has higher values of {@code column}.
   *
   * @param isForwardedToShards whether shards evaluate its table filter
   */
  record Versioned(
      TableName name,
      String column,
      boolean isTimestamp,
      boolean isOnShards,
      boolean isForwardedToShards)
      implements Tracked {
    /**
     * The revision is the highest version, and empty without rows. On shards, it has a line for
     * each replica with rows, since a replica can lag. The subquery keeps out the inserts between
     * the reads of two shards.
     */
    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      String query =
          isOnShards
              ? "'', concat(%3$s, toString(max(%1$s))), '', toInt64(0) FROM %2$s WHERE %1$s <= (SELECT max(%1$s) FROM %2$s) GROUP BY %3$s"
              : "'', toString(max(%1$s)), '', toInt64(0) FROM %2$s HAVING count() > 0";
      return query.formatted(formatVersion(), name.formatSql(), ScannedParts.REPLICA);
    }

    /** The text of a timestamp is ambiguous in a zone with daylight saving time. */
    String formatVersion() {
      return isTimestamp ? "toTimeZone(" + quoteName(column) + ", 'UTC')" : quoteName(column);
    }
  }

  /**
   * The replicas that a Distributed table reads. The revision has a line for each.
   *
   * @param fromClause has a row on each shard
   */
  record Replicas(TableName name, String fromClause) implements Tracked {
    @Override
    public boolean isOnShards() {
      return true;
    }

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "'', " + ScannedParts.REPLICA + ", '', toInt64(0) FROM " + fromClause;
    }
  }

  /**
   * A table in memory or in log files. An insert raises its size, and any other statement that
   * could change it raises a counter of the server. The revision is unique while one is running.
   */
  record Counted(TableName name) implements Tracked {
    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return """
          '', toString((
              (SELECT max(rand64()) FROM system.processes WHERE query_kind <> 'Select' AND position(query, %2$s)),
              (SELECT sum(value) FROM system.events WHERE event = 'OtherQueryTimeMicroseconds'),
              uuid, total_rows, total_bytes)), '', toInt64(0)
          FROM system.tables WHERE database = %1$s AND name = %2$s
          """
          .formatted(quoteText(name.database()), quoteText(name.table()));
    }
  }

  /**
   * A dictionary in memory, which only a reload changes. The time of a reload has whole seconds, so
   * within that second the revision also has the counter that a SYSTEM statement raises at its end.
   * It is unique while such a statement runs, or if the lifetime allows a periodic reload at once.
   */
  record LoadedDictionary(TableName name) implements Tracked {
    private static final String UNIQUE_PREFIX = "unique ";

    /** Tests whether no other reading can equal {@code token}, even without a reload. */
    static boolean isUnique(ChangeToken token) {
      return token.revision().startsWith(UNIQUE_PREFIX);
    }

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return """
          '', if(last_successful_update_time >= now()
                  AND ((SELECT count() FROM system.processes WHERE query_kind = 'System') > 0
                      OR (lifetime_min = 0 AND lifetime_max > 0)),
              concat('%s', toString(rand64())),
              toString((uuid, toUnixTimestamp(last_successful_update_time), element_count,
                  if(last_successful_update_time >= now(),
                      (SELECT sum(value) FROM system.events WHERE event = 'OtherQueryTimeMicroseconds'), 0)))),
          '', toInt64(0)"""
              .formatted(UNIQUE_PREFIX)
          + formatFromClause();
    }

    /** Formats the clauses that select the dictionary's row. */
    public String formatFromClause() {
      return " FROM system.dictionaries WHERE database = %s AND name = %s"
          .formatted(quoteText(name.database()), quoteText(name.table()));
    }
  }

  /**
   * The counters of the configured server, or of the shards of a Distributed table. The revision
   * has a line for each.
   *
   * @param fromClause has the rows of {@link ReversalGuard#COUNTER_QUERY} as {@code _shard}
   */
  record Counters(TableName name, String fromClause) implements Tracked {
    public static final Counters LOCAL =
        new Counters(
            new TableName("system", "events"), "(" + ReversalGuard.COUNTER_QUERY + ") AS _shard");

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "'', concat(_shard.name, ' ', toString(shardNum()), ' ', _shard._value), '', toInt64(0) FROM "
          + fromClause;
    }

    /** ClickHouse plans the branches in half the time if they are in no subquery. */
    @Override
    public List<String> listTokenQueries(Stream<String> rowKeys) {
      return equals(LOCAL) ? ReversalGuard.LOCAL_TOKEN_QUERIES : List.of(formatTokenQuery(rowKeys));
    }
  }

  /** The user's right to read {@code columns}. Without it, the token query fails. */
  record Grant(TableName name, List<String> columns) implements Listed {
    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "'', toString(ignore(%s)), '', toInt64(0) FROM %s WHERE 0"
          .formatted(
              columns.stream().map(Quoting::quoteName).collect(Collectors.joining(", ")),
              name.formatSql());
    }
  }

  /** A part of the catalog, which must still be as it was discovered. */
  sealed interface Assumption extends Tracked {
    /** Returns the revision of a token with these rows; empty if there are none. */
    static String createFingerprint(Stream<String> rows) {
      return rows.distinct().sorted().collect(Collectors.joining("\n"));
    }

    /** Returns the revision at the discovery. */
    String fingerprint();

    default boolean isSatisfiedBy(ChangeToken token) {
      return token.revision().equals(fingerprint());
    }
  }

  /**
   * The {@link Definition.Aspect#LAYOUT} of the tables that a Distributed table reads on its
   * shards.
   *
   * @param fromClause has a row of {@code system.tables} for each shard, and one for each setting
   *     that it ignores
   */
  record ShardLayouts(TableName name, String fromClause, String fingerprint, ShardProbe probe)
      implements Assumption {
    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "'', _layout, '', toInt64(0) FROM " + fromClause;
    }

    /** A reading sees only one replica of each shard. */
    @Override
    public boolean isSatisfiedBy(ChangeToken token) {
      return fingerprint.lines().toList().containsAll(token.revision().lines().toList());
    }
  }

  /**
   * The names of the tables that a Merge table reads.
   *
   * @param condition selects them in {@code system.tables}
   */
  record MergedTables(TableName name, String condition, String fingerprint)
      implements Assumption, Listed {
    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "'', concat(database, '.', name), '', toInt64(0) FROM system.tables WHERE "
          + condition;
    }
  }

  /**
   * The user's profile has no setting under which the rows of a part depend on more than its files.
   */
  record PlainProfile(TableName name) implements Assumption, Listed {
    public static final PlainProfile INSTANCE =
        new PlainProfile(new TableName("system", "settings"));

    /** Reads the settings of the statement that evaluates it. */
    public static final String CONDITION =
        "empty(getSetting('additional_table_filters')) AND NOT getSetting('apply_mutations_on_fly')";

    @Override
    public String fingerprint() {
      return "1";
    }

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "'', if(" + CONDITION + ", '1', '0'), '', toInt64(0)";
    }
  }

  /**
   * The row policies of a table, or of a database if the table's name is empty.
   *
   * @param isBypassed whether statements read the table's targets instead, and so apply no new
   *     policy
   */
  record RowPolicies(TableName name, String fingerprint, boolean isBypassed)
      implements Assumption, Listed {
    @Override
    public Object getBatchKey() {
      return List.of(getClass(), name.database());
    }

    @Override
    public String getRowKey() {
      return name.table();
    }

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "table, ifNull(select_filter, '1'), '', toInt64(0) FROM system.row_policies WHERE database = "
          + quoteText(name.database());
    }
  }

  /**
   * A property of a relation that plans rely on.
   *
   * @param fingerprint the value of the aspect's expression at the discovery
   */
  record Definition(TableName name, String uuid, Aspect aspect, String fingerprint)
      implements Assumption, Listed {
    /** Matches a skipping index or a projection in a CREATE statement. */
    public static final String INDEX_PATTERN = ", (INDEX|PROJECTION) ";

    /** A part of a row of {@code system.tables}. A change of another part disturbs no query. */
    public enum Aspect {
      /** Includes the keys, which decide the conditions that ClickHouse may prune by. */
      ENGINE("toString((engine, sorting_key, partition_key))"),
      /**
       * As {@link #ENGINE}, whether indexes, projections or lightweight updates can exist, which
       * columns are summed, and the columns' types.
       */
      LAYOUT(
          "toString((engine, sorting_key, partition_key, match(create_table_query, '"
              + INDEX_PATTERN
              + "'), match(engine_full, 'enable_block_offset_column'),"
              + " if(match(engine, 'Summing'), cityHash64(create_table_query), 0),"
              + " cityHash64(arraySort(extractAll(create_table_query, '`[^`]+` [A-Za-z0-9]+(?:[(][^`)]*)?')))))"),
      /** Differs after a replacement with the same columns and part names. */
      IDENTITY("toString(cityHash64(uuid, engine, as_select))"),
      /** Covers the engine too. */
      COLUMNS("toString(cityHash64(create_table_query))"),
      /** As {@link #COLUMNS}, but empty while reads apply an ALTER that some part still lacks. */
      STORED_COLUMNS(
          "if([COLUMNS('^active_on_fly_(alter|metadata)')] = [0, 0], "
              + COLUMNS.expression
              + ", '')");

      private final String expression;

      Aspect(String expression) {
        this.expression = expression;
      }

      public String getExpression() {
        return expression;
      }
    }

    @Override
    public Object getBatchKey() {
      return List.of(aspect, name.database());
    }

    @Override
    public String getRowKey() {
      return name.table();
    }

    @Override
    public String formatTokenQuery(Stream<String> rowKeys) {
      return "name, %s, '', toInt64(0) FROM system.tables WHERE database = %s AND name IN (%s)"
          .formatted(aspect.expression, quoteText(name.database()), quoteTexts(rowKeys));
    }
  }
}
