package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable.RowMerging;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ClickHouseUser;
import dev.shunter.connector.clickhouse.http.ShardProbe;
import dev.shunter.connector.clickhouse.snapshot.ReversalGuard;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess.Route;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.clickhouse.snapshot.UnlistedPolicies;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows views, materialized views and row policies to the stored tables. Serves one discovery.
 */
final class SourceResolver {
  private static final Pattern COUNTED_ENGINE = Pattern.compile("Memory|Set|(Tiny|Stripe)?Log");
  private static final Pattern UNTRACKED_ENGINE =
      Pattern.compile(
          ".*MergeTree|Distributed|Merge|Buffer|Join|EmbeddedRocksDB|KeeperMap|Alias|.*View");

  private static final Pattern SHARD_SKIPPING =
      Pattern.compile("\\bskip_unavailable_shards = (?!'?(0|false)\\b)");

  private final ClickHouseClient client;
  private final Declarations declarations;
  private final TableResolver tables;
  private final VersionColumns versionColumns;
  private final Map<String, Boolean> isAllowedByQuery = new HashMap<>();
  private final Map<TableName, List<String>> policiesByTable = new HashMap<>();
  private final Map<TableName, Boolean> hasUnlistedDependencyByName = new HashMap<>();
  private final Set<String> dictionaryWarnings = new LinkedHashSet<>();

