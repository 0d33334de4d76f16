package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable.RowMerging;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess.Route;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.sql.RowCollector.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows views, materialized views and row policies to the stored tables. Serves one discovery.
 */
final class SourceResolver {
  private static final Set<String> FORWARDING_ENGINES =
      Set.of("MaterializedView", "Distributed", "Merge", "Buffer", "Alias");
  private static final Pattern COUNTED_ENGINE = Pattern.compile("Memory|Set|(Tiny|Stripe)?Log");
  private static final Pattern UNTRACKED_ENGINE =
      Pattern.compile(
          ".*MergeTree|Distributed|Merge|Buffer|Join|EmbeddedRocksDB|KeeperMap|Alias|.*View");

  /** An error on one shard resets any open connection to another, which can end ClickHouse 26.7. */
  private static final Map<String, String> SEQUENTIAL_SHARDS =
      Map.of(
          "max_distributed_connections",
          "1",
          "max_threads",
          "1",
          "async_socket_for_remote",
          "0",
          "async_query_sending_for_remote",
          "0");

  private final ClickHouseClient client;
  private final Declarations declarations;
  private final Function<String, QueryReferences> parser;
  private final Map<String, Map<String, TableDefinition>> definitionsByDatabase = new HashMap<>();
  private final Map<String, Boolean> isAllowedByQuery = new HashMap<>();
  private final Map<TableName, List<String>> policiesByTable = new HashMap<>();
  private final Map<TableName, Boolean> hasUnlistedDependencyByName = new HashMap<>();
  private final Set<String> databases;

  SourceResolver(
      ClickHouseClient client,
      Declarations declarations,
      Function<String, QueryReferences> parser) {
    this.client = client;
    this.declarations = declarations;
    this.parser = parser;
    databases =
        client.queryTexts("SELECT name FROM system.databases", 1).stream()
            .map(row -> row.getString(0))
            .collect(Collectors.toSet());
    for (Row row :
        client.queryTextsIfGranted(
            "SELECT database, table, ifNull(select_filter, '1') FROM system.row_policies ORDER BY name",
            3)) {
      policiesByTable
          .computeIfAbsent(
              new TableName(row.getString(0), row.getString(1)), _ -> new ArrayList<>())
          .add(row.getString(2));
    }
  }

  boolean hasDatabase(String database) {
    return databases.contains(database);
  }

  Map<String, TableDefinition> readDefinitions(String database) {
    return definitionsByDatabase.computeIfAbsent(
        database,
        _ -> hasDatabase(database) ? TableDefinition.readDefinitions(client, database) : Map.of());
  }

  List<SourceAccess> findSources(TableDefinition relation) {
    Traversal traversal = new Traversal(relation.name());
    traversal.addRelation(relation.name(), Route.DIRECT);
    return List.copyOf(traversal.sources);
  }

  RowMerging findRowMerging(TableDefinition relation) {
    if (!FORWARDING_ENGINES.contains(relation.engine())) {
      return relation.getRowMerging();
    }
    if (relation.engine().equals("Merge")
        && listMergedTables(relation)
            .noneMatch(table -> FORWARDING_ENGINES.contains(table.engine()))) {
      return listMergedTables(relation)
          .map(TableDefinition::getRowMerging)
          .max(Comparator.naturalOrder())
          .orElse(RowMerging.NONE);
    }
    if (findTarget(relation) instanceof TableDefinition target && target.isMergeTree()) {
      return target.getRowMerging();
    }
    return isAcceptedByShards(
            "SELECT '' FROM " + relation.name().formatSql() + " FINAL WHERE 0", "ILLEGAL_FINAL")
        ? RowMerging.FINAL_WITH_ALL_COLUMNS
        : RowMerging.NONE;
  }

  private boolean isAcceptedByShards(String query, String errorName) {
    return client.isAccepted(
        query + client.getSettings().formatSettingsClause(SEQUENTIAL_SHARDS), errorName);
  }

  /** Returns the table below a materialized view, or this server's shard of a Distributed table. */
  private @Nullable TableDefinition findTarget(TableDefinition relation) {
    List<String> arguments = listEngineArguments(relation);
    return switch (relation.engine()) {
      case "MaterializedView" -> findDefinition(relation.getTarget());
      case "Distributed" -> findDefinition(new TableName(arguments.get(1), arguments.get(2)));
      default -> null;
    };
  }

