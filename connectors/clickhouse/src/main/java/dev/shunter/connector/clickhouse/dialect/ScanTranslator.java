package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.clickhouse.catalog.ClickHouseTable.getHandle;
import static dev.shunter.connector.clickhouse.catalog.ClickHouseTable.getSqlTable;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.http.ServerErrorException;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.Pin;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.plan.PlanNode.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats the scans of one statement, with the checks and restrictions that its session adds. */
public final class ScanTranslator {
  private static final Pattern STORING_ENGINE = Pattern.compile(".*MergeTree|.*Log|Memory");

  private record KeyHint(int columnIndex, List<KeyRange> ranges) {}

  private final ServerSettings settings;
  private final Map<Source, Pin> pins;
  private final Map<Scan, List<KeyHint>> hints = new IdentityHashMap<>(2);
  private final Map<String, List<String>> outerConditions = new HashMap<>();
  private final Set<String> statementSettings = new LinkedHashSet<>();
  private final Set<String> viewFilters = new LinkedHashSet<>();
  private @Nullable String sampleCondition;

  public ScanTranslator(ServerSettings settings, Map<Source, Pin> pins) {
    this.settings = settings;
    this.pins = pins;
  }

  /** Tests whether a statement hides, or fails on, the later inserts that {@code access} meets. */
  public static boolean isPinnable(SourceAccess access, ServerSettings settings) {
    return access.source() instanceof Source.ListedParts
        || access.source() instanceof Source.ScannedParts
        || (access.source() instanceof Source.Versioned && isFilterable(access, settings));
  }

  private static boolean isFilterable(SourceAccess access, ServerSettings settings) {
    return switch (access.route()) {
      case DIRECT -> true;
      case VIEW -> access.source().isAtomic() && settings.allowsTableFilters();
      case INDIRECT -> false;
    };
  }

  /** Lets ClickHouse skip the granules outside {@code ranges}, where no row passes the filter. */
  public void addKeyRanges(Scan scan, int columnIndex, List<KeyRange> ranges) {
    hints.computeIfAbsent(scan, _ -> new ArrayList<>()).add(new KeyHint(columnIndex, ranges));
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
    if (!viewFilters.isEmpty()) {
      clause.add("additional_table_filters = {" + String.join(", ", viewFilters) + "}");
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
    String restored =
        settings.formatRestoredSettings(!STORING_ENGINE.matcher(table.sqlTable().kind()).matches());
    List<String> conditions = listConditions(scan, alias);
    Pin pin = collectPins(table, conditions);
    boolean readsAllColumns = table.merging() == ClickHouseTable.RowMerging.FINAL_WITH_ALL_COLUMNS;
    if (pin == null && restored.isEmpty() && !readsAllColumns) {
      outerConditions.put(alias, conditions);
      return item;
    }
    if (readsAllColumns) {
      conditions.add("NOT ignore(*)");
    }
    // A hint is evaluated once per part, and a filter also once per row.
    if (pin != null) {
      if (pin.source().isAtomic()
          && !pin.token().parts().isEmpty()
          && settings.findExactHintSettings() instanceof List<String> assignments) {
        statementSettings.addAll(assignments);
        conditions.add("indexHint(" + pin.formatCondition() + ")");
      } else if (table.isFinal() && !pin.source().isAtomic()) {
        // A condition with the shard's name selects no parts, and WHERE would follow FINAL.
        item += " PREWHERE " + pin.formatCondition();
      } else {
        conditions.add(pin.formatCondition());
      }
    }
    StringJoiner columns = new StringJoiner(", ").setEmptyValue("1");
    scan.columnIndexes().stream()
        .distinct()
        .forEach(index -> columns.add(formatColumn(scan, index, alias)));
    return "(SELECT %s FROM %s%s%s) AS %s"
        .formatted(
            columns,
            item,
            conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions),
            restored.isEmpty() ? "" : " SETTINGS " + restored,
            alias);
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
    if (!scan.columns().isEmpty()) {
      conditions.add(formatTypeCheck(scan, alias));
      if (!getHandle(scan.table()).hasExactIndex()) {
        // An index cannot decide this condition, so ClickHouse reads the rows to count them.
        conditions.add(
            "NOT ignore(" + formatColumn(scan, scan.columnIndexes().getFirst(), alias) + ")");
      }
    }
    hints
        .getOrDefault(scan, List.of())
        .forEach(hint -> conditions.add(formatHint(scan, hint, alias)));
    return conditions;
  }

  /**
   * Returns the pin of {@code table} itself. Its other pins become view filters or {@code
   * conditions}.
   */
  private @Nullable Pin collectPins(ClickHouseTable table, List<String> conditions) {
    Pin ownPin = null;
    for (SourceAccess access : table.sources()) {
      if (pins.get(access.source()) instanceof Pin pin && isPinnable(access, settings)) {
        if (access.route() == SourceAccess.Route.DIRECT) {
          ownPin = pin;
        } else if (!isFilterable(access, settings)) {
          conditions.add(pin.formatAssertion());
        } else {
          viewFilters.add(
              quoteText(pin.source().name().toString()) + ": " + quoteText(pin.formatCondition()));
        }
      }
    }
    return ownPin;
  }

  /** ClickHouse folds this condition before it plans, so it fails even if no row would be read. */
  private static String formatTypeCheck(Scan scan, String alias) {
    StringJoiner actual = new StringJoiner(", ", "toTypeName(tuple(", "))");
    StringJoiner expected = new StringJoiner(", ", "Tuple(", ")");
    for (int index : scan.columnIndexes()) {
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

  private static String formatHint(Scan scan, KeyHint hint, String alias) {
    SqlExpression key =
        ClickHouseValues.readColumn(
            formatColumn(scan, hint.columnIndex, alias),
            NativeType.unmarkKeyOperand(
                getSqlTable(scan.table()).storageTypes().get(hint.columnIndex)),
            scan.table().columns().get(hint.columnIndex).type());
    StringJoiner text = new StringJoiner(" OR ", "indexHint(", ")").setEmptyValue("FALSE");
    hint.ranges.forEach(range -> text.add(formatRange(key, range)));
    return text.toString();
  }

  private static String formatColumn(Scan scan, int columnIndex, String alias) {
    return alias + "." + quoteName(scan.table().columns().get(columnIndex).name());
  }

  private static String formatRange(SqlExpression key, KeyRange range) {
    if (range.maximumKey() == Long.MAX_VALUE) {
      return formatBound(key, ComparisonOperator.GREATER_OR_EQUAL, range.minimumKey());
    }
    return range.minimumKey() == range.maximumKey()
        ? formatBound(key, ComparisonOperator.EQUAL, range.minimumKey())
        : formatBound(key, ComparisonOperator.GREATER_OR_EQUAL, range.minimumKey())
            + " AND "
            + formatBound(key, ComparisonOperator.LESS_OR_EQUAL, range.maximumKey());
  }

  private static String formatBound(SqlExpression key, ComparisonOperator operator, long bound) {
    SqlExpression constant =
        new SqlExpression(ClickHouseValues.formatLiteral(bound, key.type()), key.type())
            .withConstant(Constant.createLiteral(bound));
    return ClickHouseComparisons.formatComparison(operator, key, constant);
  }
}