  SourceResolver(ClickHouseClient client, Declarations declarations, TableResolver tables) {
    this.client = client;
    this.declarations = declarations;
    this.tables = tables;
    versionColumns = new VersionColumns(client, declarations, tables);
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

  List<SourceAccess> findSources(TableDefinition relation) {
    List<TableDefinition> bypassed = UndeclaredSums.listBypassedRelations(relation, tables);
    bypassed.forEach(this::requireNoRowPolicy);
    return collectSources(relation, bypassed);
  }

  /** Returns the sources of a view that statements with a pin replace by its {@link ViewQuery}. */
  List<SourceAccess> findInlinedSources(TableDefinition view) {
    return collectSources(view, List.of(view)).stream()
        .map(
            access ->
                access.source().isOnShards()
                    ? new SourceAccess(access.source(), Route.VIEW_QUERY, access.isBelowDefiner())
                    : access)
        .toList();
  }

  /**
   * Adds an untracked source if no condition verifies the replica that a scan below {@code
   * relation} reaches. The parts of the other replicas are unknown.
   */
  List<SourceAccess> addUnverifiedReplicas(TableDefinition relation, List<SourceAccess> sources) {
    boolean hasUnverifiedReplica =
        sources.stream()
            .filter(
                access ->
                    access.route() == Route.INDIRECT
                        || (access.route() == Route.VIEW
                            && !client.getSettings().allowsTableFilters()))
            .map(SourceAccess::source)
            .anyMatch(
                source ->
                    source.isOnShards()
                        && !(source instanceof Source.Replicas)
                        && tables.findDefinition(source.name()) instanceof TableDefinition table
                        && tables.mayHaveReplicas(table));
    SourceAccess untracked =
        new SourceAccess(new Source.Untracked(relation.name()), Route.DIRECT, false);
    return hasUnverifiedReplica
        ? Stream.concat(sources.stream(), Stream.of(untracked)).toList()
        : sources;
  }

  private List<SourceAccess> collectSources(
      TableDefinition relation, List<TableDefinition> bypassed) {
    Traversal traversal = new Traversal(relation.name(), bypassed);
    traversal.addRelation(relation.name(), Route.DIRECT);
    traversal.addLayouts(relation);
    return List.copyOf(traversal.sources);
  }

  /**
   * A scan of the targets omits the relation's policy, and has the user's in place of a definer's.
   */
  private void requireNoRowPolicy(TableDefinition relation) {
    List<TableDefinition> relations = new ArrayList<>(List.of(relation));
    if (relation.hasDefiner()) {
      relations.addAll(tables.listTargets(relation));
    }
    for (TableDefinition table : relations) {
      if (mayHaveRowPolicy(table)) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "FINAL needs separate scans of its tables, which the row policy of "
                + table.name()
                + " forbids; query those tables, or a view of them");
      }
    }
  }

  boolean mayHaveRowPolicy(TableDefinition table) {
    boolean mayHavePolicy =
        !canListRowPolicies()
            || policiesByTable.containsKey(table.name())
            || policiesByTable.containsKey(new TableName(table.name().database(), ""));
    return mayHavePolicy && UnlistedPolicies.hasPolicy(client.createCatalogRunner(), table.name());
  }

  /** Tests whether a view or a row policy of {@code relation} may search a text index. */
  boolean needsTextIndexes(TableDefinition relation, List<SourceAccess> sources) {
    List<TableDefinition> dependencies = tables.listDependencies(relation);
    if (dependencies == null) {
      return true;
    }
    Set<TableDefinition> inputs = new HashSet<>(dependencies);
    for (SourceAccess access : sources) {
      if (tables.findDefinition(access.source().name()) instanceof TableDefinition input) {
        inputs.add(input);
      }
    }
    // A view's condition can also search through an ALIAS column of its table.
    boolean hasView = inputs.stream().anyMatch(TableDefinition::isView);
    return inputs.stream()
        .anyMatch(input -> (hasView && input.hasTextSearch()) || hasSearchingPolicy(input));
  }

  /** Only a policy's subquery uses a text index. The text of an unlisted policy is unknown. */
  private boolean hasSearchingPolicy(TableDefinition table) {
    if (hasUnlistedDependencyByName.getOrDefault(table.name(), false)) {
      return true;
    }
    return Stream.of(table.name(), new TableName(table.name().database(), ""))
        .flatMap(target -> policiesByTable.getOrDefault(target, List.of()).stream())
        .anyMatch(TableDefinition.TEXT_SEARCH.asPredicate());
  }

  private boolean isGranted(String systemTable) {
    return isAllowedByQuery.computeIfAbsent(
        "SELECT '' FROM system." + systemTable + " WHERE 0",
        query -> client.isAccepted(query, "ACCESS_DENIED"));
  }

  private boolean canListReloads(Source.LoadedDictionary dictionary) {
    boolean isListed =
        isAllowedByQuery.computeIfAbsent(
            "SELECT ''" + dictionary.formatFromClause(),
            query -> !client.queryTextsIfGranted(query, 1).isEmpty());
    if (!isListed) {
      dictionaryWarnings.add(
          "the dictionary %s is read outside the snapshot of a query, since its reloads are invisible; run in ClickHouse: %s"
              .formatted(
                  dictionary.name(),
                  client
                      .getUser()
                      .formatGrant(
                          "SELECT ON system.dictionaries, SHOW DICTIONARIES ON "
                              + dictionary.name().formatSql())));
    }
    return isListed && isGranted("events");
  }

  boolean canListRowPolicies() {
    return isGranted("row_policies");
  }

  private boolean hasUnlistedDependency(Source.UnlistedPolicy policy) {
    return hasUnlistedDependencyByName.computeIfAbsent(
        policy.name(), _ -> UnlistedPolicies.mayReadTables(client.createCatalogRunner(), policy));
  }

  /** Lists the missing grants, and the declarations that the sources so far could not use. */
  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>(versionColumns.listWarnings());
    warnings.addAll(dictionaryWarnings);
    if (!ClickHouseUser.SYSTEM_TABLES.stream().allMatch(this::isGranted)) {
      warnings.add(
          "queries of several tables or shards can be refused; run in ClickHouse: "
              + client.getUser().formatSystemGrant());
    }
    return warnings;
  }

  private ReversalGuard createGuard(TableDefinition storage) {
    List<TableDefinition> inputs = tables.listKnownDependencies(storage);
    return new ReversalGuard(
        storage.isDistributed()
            ? new Source.Counters(
                storage.name(), tables.formatShardJoin(storage, ReversalGuard.COUNTER_QUERY))
            : Source.Counters.LOCAL,
        inputs.stream().map(table -> table.name().table()).collect(Collectors.toUnmodifiableSet()),
        inputs.stream().anyMatch(TableDefinition::canMergesRemoveRows));
  }

  /** Returns the source that is read by {@code name}, and whose rows {@code storage} holds. */
  private Source classifyStorage(TableName name, TableDefinition storage) {
    String engine = storage.engine();
    // Only the counts of scanned parts show the effect of a row policy that the user may not list.
    if (storage.isMergeTree()
        && storage.hasListedParts()
        && isGranted("parts")
        && (canListRowPolicies() || !hasOnlyVisibleParts(storage))) {
      return new Source.ListedParts(
          name,
          storage.name(),
          engine.equals("MergeTree") && !storage.createStatement().contains(" TTL "),
          tables.hasTwin(storage),
          createGuard(storage));
    }
    if (findPartExpression(storage) instanceof String expression) {
      return new Source.ScannedParts(
          name,
          expression,
          tables.findRowMerging(storage) != RowMerging.NONE,
          createGuard(storage));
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
    if (table.isTableFunction()) {
      return null;
    }
    return switch (table.engine()) {
      case "Merge" -> isPinnableMerge(table) ? Source.ScannedParts.MERGE : null;
      case "Distributed" -> {
        ShardTables shards = tables.readShardTables(table);
        List<TableDefinition> targets = shards.definitions();
        // Under FINAL, a pin must be in PREWHERE, where a materialized view has no virtual columns.
        boolean hasParts =
            targets.stream().allMatch(target -> target.engine().equals("MaterializedView"))
                ? tables.findRowMerging(table) == RowMerging.NONE
                    && tables.isAcceptedByShards(
                        table,
                        "SELECT _part FROM " + table.name().formatSql() + " WHERE 0",
                        "UNKNOWN_IDENTIFIER")
                : targets.stream().allMatch(SourceResolver::hasOnlyVisibleParts);
        // The parts of one replica say nothing about the replica that the next statement reads.
        yield hasParts && !shards.isReplicaChoiceRandom() ? Source.ScannedParts.DISTRIBUTED : null;
      }
      default -> hasOnlyVisibleParts(table) ? Source.ScannedParts.LOCAL : null;
    };
  }

  /** A materialized view does not pass a condition on parts to shards before FINAL. */
  private boolean isPinnedThroughTargets(TableDefinition relation) {
    return tables.needsSeparateScans(relation)
        || switch (relation.engine()) {
          case "Merge" -> !relation.isTableFunction() && !isPinnableMerge(relation);
          case "MaterializedView" ->
              tables.listTargets(relation).stream().anyMatch(TableResolver::isForwarding)
                  && tables.findRowMerging(relation) != RowMerging.NONE;
          default -> false;
        };
  }

  /** A Merge table applies a condition on its virtual columns only after FINAL. */
  private boolean isPinnableMerge(TableDefinition table) {
    return tables.listTargets(table).stream()
        .allMatch(
            merged -> hasOnlyVisibleParts(merged) && merged.getRowMerging() == RowMerging.NONE);
  }

  /** Lightweight updates need this setting, and their parts appear only in {@code system.parts}. */
  private static boolean hasOnlyVisibleParts(TableDefinition table) {
    return table.isMergeTree() && !table.engineClause().contains("enable_block_offset_column");
  }

  /** Collects the sources of the relation {@code root}. */
  private final class Traversal {
    private final TableName root;
    private final List<TableDefinition> bypassedRelations;
    private final Set<SourceAccess> sources = new LinkedHashSet<>();
    private final Set<List<?>> visited = new HashSet<>();
    private boolean isBelowDefiner;
    private boolean isBelowDictionary;

    Traversal(TableName root, List<TableDefinition> bypassedRelations) {
      this.root = root;
      this.bypassedRelations = bypassedRelations;
    }

    void addRelation(TableName name, Route route) {
      if (!visited.add(List.of(name, route, isBelowDefiner, isBelowDictionary))) {
        return;
      }
      TableDefinition relation = tables.findDefinition(name);
      boolean wasBelowDefiner = isBelowDefiner;
      isBelowDefiner |= relation != null && relation.hasDefiner();
      boolean isExternal = declarations.isExternal(name);
      if (isExternal) {
        addSource(new Source.External(name), route);
      } else if (relation == null) {
        addSource(new Source.Untracked(name), route);
      } else if (versionColumns.findSource(relation) instanceof Source.Versioned versioned) {
        addSource(versioned, route);
        addReplicas(relation);
        addTargets(relation, route);
      } else if (relation.engine().equals("Dictionary")) {
        addDictionary(name, route, false);
      } else if (relation.isView()) {
        addSource(relation.createSource(Aspect.IDENTITY), route);
        boolean isFilterable = route != Route.INDIRECT && !relation.hasTableFilters();
        addQuery(relation.query(), isFilterable ? Route.VIEW : Route.INDIRECT);
        for (ClusterCall call : ClusterCall.listCalls(relation)) {
          if (call.createProbe(tables) instanceof ShardProbe probe) {
            addSource(new Source.CalledShards(name, probe), route);
          }
        }
      } else if (isPinnedThroughTargets(relation)) {
        addSource(
            relation.createSource(
                tables.needsSeparateScans(relation) ? Aspect.COLUMNS : Aspect.IDENTITY),
            route);
        addTargets(relation, route);
        tables.listTargets(relation).forEach(table -> addRelation(table.name(), Route.INDIRECT));
      } else {
        addStorage(relation, route);
      }
      boolean isBypassed = relation != null && bypassedRelations.contains(relation);
      for (TableName target : List.of(name, new TableName(name.database(), ""))) {
        List<String> conditions = policiesByTable.getOrDefault(target, List.of());
        if (canListRowPolicies()) {
          addSource(
              new Source.RowPolicies(
                  target, Source.Assumption.createFingerprint(conditions.stream()), isBypassed),
              route);
        }
        for (String condition : conditions) {
          addQuery("SELECT " + condition, Route.INDIRECT);
        }
      }
      if (relation != null && !isExternal && !wasBelowDefiner && !canListRowPolicies()) {
        Source.UnlistedPolicy policy =
            new Source.UnlistedPolicy(name, relation.engine(), isBypassed);
        addSource(hasUnlistedDependency(policy) ? new Source.Untracked(name) : policy, route);
      }
      isBelowDefiner = wasBelowDefiner;
    }

    /**
     * @param name of a dictionary, or of a table with that engine
     * @param isCalled whether a function reads it, which can query its table once per block
     */
    private void addDictionary(TableName name, Route route, boolean isCalled) {
      TableDefinition definition =
          declarations.isExternal(name) ? null : tables.findDefinition(name);
      if (definition != null
          && definition.engineClause().startsWith("Dictionary(")
          && !definition.listEngineArguments().isEmpty()
          && visited.add(List.of(definition, isCalled))) {
        String target = definition.listEngineArguments().getFirst();
        addDictionary(
            QueryReferences.parseDictionaryName(target, name.database()), route, isCalled);
        return;
      }
      // All calls of a view count as one read.
      TableName reader = isCalled ? root : name;
      if (definition == null
          || !(LocalDictionary.parseDefinition(definition) instanceof LocalDictionary dictionary)) {
        addSource(new Source.External(reader), route);
        return;
      }
      Source.LoadedDictionary loaded = new Source.LoadedDictionary(name);
      if (dictionary.isLoaded() && canListReloads(loaded)) {
        addSource(loaded, route);
        return;
      }
      // A query reads it once, and it then has no later state than its unchanged tables.
      addSource(new Source.External(reader), route);
      if (!dictionary.isLoaded()) {
        addSource(definition.createSource(Aspect.COLUMNS), route);
        addDictionaryTables(dictionary, !isCalled);
      }
    }

    /** A dictionary does not share the storage snapshot of its statement. */
    private void addDictionaryTables(LocalDictionary dictionary, boolean isReadOnce) {
      boolean wasBelowDefiner = isBelowDefiner;
      boolean wasBelowDictionary = isBelowDictionary;
      isBelowDefiner = true;
      isBelowDictionary = true;
      if (dictionary.table() instanceof TableName name) {
        boolean isAtomic =
            isReadOnce
                && tables.findDefinition(name) instanceof TableDefinition table
                && table.isMergeTree();
        addRelation(name, isAtomic ? Route.DICTIONARY : Route.INDIRECT);
      }
      if (dictionary.query() instanceof String query && isValidSubquery(query)) {
        addQuery(query, Route.INDIRECT);
      }
      isBelowDefiner = wasBelowDefiner;
      isBelowDictionary = wasBelowDictionary;
    }

    /** Unlike a view's query, that of a dictionary is a string, which nothing has validated. */
    private boolean isValidSubquery(String query) {
      try {
        var _ = tables.parseQuery(query);
        return true;
      } catch (BackendUnavailableException exception) {
        throw exception;
      } catch (SqlException _) {
        return false;
      }
    }

    private void addReplicas(TableDefinition versioned) {
      for (TableDefinition table : tables.listDistributedTables(versioned)) {
        if (!table.equals(versioned) && tables.mayHaveReplicas(table)) {
          String fromClause = tables.formatShardJoin(table, "SELECT '' AS name");
          addSource(new Source.Replicas(table.name(), fromClause), Route.INDIRECT);
        }
      }
    }

    private void addStorage(TableDefinition relation, Route route) {
      TableDefinition storage =
          relation.engine().equals("MaterializedView")
              ? tables.findDefinition(relation.getTarget())
              : relation;
      Source source =
          storage == null
              ? new Source.Untracked(relation.name())
              : classifyStorage(relation.name(), storage);
      boolean hidesVirtualColumn = relation.createStatement().contains("`_part` ");
      addSource(hidesVirtualColumn ? new Source.Untracked(relation.name()) : source, route);
      boolean needsIdentity = source instanceof Source.ScannedParts || !relation.equals(storage);
      // The engine's name of a table function changes with its first use.
      if (!relation.isTableFunction()) {
        addSource(relation.createSource(needsIdentity ? Aspect.IDENTITY : Aspect.ENGINE), route);
      }
      addTargets(relation, route);
    }

    /** Adds the assumptions about the tables that decide the relation's RowMerging and pruning. */
    private void addTargets(TableDefinition relation, Route route) {
      if (!visited.add(List.of(relation))) {
        return;
      }
      if (relation.readsShards()) {
        addSource(
            tables
                .readShardTables(relation)
                .createSource(relation, client.getSettings(), tables.mayHaveReplicas(relation)),
            route);
        return;
      }
      if (relation.engine().equals("Merge") && !relation.isTableFunction()) {
        addSource(tables.createMergedTablesSource(relation), route);
      }
      for (TableDefinition target : tables.listTargets(relation)) {
        if (!target.isTableFunction()) {
          boolean isSummed = target.getRowMerging() == RowMerging.FINAL_WITH_ALL_COLUMNS;
          addSource(target.createSource(isSummed ? Aspect.LAYOUT : Aspect.ENGINE), route);
        }
        addTargets(target, route);
      }
    }

    /**
     * Pushdown assumes that the local tables below {@code relation} keep their column types and, if
     * the user cannot disable indexes, that no table gets one.
     */
    void addLayouts(TableDefinition relation) {
      if ((!relation.isMergeTree() || !client.getSettings().canDisableIndexes())
          && tables.listDependencies(relation) instanceof List<TableDefinition> dependencies) {
        dependencies.stream()
            .filter(table -> table.isMergeTree() && tables.isLocal(table))
            .forEach(table -> addSource(table.createSource(Aspect.LAYOUT), Route.INDIRECT));
      }
    }

    private void addQuery(String query, Route route) {
      QueryReferences references = tables.parseQuery(query);
      if (SHARD_SKIPPING.matcher(query).find() && !client.getSettings().canForbidSkippedShards()) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "results could be incomplete, because its query enables skip_unavailable_shards, and the ClickHouse user cannot set max_skip_unavailable_shards_ratio");
      }
      references.fromTables().forEach(name -> addRelation(name, route));
      references.identifiers().stream()
          .filter(name -> tables.findDefinition(name) != null)
          .forEach(name -> addRelation(name, Route.INDIRECT));
      references.dictionaries().forEach(name -> addDictionary(name, route, true));
      if (references.readsOtherSystem()) {
        addSource(new Source.External(root), route);
      }
      if (references.readsUnnamedTable()) {
        addSource(new Source.Untracked(root), route);
      }
    }

    private void addSource(Source source, Route route) {
      // The dictionary's own external source covers the inputs whose changes are invisible.
      if (isBelowDictionary
          && (source instanceof Source.Untracked || source instanceof Source.External)) {
        return;
      }
      boolean isFilterIgnored =
          route == Route.VIEW
              && source.isOnShards()
              && tables.findDefinition(source.name()) instanceof TableDefinition relation
              && tables.listDistributedTables(relation).stream()
                  .anyMatch(table -> tables.readShardTables(table).ignoresTableFilters());
      sources.add(
          new SourceAccess(source, isFilterIgnored ? Route.INDIRECT : route, isBelowDefiner));
    }
  }
}
