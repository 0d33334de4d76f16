package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.clickhouse.catalog.ClickHouseTable.getHandle;
import static dev.shunter.connector.clickhouse.catalog.ClickHouseTable.getSqlTable;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.catalog.TablePruning;
import dev.shunter.connector.clickhouse.catalog.ViewQuery;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.http.ServerErrorException;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.Pin;
import dev.shunter.connector.clickhouse.snapshot.SessionSnapshot.Restriction;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats the scans of one statement, with the checks and restrictions that its session adds. */
public final class ScanTranslator {
  private static final Pattern STORING_ENGINE = Pattern.compile(".*MergeTree|.*Log|Memory");

  private static final String BARRIER = " LIMIT " + Long.MAX_VALUE;

  /** A condition on a column, given the column's SQL; null if there is none. */
  private record KeyHint(int columnIndex, Function<String, @Nullable String> formatter) {}

  private final ServerSettings settings;
  private final Map<Source, Pin> pins;
  private final Map<Scan, List<KeyHint>> hints = new IdentityHashMap<>(2);
  private final Map<String, List<String>> outerConditions = new HashMap<>();
  private final Set<String> statementSettings = new LinkedHashSet<>();
  private final Map<Source, String> viewFilters = new LinkedHashMap<>();
  private final Map<TableName, String> shardFilters = new LinkedHashMap<>();
  private boolean mayHaveShards;
  private @Nullable String sampleCondition;

  public ScanTranslator(ServerSettings settings, Map<Source, Pin> pins) {
    this.settings = settings;
    this.pins = pins;
    statementSettings.addAll(settings.listProjectionSettings());
  }

  /** Returns how a statement hides, or fails on, the later inserts that {@code access} meets. */
  public static Restriction findRestriction(SourceAccess access, ServerSettings settings) {
    if (access.route() == SourceAccess.Route.DICTIONARY) {
      return Restriction.NONE;
    }
    Source source = access.source();
    boolean hasParts =
        source instanceof Source.ListedParts || source instanceof Source.ScannedParts;
    if ((hasParts || source instanceof Source.Versioned) && isFilterable(access, settings)) {
      return Restriction.FILTER;
    }
    if (!hasParts) {
      return source instanceof Source.Replicas ? Restriction.EARLY_ASSERTION : Restriction.NONE;
    }
    return source.isAtomic() && !access.isBelowDefiner() && settings.isStorageSnapshotShared()
        ? Restriction.ASSERTION
        : Restriction.EARLY_ASSERTION;
  }

  /** On shards, a view's filter follows FINAL, which may have dropped a pinned row by then. */
  private static boolean isFilterable(SourceAccess access, ServerSettings settings) {
    return switch (access.route()) {
      case DIRECT, VIEW_QUERY -> true;
      case VIEW ->
          settings.allowsTableFilters()
              && (access.source().isAtomic()
                  || (access.source() instanceof Source.ScannedParts parts
                      && parts.isOnShards()
                      && !parts.isFinalPossible()));
      case INDIRECT, DICTIONARY -> false;
    };
  }

  /** Lets ClickHouse skip the granules outside {@code ranges}, where no row passes the filter. */
  public void addKeyRanges(Scan scan, int columnIndex, List<KeyRange> ranges) {
    String storageType = NativeType.unmarkKeyOperand(getStorageType(scan, columnIndex));
    addHint(
        scan,
        columnIndex,
        column -> {
          SqlExpression key =
              ClickHouseValues.readColumn(
                  column, storageType, scan.table().columns().get(columnIndex).type());
          StringJoiner text = new StringJoiner(" OR ").setEmptyValue("FALSE");
          ranges.forEach(range -> text.add(KeyConditions.formatRange(key, range)));
          return text.toString();
        });
  }

  /** Tests whether the statement's filters cannot reach the keys of {@code scan}, but hints can. */
  public boolean needsKeyComparisons(Scan scan) {
    return needsCacheBarrier(scan) && !needsIndexBarrier(scan);
  }

  /** Adds that all rows which pass the filter compare in the column with one of {@code values}. */
  public void addKeyComparison(
      Scan scan, int columnIndex, ComparisonOperator operator, List<?> values) {
    TableColumn key = scan.table().columns().get(columnIndex);
    if (!getHandle(scan.table()).pruning().nonKeyColumns().contains(key.name())) {
      addHint(
          scan,
          columnIndex,
          column ->
              KeyConditions.formatComparisons(
                  ClickHouseValues.readColumn(
                      column, getStorageType(scan, columnIndex), key.type()),
                  operator,
                  values));
    }
  }

