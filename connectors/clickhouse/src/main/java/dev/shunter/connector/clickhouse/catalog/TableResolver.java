package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable.RowMerging;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the definitions of the tables below a relation, also on shards. Serves one discovery. */
final class TableResolver {
  private static final Set<String> FORWARDING_ENGINES =
      Set.of("MaterializedView", "Distributed", "Merge", "Buffer", "Alias");
  private static final Pattern CLUSTER_FUNCTION =
      Pattern.compile("\\b(remote(Secure)?|cluster(AllReplicas)?)\\(");
  private static final Pattern DATABASE_FUNCTION =
      Pattern.compile("(?i)\\b(current_?)?(database|schemas?)\\(");
  private static final Pattern SKIPPING_INDEX_STEP =
      Pattern.compile("Description: (?!text\\b).* GRANULARITY \\d+$");
  private static final Pattern REMOTE_FUNCTION = Pattern.compile("\\bremote(Secure)?\\(");

  /**
   * An error on one shard resets any open connection to another, which can end clickhouse-local.
   */
  private static final Map<String, String> SEQUENTIAL_SHARDS =
      Map.of(
          "max_distributed_connections", "1",
          "max_threads", "1",
          "async_socket_for_remote", "0",
          "async_query_sending_for_remote", "0");

  /** Selects a superset of the tables with a {@link RowMerging}. */
  private static final String MERGING_ENGINE_CONDITION =
      "endsWith(engine, 'MergeTree') AND engine NOT IN ('MergeTree', 'ReplicatedMergeTree', 'SharedMergeTree')";

  private final ClickHouseClient client;
  private final Function<String, QueryReferences> parser;
  private final ShardTableReader<ShardTables> shardReader;
  private final ShardTableReader<Boolean> probeReader;
  private final Set<String> databases;
  private final Set<String> outdatedNames = new HashSet<>();
  private final Map<TableName, TableDefinition> definitionsByName = new HashMap<>();
  private final Map<String, List<TableDefinition>> mergingTablesByDatabase = new HashMap<>();
  private final Map<String, Map<String, TableDefinition>> definitionsByDatabase = new HashMap<>();
  private final Map<String, Map<Set<String>, Long>> tableCountsByDatabase = new HashMap<>();
  private final Map<String, Boolean> isAcceptedByKey = new HashMap<>();
  private final Map<String, Boolean> mayHaveReplicasByQuery = new HashMap<>();
  private final Map<TableName, ShardTables> shardTablesByName = new HashMap<>();
  private final Map<String, List<TableName>> mergedNamesByCondition = new HashMap<>();
  private final Map<String, BackendUnavailableException> failuresByCluster = new HashMap<>();
  private final Map<String, ShardTables> samplesByCluster = new ConcurrentHashMap<>();

  TableResolver(
      ClickHouseClient client,
      Function<String, QueryReferences> parser,
      ShardTableReader<ShardTables> shardReader,
      ShardTableReader<Boolean> probeReader) {
    this.probeReader = probeReader;
    this.client = client;
    this.parser = parser;
    this.shardReader = shardReader;
    databases =
        client.queryTexts("SELECT name FROM system.databases", 1).stream()
            .map(row -> row.getString(0))
            .collect(Collectors.toSet());
    shardReader.startDiscovery();
    probeReader.startDiscovery();
  }

  Map<String, TableDefinition> readDefinitions(String database) {
    return definitionsByDatabase.computeIfAbsent(
        database,
        _ ->
            databases.contains(database)
                ? TableDefinition.readDefinitions(client, database, "true")
                : Map.of());
  }

  /** Reads the relations that pass {@code condition}, so that a look-up of them needs no others. */
  Collection<TableDefinition> readSomeDefinitions(String database, String condition) {
    Collection<TableDefinition> definitions =
        TableDefinition.readDefinitions(client, database, condition).values();
    definitions.forEach(definition -> definitionsByName.putIfAbsent(definition.name(), definition));
    return definitions;
  }