  private @Nullable TableDefinition findDefinition(TableName name) {
    return readDefinitions(name.database()).get(name.table());
  }

  private boolean isGranted(String systemTable) {
    return isAllowedByQuery.computeIfAbsent(
        "SELECT '' FROM system." + systemTable + " WHERE 0",
        query -> client.isAccepted(query, "ACCESS_DENIED"));
  }

  boolean canListRowPolicies() {
    return isGranted("row_policies");
  }

  private boolean hasUnlistedDependency(TableDefinition relation) {
    return !canListRowPolicies()
        && hasUnlistedDependencyByName.computeIfAbsent(
            relation.name(), _ -> UnlistedPolicies.mayReadTables(client, relation));
  }

  /** Returns the source that is read by {@code name}, and whose rows {@code storage} holds. */
  private Source classifyStorage(TableName name, TableDefinition storage) {
    String engine = storage.engine();
    // Only the counts of scanned parts show the effect of a row policy that the user may not list.
    if (storage.isMergeTree()
        && isGranted("parts")
        && (canListRowPolicies() || !hasOnlyVisibleParts(storage))) {
      return new Source.ListedParts(
          name,
          storage.name(),
          engine.equals("MergeTree") && !storage.engineClause().contains(" TTL "));
    }
    if (findPartExpression(storage) instanceof String expression) {
      return new Source.ScannedParts(name, expression);
    }
    boolean isCounted = COUNTED_ENGINE.matcher(engine).matches();
    // An insert into a circular buffer can leave its size unchanged.
    if (isCounted
        && !storage.engineClause().contains("_to_keep")
        && isGranted("events")
        && isGranted("processes")) {
      return new Source.Counted(storage.name());
    }
    return isCounted || UNTRACKED_ENGINE.matcher(engine).matches()
        ? new Source.Untracked(name)
        : new Source.External(name);
  }

  /**
   * Returns null unless the parts that the virtual columns of {@code table} name determine its
   * rows.
   */
  private @Nullable String findPartExpression(TableDefinition table) {
    return switch (table.engine()) {
      case "Merge" -> isPinnableMerge(table) ? Source.ScannedParts.MERGE : null;
      case "Distributed" -> {
        boolean hasParts =
            findTarget(table) instanceof TableDefinition shard
                ? hasOnlyVisibleParts(shard)
                : isAcceptedByShards(
                    "SELECT _part FROM " + table.name().formatSql() + " WHERE 0",
                    "UNKNOWN_IDENTIFIER");
        yield hasParts ? Source.ScannedParts.DISTRIBUTED : null;
      }
      default -> hasOnlyVisibleParts(table) ? Source.ScannedParts.LOCAL : null;
    };
  }

  /** A Merge table applies a condition on its virtual columns only after FINAL. */
  private boolean isPinnableMerge(TableDefinition table) {
    return listMergedTables(table)
        .allMatch(
            merged -> hasOnlyVisibleParts(merged) && merged.getRowMerging() == RowMerging.NONE);
  }

  /** Lightweight updates need this setting, and their parts appear only in {@code system.parts}. */
  private static boolean hasOnlyVisibleParts(TableDefinition table) {
    return table.isMergeTree() && !table.engineClause().contains("enable_block_offset_column");
  }

  private Stream<TableDefinition> listMergedTables(TableDefinition table) {
    List<String> arguments = listEngineArguments(table);
    Predicate<String> isMergedDatabase =
        table.engineClause().startsWith("Merge(REGEXP")
            ? Pattern.compile(arguments.getFirst()).asPredicate()
            : arguments.getFirst()::equals;
    Predicate<String> isMergedTable = Pattern.compile(arguments.getLast()).asPredicate();
    return databases.stream()
        .filter(isMergedDatabase)
        .flatMap(database -> readDefinitions(database).values().stream())
        .filter(merged -> !merged.equals(table) && isMergedTable.test(merged.name().table()));
  }