  private void addHint(Scan scan, int columnIndex, Function<String, @Nullable String> formatter) {
    if (isPrunable(scan, columnIndex) && !needsIndexBarrier(scan)) {
      hints.computeIfAbsent(scan, _ -> new ArrayList<>()).add(new KeyHint(columnIndex, formatter));
    }
  }

  private static String getStorageType(Scan scan, int columnIndex) {
    return getSqlTable(scan.table()).storageTypes().get(columnIndex);
  }

  /** Tests whether ClickHouse may see conditions on the column when it selects granules. */
  private boolean isPrunable(Scan scan, int columnIndex) {
    TablePruning pruning = getHandle(scan.table()).pruning();
    String column = scan.table().columns().get(columnIndex).name();
    return !pruning.inexactColumns().contains(column)
        && ((settings.canDisableStatistics() && !pruning.overridesSettings())
            || !pruning.nonKeyColumns().contains(column));
  }

  /**
   * Tests whether the scan must be below a LIMIT, which keeps every condition, order and aggregate
   * from skipping indexes, projections and MongoDB. A sample need not be exact.
   */
  private boolean needsIndexBarrier(Scan scan) {
    TablePruning pruning = getHandle(scan.table()).pruning();
    boolean usesIndexes =
        pruning.hasIndexes() && (!settings.canDisableIndexes() || pruning.overridesSettings());
    return (usesIndexes || pruning.needsTextIndexes() || pruning.readsMongoDb())
        && sampleCondition == null;
  }

  /**
   * Tests whether a LIMIT must keep the statement's conditions from the query condition cache, or
   * its expressions from shards with other types.
   */
  private boolean needsCacheBarrier(Scan scan) {
    TablePruning pruning = getHandle(scan.table()).pruning();
    boolean usesCache =
        pruning.readsParts()
            && (!settings.canDisableConditionCache() || pruning.overridesSettings());
    return (usesCache || pruning.convertsShardColumns())
        && !scan.columns().isEmpty()
        && sampleCondition == null;
  }

  private boolean needsBarrier(Scan scan) {
    return needsIndexBarrier(scan) || needsCacheBarrier(scan);
  }

  /** Restricts the statement's only scan by a condition on its virtual columns. */
  public void setSampleCondition(String condition) {
    sampleCondition = condition;
  }

  public void addSettings(List<String> assignments) {
    statementSettings.addAll(assignments);
  }

  /** Returns the clause that ends the statement, once all its scans are formatted. */
  String formatSettingsClause() {
    StringJoiner clause = new StringJoiner(", ", " SETTINGS ", "").setEmptyValue("");
    statementSettings.forEach(clause::add);
    Map<TableName, String> filters = new LinkedHashMap<>(shardFilters);
    viewFilters.forEach(
        (source, condition) -> {
          // Shards receive the setting too, and can have a table with the name of a local one.
          String filter =
              mayHaveShards && !source.isForwardedToShards()
                  ? "if(shardNum() = 0, " + condition + ", 1)"
                  : condition;
          filters.merge(source.name(), filter, (first, second) -> first + " AND " + second);
        });
    if (!filters.isEmpty()) {
      StringJoiner entries = new StringJoiner(", ", "additional_table_filters = {", "}");
      filters.forEach(
          (name, filter) -> entries.add(quoteText(name.toString()) + ": " + quoteText(filter)));
      clause.add(entries.toString());
    }
    return clause.toString();
  }

  ServerSettings getSettings() {
    return settings;
  }