  /**
   * Returns the tables of {@code database} that have a {@link RowMerging}, in the order of their
   * names.
   */
  List<TableDefinition> listMergingTables(String database) {
    return mergingTablesByDatabase.computeIfAbsent(
        database,
        _ ->
            (definitionsByDatabase.containsKey(database)
                    ? readDefinitions(database).values()
                    : readSomeDefinitions(database, MERGING_ENGINE_CONDITION))
                .stream().filter(table -> table.getRowMerging() != RowMerging.NONE).toList());
  }

  @Nullable TableDefinition findDefinition(TableName name) {
    return definitionsByName.get(name) instanceof TableDefinition definition
        ? definition
        : readDefinitions(name.database()).get(name.table());
  }

  /** Tests whether a query has contradicted what was read about the shards of {@code relation}. */
  private boolean isOutdated(TableDefinition relation) {
    String sqlName = relation.name().formatSql();
    if (client.removeOutdatedRelation(sqlName)) {
      outdatedNames.add(sqlName);
    }
    return outdatedNames.contains(sqlName);
  }

  /** Tests whether another MergeTree table of its database has the columns of {@code table}. */
  boolean hasTwin(TableDefinition table) {
    return tableCountsByDatabase
            .computeIfAbsent(
                table.name().database(),
                database ->
                    readDefinitions(database).values().stream()
                        .filter(TableDefinition::isMergeTree)
                        .collect(
                            Collectors.groupingBy(
                                TableDefinition::collectColumnNames, Collectors.counting())))
            .getOrDefault(table.collectColumnNames(), 0L)
        > 1;
  }

  /** Tests whether {@code table} is on the configured server. */
  boolean isLocal(TableDefinition table) {
    return table.equals(findDefinition(table.name()));
  }

  /** Tests whether {@link #readShardTables} accepts {@code table}. */
  boolean isLocalShardReader(TableDefinition table) {
    return table.readsShards() && isLocal(table);
  }

  QueryReferences parseQuery(String query) {
    return parser
        .apply(query)
        .qualifyNames(client.getDatabase(), readDefinitions(client.getDatabase()).keySet());
  }

  ShardTables readShardTables(TableDefinition distributed) {
    return shardTablesByName.computeIfAbsent(
        distributed.name(), _ -> readOrRecallShardTables(distributed));
  }

  /** Formats a FROM clause in which {@code _shard} has the rows of {@code query} on all shards. */
  String formatShardJoin(TableDefinition distributed, String query) {
    return readShardTables(distributed)
        .join()
        .formatFromClause(distributed, query, client.getSettings());
  }

  /** Only the configured server's clusters are known, so a nested table may have replicas. */
  boolean mayHaveReplicas(TableDefinition distributed) {
    return readShardTables(distributed).listTables().stream().anyMatch(TableDefinition::readsShards)
        || mayHaveReplicas(
            distributed.getFunctionName(), distributed.listEngineArguments().getFirst());
  }

  /**
   * @param functionName of a table function; empty for a Distributed table
   * @param target its first argument: the addresses for {@code remote}, or else a cluster
   */
  boolean mayHaveReplicas(String functionName, String target) {
    if (functionName.startsWith("remote")) {
      return target.contains("|");
    }
    String query =
        "SELECT '' FROM system.clusters WHERE cluster = %s HAVING max(replica_num) = 1"
            .formatted(quoteText(target));
    return mayHaveReplicasByQuery.computeIfAbsent(
        query, _ -> client.queryTextsIfGranted(query, 1).isEmpty());
  }

  /**
   * Returns the Distributed tables among {@link #listDependencies}; none if one of those is
   * unknown.
   */
  List<TableDefinition> listDistributedTables(TableDefinition relation) {
    return listDependencies(relation) instanceof List<TableDefinition> dependencies
        ? dependencies.stream().filter(table -> table.engine().equals("Distributed")).toList()
        : List.of();
  }