  /** Returns the values of the string literals in the engine's clause. */
  private static List<String> listEngineArguments(TableDefinition table) {
    return NativeType.listStringLiterals(table.engineClause());
  }

  /** Collects the sources of the relation {@code root}. */
  private final class Traversal {
    private final TableName root;
    private final Set<SourceAccess> sources = new LinkedHashSet<>();
    private final Set<List<?>> visited = new HashSet<>();
    private boolean isBelowDefiner;

    Traversal(TableName root) {
      this.root = root;
    }

    void addRelation(TableName name, Route route) {
      if (!visited.add(List.of(name, route, isBelowDefiner))) {
        return;
      }
      TableDefinition relation = findDefinition(name);
      boolean wasBelowDefiner = isBelowDefiner;
      isBelowDefiner |= relation != null && relation.hasDefiner();
      boolean isConfigurable = name.database().equals(declarations.database());
      boolean isExternal = isConfigurable && declarations.externalTables().contains(name.table());
      if (isExternal) {
        addSource(new Source.External(name), route);
      } else if (relation == null) {
        addSource(new Source.Untracked(name), route);
      } else if (isConfigurable
          && declarations.versionColumns().get(name.table()) instanceof String column) {
        boolean isTimestamp =
            Pattern.compile(Pattern.quote(quoteName(column)) + " (Nullable\\()?DateTime")
                .matcher(relation.createStatement())
                .find();
        addSource(new Source.Versioned(name, column, isTimestamp), route);
      } else if (relation.engine().equals("View")) {
        addSource(relation.createSource(Aspect.IDENTITY), route);
        addQuery(relation.query(), route == Route.DIRECT ? Route.VIEW : route);
      } else if (relation.engine().equals("Merge") && !isPinnableMerge(relation)) {
        addSource(relation.createSource(Aspect.IDENTITY), route);
        listMergedTables(relation)
            .toList()
            .forEach(table -> addRelation(table.name(), Route.INDIRECT));
      } else {
        addStorage(relation, route);
      }
      for (TableName target : List.of(name, new TableName(name.database(), ""))) {
        List<String> conditions = policiesByTable.getOrDefault(target, List.of());
        if (canListRowPolicies()) {
          addSource(
              new Source.RowPolicies(
                  target, Source.RowPolicies.createFingerprint(conditions.stream())),
              route);
        }
        for (String condition : conditions) {
          addQuery("SELECT " + condition, Route.INDIRECT);
        }
      }
      if (relation != null && !isExternal && !wasBelowDefiner && hasUnlistedDependency(relation)) {
        addSource(new Source.Untracked(name), route);
      }
      isBelowDefiner = wasBelowDefiner;
    }

    private void addStorage(TableDefinition relation, Route route) {
      TableDefinition storage =
          relation.engine().equals("MaterializedView") ? findTarget(relation) : relation;
      Source source =
          storage == null
              ? new Source.Untracked(relation.name())
              : classifyStorage(relation.name(), storage);
      boolean hidesVirtualColumn = relation.createStatement().contains("`_part` ");
      addSource(hidesVirtualColumn ? new Source.Untracked(relation.name()) : source, route);
      boolean needsIdentity = source instanceof Source.ScannedParts || !relation.equals(storage);
      addSource(relation.createSource(needsIdentity ? Aspect.IDENTITY : Aspect.ENGINE), route);
      // These engines decide the relation's RowMerging.
      (relation.engine().equals("Merge")
              ? listMergedTables(relation)
              : Stream.ofNullable(findTarget(relation)))
          .toList()
          .forEach(target -> addSource(target.createSource(Aspect.ENGINE), route));
    }

    private void addQuery(String query, Route route) {
      QueryReferences references = parser.apply(query);
      references.fromTables().forEach(name -> addRelation(name, route));
      references.identifiers().stream()
          .filter(name -> findDefinition(name) != null)
          .forEach(name -> addRelation(name, Route.INDIRECT));
      if (references.readsOtherSystem()) {
        addSource(new Source.External(root), route);
      }
      if (references.readsUnnamedTable()) {
        addSource(new Source.Untracked(root), route);
      }
    }

    private void addSource(Source source, Route route) {
      sources.add(new SourceAccess(source, route, isBelowDefiner));
    }
  }
}