  /** Returns a subquery if a clause must apply to the table alone. */
  String formatFromItem(Scan scan, String alias) {
    ClickHouseTable table = getHandle(scan.table());
    String item = table.sqlTable().sqlName() + " AS " + alias + (table.isFinal() ? " FINAL" : "");
    boolean isStored = STORING_ENGINE.matcher(table.sqlTable().kind()).matches();
    String restored =
        settings.formatRestoredSettings(
            !isStored, table.pruning().needsTextIndexes(), table.pruning().ignoredIndexNames());
    requireExactJson(scan);
    shardFilters.putAll(table.shardFilters());
    List<String> conditions = listConditions(scan, alias);
    Pin pin = collectPins(table, conditions);
    boolean readsAllColumns = table.merging() == ClickHouseTable.RowMerging.FINAL_WITH_ALL_COLUMNS;
    // Without a subquery, ClickHouse would send a join with a Distributed table to its shards.
    if (pin == null
        && isStored
        && !needsBarrier(scan)
        && restored.isEmpty()
        && !readsAllColumns
        && scan.columnIndexes().stream().allMatch(index -> isPrunable(scan, index))) {
      outerConditions.put(alias, conditions);
      return item;
    }
    if (readsAllColumns) {
      // The asterisk omits MATERIALIZED columns.
      StringJoiner columns = new StringJoiner(", ", "NOT ignore(", ")").add("*");
      table.computedColumns().stream()
          .sorted()
          .forEach(column -> columns.add(alias + "." + quoteName(column)));
      conditions.add(columns.toString());
    }
    // A hint is evaluated once per part, and a filter also once per row.
    if (pin != null) {
      if (table.viewQuery() instanceof ViewQuery query) {
        item =
            query.formatSubquery(KeyConditions.hideFromCache(pin.formatCondition()))
                + " AS "
                + alias;
      } else if (pin.source().isAtomic()
          && !needsBarrier(scan)
          && !pin.token().parts().isEmpty()
          && settings.findExactHintSettings() instanceof List<String> assignments) {
        statementSettings.addAll(assignments);
        conditions.add("indexHint(" + pin.formatCondition() + ")");
      } else if (table.isFinal() && !pin.source().isAtomic()) {
        // A condition with the shard's name selects no parts, and WHERE would follow FINAL.
        item += " PREWHERE " + pin.formatCondition();
      } else if (needsKeyComparisons(scan)
          && (pin.source().isOnShards() || pin.source() instanceof Source.Versioned)) {
        // Other pins select parts, so that every row which is read passes them.
        conditions.add(KeyConditions.hideFromCache(pin.formatCondition()));
      } else {
        conditions.add(pin.formatCondition());
      }
    }
    // Even a condition on parts can select a projection, unless the scan has FINAL.
    boolean filtersAboveBarrier =
        needsIndexBarrier(scan)
            && (!table.isFinal() || (pin == null && table.pruning().readsMongoDb()));
    return formatSubquery(scan, alias, item, conditions, restored, filtersAboveBarrier)
        + " AS "
        + alias;
  }

  private String formatSubquery(
      Scan scan,
      String alias,
      String item,
      List<String> conditions,
      String restoredSettings,
      boolean filtersAboveBarrier) {
    StringJoiner columns = new StringJoiner(", ").setEmptyValue("1");
    StringJoiner outerColumns = new StringJoiner(", ").setEmptyValue("1");
    boolean hasHiddenColumn = false;
    for (int index : new LinkedHashSet<>(scan.columnIndexes())) {
      String column = formatColumn(scan, index, alias);
      String name = quoteName(scan.table().columns().get(index).name());
      if (isPrunable(scan, index)) {
        columns.add(column);
        outerColumns.add(name);
      } else {
        // For shards, ClickHouse expands an ALIAS column to "expression AS name", so that no other
        // expression of the same SELECT may have that name.
        columns.add(ClickHouseValues.hideFromPruning(column) + " AS _hidden_" + index);
        outerColumns.add("_hidden_" + index + " AS " + name);
        hasHiddenColumn = true;
      }
    }
    String condition = conditions.isEmpty() ? "TRUE" : String.join(" AND ", conditions);
    String settingsClause = restoredSettings.isEmpty() ? "" : " SETTINGS " + restoredSettings;
    if (filtersAboveBarrier) {
      // A Merge table over shards rejects a column that is constant only on the configured server.
      return "(SELECT %s FROM (SELECT %s, materialize(%s) AS _is_selected FROM %s%s%s) WHERE _is_selected)"
          .formatted(outerColumns, columns, condition, item, BARRIER, settingsClause);
    }
    String subquery =
        "(SELECT %s FROM %s%s%s%s)"
            .formatted(
                columns,
                item,
                conditions.isEmpty() ? "" : " WHERE " + condition,
                needsBarrier(scan) ? BARRIER : "",
                settingsClause);
    return hasHiddenColumn ? "(SELECT %s FROM %s)".formatted(outerColumns, subquery) : subquery;
  }