  /**
   * Tests whether a shard or a view below {@code relation} may override the settings that make
   * scans exact.
   */
  boolean overridesScanSettings(TableDefinition relation) {
    return Objects.requireNonNullElse(listDependencies(relation), List.of(relation)).stream()
            .anyMatch(view -> view.isView() && ServerSettings.overridesExactScans(view.query()))
        || listDistributedTables(relation).stream()
            .anyMatch(table -> readShardTables(table).hasInexactScans());
  }

  /** Tests whether a table on a shard below {@code relation} has other types than its reader. */
  boolean convertsShardColumns(TableDefinition relation) {
    return listKnownDependencies(relation).stream()
        .filter(this::isLocalShardReader)
        .anyMatch(
            reader ->
                readShardTables(reader).listTables().stream().anyMatch(reader::convertsColumnsOf));
  }

  /**
   * Tests whether a condition on {@code relation} can reach a MongoDB engine. A view passes it on
   * only to shards.
   */
  boolean forwardsToMongoDb(TableDefinition relation) {
    Function<TableDefinition, List<TableDefinition>> inputLister =
        table -> table.readsByPattern() ? listMergedTables(table) : listInputs(table);
    return listKnownDependencies(relation, inputLister).stream()
        .filter(table -> !relation.isView() || isLocalShardReader(table))
        .flatMap(table -> listKnownDependencies(table).stream())
        .anyMatch(TableDefinition::readsMongoDb);
  }

  /** Every query verifies the definitions, so an outdated one causes no wrong answer. */
  private ShardTables readOrRecallShardTables(TableDefinition distributed) {
    List<String> arguments = distributed.listEngineArguments();
    String key =
        distributed.isTableFunction() ? distributed.createStatement() : distributed.engineClause();
    boolean usesDefaultDatabase = hasTargetInDefaultDatabase(distributed);
    client.getDatabaseChoice().setRelation(distributed.name().formatSql(), usesDefaultDatabase);
    String database = usesDefaultDatabase ? client.getDefaultDatabase() : arguments.get(1);
    TableDefinition localShard = findDefinition(new TableName(database, arguments.get(2)));
    try {
      return shardReader.readResult(
          key,
          "the cluster " + arguments.getFirst(),
          isOutdated(distributed),
          listener -> readFromShards(distributed, localShard, key, listener));
    } catch (BackendUnavailableException exception) {
      if (shardReader.findEarlierResult(key) instanceof ShardTables tables) {
        return tables;
      }
      failuresByCluster.put(arguments.getFirst(), exception);
      if (localShard != null) {
        return new ShardTables(
            List.of(localShard),
            Map.of(Targets.formatCondition(distributed), List.of(localShard)),
            Set.of(),
            !client.getSettings().isReplicaChoiceStable(),
            Set.of(),
            ShardJoin.listCandidates(client.getSettings()).getFirst());
      }
      throw exception;
    }
  }

  /** The arguments of {@code remote} also choose a user, so its tables share no sample. */
  private ShardTables readFromShards(
      TableDefinition distributed,
      @Nullable TableDefinition localShard,
      String key,
      Runnable listener) {
    String cluster =
        distributed.getFunctionName().matches("|cluster")
            ? distributed.listEngineArguments().getFirst()
            : key;
    ShardTables tables =
        ShardTables.readFromShards(
            client,
            distributed,
            localShard,
            shardReader.findEarlierResult(key),
            samplesByCluster.get(cluster),
            listener);
    samplesByCluster.merge(
        cluster,
        tables,
        BinaryOperator.maxBy(Comparator.comparingInt(sample -> sample.replicas().size())));
    return tables;
  }

  /**
   * Tests whether {@code table} has an empty database name, which means the default database on
   * other shards, and the statement's database on the configured server.
   */
  boolean hasTargetInDefaultDatabase(TableDefinition table) {
    String database = client.getDefaultDatabase();
    return table.readsShards()
        && !database.equals(client.getDatabase())
        && Targets.findName(table) instanceof TableName target
        && target.database().isEmpty()
        && findDefinition(new TableName(database, target.table())) != null;
  }

  /**
   * Tests whether {@code relation} reads such a table, and no view below needs another database.
   */
  boolean needsDefaultDatabase(TableDefinition relation) {
    List<TableDefinition> dependencies =
        Objects.requireNonNullElse(listDependencies(relation), List.of(relation));
    return dependencies.stream().anyMatch(this::hasTargetInDefaultDatabase)
        && dependencies.stream().noneMatch(view -> DATABASE_FUNCTION.matcher(view.query()).find());
  }

  /** Returns the tables that a forwarding engine reads; none if they are unknown. */
  List<TableDefinition> listTargets(TableDefinition relation) {
    if (relation.isTableFunction()) {
      return List.of();
    }
    return switch (relation.engine()) {
      case "Distributed" -> readShardTables(relation).definitions();
      case "Merge" -> listMergedTables(relation);
      default ->
          Targets.findName(relation) instanceof TableName name ? listDefinitions(name) : List.of();
    };
  }

  private List<TableDefinition> listDefinitions(TableName name) {
    return Stream.ofNullable(findDefinition(name)).toList();
  }

  /** The patterns have the syntax of RE2, so ClickHouse must evaluate them. */
  List<TableDefinition> listMergedTables(TableDefinition table) {
    return mergedNamesByCondition
        .computeIfAbsent(Targets.formatCondition(table), this::readTableNames)
        .stream()
        .flatMap(name -> listDefinitions(name).stream())
        .toList();
  }

  private List<TableName> readTableNames(String condition) {
    String query =
        "SELECT database, name FROM system.tables WHERE " + condition + " ORDER BY database, name";
    return client.queryTexts(query, 2).stream()
        .map(row -> new TableName(row.getString(0), row.getString(1)))
        .toList();
  }

  /** Returns the assumption that a Merge table reads the same tables as in this discovery. */
  Source.MergedTables createMergedTablesSource(TableDefinition table) {
    return new Source.MergedTables(
        table.name(),
        Targets.formatCondition(table),
        Source.Assumption.createFingerprint(
            listMergedTables(table).stream().map(merged -> merged.name().toString())));
  }

  static boolean isForwarding(TableDefinition relation) {
    return FORWARDING_ENGINES.contains(relation.engine()) || relation.isTableFunction();
  }

  /** Returns {@code relation} and all tables and views below it, or null if one is unknown. */
  @Nullable List<TableDefinition> listDependencies(TableDefinition relation) {
    Set<TableDefinition> dependencies = new LinkedHashSet<>();
    Predicate<String> hasUnknownInput =
        query -> parseQuery(query).readsUnnamedTable() || REMOTE_FUNCTION.matcher(query).find();
    return addDependencies(relation, dependencies, hasUnknownInput)
        ? List.copyOf(dependencies)
        : null;
  }

  /** Tests whether {@code relation} may read a table whose skipping indexes are unknown. */
  boolean hasUnknownIndexes(TableDefinition relation) {
    return !addDependencies(
        relation, new HashSet<>(), query -> parseQuery(query).readsUnnamedIndexes());
  }

  /** Returns {@code relation} and the known tables and views below it, also on shards. */
  List<TableDefinition> listKnownDependencies(TableDefinition relation) {
    return listKnownDependencies(relation, this::listInputs);
  }

  private List<TableDefinition> listKnownDependencies(
      TableDefinition relation, Function<TableDefinition, List<TableDefinition>> inputLister) {
    Set<TableDefinition> dependencies = new LinkedHashSet<>();
    Deque<TableDefinition> pendingTables = new ArrayDeque<>(List.of(relation));
    while (pendingTables.poll() instanceof TableDefinition table) {
      if (dependencies.add(table) && isLocal(table)) {
        pendingTables.addAll(
            table.readsShards() ? readShardTables(table).listTables() : inputLister.apply(table));
        if (table.isView()) {
          parseQuery(table.query())
              .identifiers()
              .forEach(name -> pendingTables.addAll(listDefinitions(name)));
        }
      }
    }
    return List.copyOf(dependencies);
  }