  private void requireExactJson(Scan scan) {
    for (int index : scan.columnIndexes()) {
      TableColumn column = scan.table().columns().get(index);
      if (column.type().kind() == TypeKind.JSON) {
        ClickHouseJson.requireDefaultOutput(
            column.name(),
            getSqlTable(scan.table()).storageTypes().get(index),
            settings.listFixedJsonSettings());
      }
    }
  }

  /** Returns the conditions that {@link #formatFromItem} left to the enclosing WHERE clause. */
  List<String> getOuterConditions(String alias) {
    return outerConditions.getOrDefault(alias, List.of());
  }

  private List<String> listConditions(Scan scan, String alias) {
    List<String> conditions = new ArrayList<>();
    if (sampleCondition != null) {
      conditions.add(sampleCondition);
    }
    Set<Integer> checkedIndexes = new LinkedHashSet<>(scan.columnIndexes());
    checkedIndexes.addAll(getHandle(scan.table()).distinguishingColumnIndexes());
    if (!checkedIndexes.isEmpty()) {
      conditions.add(formatTypeCheck(scan, checkedIndexes, alias));
    }
    if (!scan.columns().isEmpty() && !getHandle(scan.table()).hasExactIndex()) {
      // An index cannot decide this condition, so ClickHouse reads the rows to count them.
      conditions.add(
          "NOT ignore(" + formatColumn(scan, scan.columnIndexes().getFirst(), alias) + ")");
    }
    for (KeyHint hint : hints.getOrDefault(scan, List.of())) {
      if (hint.formatter.apply(formatColumn(scan, hint.columnIndex, alias))
          instanceof String text) {
        conditions.add(
            needsCacheBarrier(scan)
                ? KeyConditions.hideFromCache("(" + text + ")")
                : "indexHint(" + text + ")");
      }
    }
    return conditions;
  }

  /**
   * Returns the pin of {@code table} itself. Its other pins become view filters or {@code
   * conditions}.
   */
  private @Nullable Pin collectPins(ClickHouseTable table, List<String> conditions) {
    Pin ownPin = null;
    for (SourceAccess access : table.sources()) {
      mayHaveShards |= mayReadShards(access.source());
      Restriction restriction = findRestriction(access, settings);
      if (!(pins.get(access.source()) instanceof Pin pin) || restriction == Restriction.NONE) {
        continue;
      }
      if (pin.formatIdentityCheck() instanceof String check) {
        conditions.add(check);
      }
      if (access.route() == SourceAccess.Route.DIRECT
          || access.route() == SourceAccess.Route.VIEW_QUERY) {
        ownPin = pin;
      } else if (restriction == Restriction.FILTER) {
        viewFilters.put(pin.source(), pin.formatCondition());
      } else {
        conditions.add(pin.formatAssertion());
        if (pin.source().isOnShards() && settings.allowsTableFilters()) {
          viewFilters.putIfAbsent(pin.source(), pin.formatReplicaCheck());
        }
      }
    }
    return ownPin;
  }

  /** The table function of a view is an untracked or an external source. */
  private static boolean mayReadShards(Source source) {
    return source instanceof Source.ShardLayouts
        || source instanceof Source.Untracked
        || source instanceof Source.External;
  }

  /** ClickHouse folds this condition before it plans, so it fails even if no row would be read. */
  private static String formatTypeCheck(Scan scan, Set<Integer> columnIndexes, String alias) {
    StringJoiner actual = new StringJoiner(", ", "toTypeName(tuple(", "))");
    StringJoiner expected = new StringJoiner(", ", "Tuple(", ")");
    for (int index : columnIndexes) {
      actual.add(formatColumn(scan, index, alias));
      expected.add(
          NativeType.unmarkKeyOperand(getSqlTable(scan.table()).storageTypes().get(index)));
    }
    // toTypeName prints a named tuple on several lines.
    boolean isMultiline =
        expected.toString().lastIndexOf("Tuple(") > 0 || expected.toString().contains("Nested(");
    return "toUInt8(if(%s = %s, '1', '%s'))"
        .formatted(
            isMultiline ? "replaceRegexpAll(" + actual + ", '[ \\n]', '')" : actual,
            quoteText(
                isMultiline ? expected.toString().replaceAll("[ \\n]", "") : expected.toString()),
            ServerErrorException.TYPE_CHECK_TEXT);
  }

  private static String formatColumn(Scan scan, int columnIndex, String alias) {
    return alias + "." + quoteName(scan.table().columns().get(columnIndex).name());
  }
}