  /** Returns the known targets of a forwarding engine, or tables in the FROM clauses of a view. */
  private List<TableDefinition> listInputs(TableDefinition relation) {
    return relation.isView()
        ? parseQuery(relation.query()).fromTables().stream()
            .flatMap(name -> listDefinitions(name).stream())
            .toList()
        : listTargets(relation);
  }

  private boolean addDependencies(
      TableDefinition relation,
      Set<TableDefinition> dependencies,
      Predicate<String> hasUnknownInput) {
    if (!dependencies.add(relation)) {
      return true;
    }
    List<TableDefinition> inputs = listInputs(relation);
    if (relation.isView()) {
      QueryReferences references = parseQuery(relation.query());
      if (inputs.size() < references.fromTables().size()
          || hasUnknownInput.test(relation.query())) {
        return false;
      }
    } else if (isForwarding(relation) && !hasResolvableTargets(relation, inputs)) {
      return false;
    }
    return inputs.stream().allMatch(input -> addDependencies(input, dependencies, hasUnknownInput));
  }

  /** The names in a definition on a shard mean that shard's tables, which are not read. */
  private static boolean hasResolvableTargets(
      TableDefinition relation, List<TableDefinition> targets) {
    if (relation.isTableFunction()) {
      return false;
    }
    return switch (relation.engine()) {
      case "Merge" -> true;
      case "Distributed" ->
          !targets.isEmpty()
              && targets.stream()
                  .noneMatch(target -> isForwarding(target) || target.engine().equals("View"));
      default -> !targets.isEmpty();
    };
  }

  RowMerging findRowMerging(TableDefinition relation) {
    return findRowMerging(relation, List.of());
  }

  /**
   * @param parents the relations above {@code relation}, which a Merge table's pattern can match
   */
  private RowMerging findRowMerging(TableDefinition relation, List<TableDefinition> parents) {
    if (!isForwarding(relation) || parents.contains(relation)) {
      return relation.getRowMerging();
    }
    List<TableDefinition> targets = listTargets(relation);
    if (hasResolvableTargets(relation, targets)) {
      List<TableDefinition> path = Stream.concat(parents.stream(), Stream.of(relation)).toList();
      return targets.stream()
          .map(target -> findRowMerging(target, path))
          .max(Comparator.naturalOrder())
          .orElse(RowMerging.NONE);
    }
    return isAcceptedByShards(
            relation,
            "SELECT materialize('') FROM " + relation.name().formatSql() + " FINAL WHERE 0",
            "ILLEGAL_FINAL")
        ? RowMerging.FINAL_WITH_ALL_COLUMNS
        : RowMerging.NONE;
  }

  /**
   * Tests whether the targets of {@code relation} must be read in its place: it or one of them
   * lacks a summed column, or is a Merge table that would pass FINAL on to a table that rejects it.
   */
  boolean needsSeparateScans(TableDefinition relation) {
    return relation.engine().matches("Merge|MaterializedView")
        && findRowMerging(relation) != RowMerging.NONE
        && (UndeclaredSums.needsTargetScans(relation, this)
            || listTargets(relation).stream()
                .anyMatch(
                    target -> isForwarding(target) && findRowMerging(target) == RowMerging.NONE));
  }

  /** Runs a query of one text column, and returns false if it fails with {@code errorName}. */
  boolean isAcceptedByShards(TableDefinition relation, String query, String errorName) {
    String statement = query + client.getSettings().formatSettingsClause(SEQUENTIAL_SHARDS);
    return runProbe(relation, query, () -> client.isAccepted(statement, errorName));
  }

  /**
   * Tests whether {@code relation} passes its conditions on to shards. A view applies them itself.
   */
  boolean forwardsToShards(TableDefinition relation) {
    return isForwarding(relation)
        && (listDependencies(relation) == null
            ? mayReadOtherServers(relation)
            : !listDistributedTables(relation).isEmpty());
  }

  /** Tests whether {@code relation} may read another server. */
  boolean mayReadOtherServers(TableDefinition relation) {
    return relation.readsShards()
        || CLUSTER_FUNCTION.matcher(relation.query()).find()
        || hasRemoteStep(relation);
  }

  /** Tests whether {@code relation} itself reads a table of this server that is not known. */
  boolean hasHiddenInput(TableDefinition relation) {
    if (!relation.isView()) {
      return relation.getFunctionName().equals("merge");
    }
    QueryReferences references = parseQuery(relation.query());
    return listInputs(relation).size() < references.fromTables().size()
        || references.readsUnnamedLocalRelation();
  }

  /** Tests whether ClickHouse's plan of {@code relation} reads another server, or is late. */
  private boolean hasRemoteStep(TableDefinition relation) {
    return hasPlanText(relation, "EXPLAIN", Pattern.compile("ReadFromRemote"), true);
  }

  /** Tests whether the plan of {@code relation} has a skipping index that is no text index. */
  boolean usesSkippingIndex(TableDefinition relation) {
    return hasPlanText(relation, "EXPLAIN indexes = 1", SKIPPING_INDEX_STEP, false);
  }

  /**
   * @param lateResult the result while the plan is not known in time
   */
  private boolean hasPlanText(
      TableDefinition relation, String command, Pattern pattern, boolean lateResult) {
    String query = command + " SELECT * FROM " + relation.name().formatSql();
    try {
      return runProbe(
          relation,
          query,
          () ->
              client.queryTextsIfGranted(query, 1).stream()
                  .anyMatch(row -> pattern.matcher(row.getString(0)).find()));
    } catch (BackendUnavailableException _) {
      return lateResult;
    }
  }

  /**
   * Tests whether the query of {@code view} is known to yield {@code column} as {@code typeName}.
   *
   * @param dependencies those whose column types decide the result
   */
  boolean hasResultType(
      TableDefinition view, String column, String typeName, List<TableDefinition> dependencies) {
    String query =
        "SELECT toString(toTypeName(groupArray(tuple(%s))) = toTypeName(groupArray(tuple(defaultValueOfTypeName(%s))))) FROM (%s) WHERE 0"
            .formatted(quoteName(column), quoteText(typeName), view.query());
    List<String> layouts =
        dependencies.stream()
            .map(input -> input.createSource(Aspect.LAYOUT).fingerprint())
            .toList();
    try {
      return runProbe(
          view,
          query + layouts,
          () ->
              client.queryTextsIfGranted(query, 1).stream()
                  .anyMatch(row -> row.getString(0).equals("1")));
    } catch (SqlException _) {
      return false;
    }
  }

  /** Lists the skipping indexes of all visible tables whose names no text index has. */
  List<String> listServerIndexNames() {
    return TablePruning.listIgnorableIndexNames(
        databases.stream()
            .flatMap(database -> readDefinitions(database).values().stream())
            .filter(TableDefinition::isMergeTree)
            .toList());
  }

  private boolean runProbe(TableDefinition relation, String query, BooleanSupplier probe) {
    String key = query + "\n" + relation.createStatement();
    return isAcceptedByKey.computeIfAbsent(
        key,
        _ -> {
          try {
            requireRespondingCluster(relation, key);
            return probeReader.readResult(
                key, relation.name().toString(), isOutdated(relation), _ -> probe.getAsBoolean());
          } catch (BackendUnavailableException exception) {
            if (probeReader.findEarlierResult(key) instanceof Boolean isAccepted) {
              return isAccepted;
            }
            throw exception;
          }
        });
  }

  /** Keeps each relation of a silent cluster from waiting for the timeout of its first probe. */
  private void requireRespondingCluster(TableDefinition relation, String key) {
    if (relation.readsShards() && probeReader.findEarlierResult(key) == null) {
      readShardTables(relation);
      if (failuresByCluster.get(relation.listEngineArguments().getFirst())
          instanceof BackendUnavailableException failure) {
        throw failure;
      }
    }
  }
}
