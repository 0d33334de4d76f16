package dev.shunter.connector.standin;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Map.entry;

import dev.shunter.connector.sql.Aggregation;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.SqlStatement.Binding;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.compensation.CalendarSyntax;
import dev.shunter.connector.sql.compensation.CompensatingDialect;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** DuckDB 2.0 with its default settings. A timestamp with time zone is a TIMESTAMP in UTC. */
final class DuckDbDialect extends CompensatingDialect {
  private static final int MAXIMUM_PRECISION = 38;

  /** Up to this many keys, a list of values beats a semi join (journal/sql-generation.md). */
  private static final int MAXIMUM_LISTED_KEY_COUNT = 8;

  /** DuckDB maps the sharp s to upper case, and lacks the case pairs that Unicode 16 added. */
  private static final String CASE_TEMPLATE =
      "(CASE WHEN regexp_matches(#0, '[%s]') THEN error('case mapping') ELSE %s(#0) END)";

  private static final CalendarSyntax CALENDAR = new DuckDbCalendar();
  private static final Map<String, String> TEMPLATES =
      Map.ofEntries(
          entry("||(text,text)", "CAST(#0 || #1 AS VARCHAR)"),
          entry("length(text)", "CAST(length(#0) AS INTEGER)"),
          entry("char_length(text)", "CAST(length(#0) AS INTEGER)"),
          entry("octet_length(text)", "CAST(strlen(#0) AS INTEGER)"),
          entry(
              "lower(text)",
              CASE_TEMPLATE.formatted(
                  "\\x{1c89}\\x{a7cb}-\\x{a7dc}\\x{10d50}-\\x{10d65}", "lower")),
          entry(
              "upper(text)",
              CASE_TEMPLATE.formatted(
                  "\\x{df}\\x{19b}\\x{264}\\x{1c8a}\\x{a7cd}\\x{a7db}\\x{10d70}-\\x{10d85}",
                  "upper")),
          entry("btrim(text)", "trim(#0, ' ')"),
          entry("ltrim(text)", "ltrim(#0, ' ')"),
          entry("rtrim(text)", "rtrim(#0, ' ')"),
          entry("left(text,int)", "left(#0, #1)"),
          entry("right(text,int)", "right(#0, #1)"),
          entry("strpos(text,text)", "CAST(strpos(#0, #1) AS INTEGER)"),
          entry("position(text,text)", "CAST(strpos(#0, #1) AS INTEGER)"),
          entry("starts_with(text,text)", "starts_with(#0, #1)"),
          entry("replace(text,text,text)", "replace(#0, #1, #2)"),
          entry("substring_in_range(text,int)", "substring(#0, #1)"),
          entry("substring_in_range(text,int,int)", "substring(#0, #1, #2)"));

  DuckDbDialect(@Nullable FragmentArguments arguments) {
    super(arguments, TEMPLATES, CALENDAR);
  }

  /** DuckDB has crashed in dense_rank, on an unknown trigger (journal/differential-testing.md). */
  @Override
  protected SqlExpression translateAggregation(Aggregation call) {
    requireSupport(!call.name().equals("dense_rank"), "dense_rank");
    return super.translateAggregation(call);
  }

  static String formatFailure(String failureCondition, String value) {
    return "(CASE WHEN " + failureCondition + " THEN error('inexact') ELSE " + value + " END)";
  }

  @Override
  protected SqlExpression readColumn(String text, String storageType, Type type) {
    if (storageType.equals(TIMESTAMP_DIFFERENCE)) {
      return new SqlExpression(text, type).withStored(text, storageType);
    }
    boolean isConverted =
        type.kind() == TypeKind.TIMESTAMPTZ
            || (type.kind() == TypeKind.TEXT && !storageType.equals("VARCHAR"));
    return new SqlExpression(isConverted ? formatCast(text, type) : text, type);
  }

  @Override
  protected String formatCast(String text, Type type) {
    return "CAST(" + text + " AS " + formatType(type) + ")";
  }

  @Override
  protected String formatConstant(Constant constant, Type type) {
    Object value = constant.value();
    if (value == null) {
      return formatCast("NULL", type);
    }
    if (constant.isParameter()) {
      return formatCast(bindValue(List.of(constant, type), value, type), type);
    }
    Type textType = type.kind() == TypeKind.TIMESTAMPTZ ? Type.TIMESTAMP : type;
    return formatCast(SqlText.quoteString(TextCodec.format(textType, value, ZoneOffset.UTC)), type);
  }

  @Override
  protected String formatGuard(String failureCondition, String value) {
    return formatFailure(failureCondition, value);
  }

  @Override
  protected String formatIntegerOperation(String symbol, String left, String right, Type type) {
    String operator = symbol.equals("/") ? "//" : symbol;
    if (symbol.equals("/") || symbol.equals("%")) {
      return "(" + formatCast(left, type) + " " + operator + " " + formatCast(right, type) + ")";
    }
    // DuckDB rewrites x * 2 > 0 to x > 0, which loses the overflow; a narrowing cast keeps it.
    String wideType = type.kind() == TypeKind.BIGINT ? "HUGEINT" : "BIGINT";
    return formatCast(
        "CAST(" + left + " AS " + wideType + ") " + operator + " " + formatCast(right, type), type);
  }

  @Override
  protected String formatMembership(SqlExpression value, List<Object> keys) {
    Type type = value.type();
    if (keys.size() > MAXIMUM_LISTED_KEY_COUNT) {
      return "(" + value.text() + " IN (SELECT " + formatUnnest(keys, type) + "))";
    }
    StringJoiner list = new StringJoiner(", ", "(" + value.text() + " IN (", "))");
    keys.forEach(key -> list.add(formatCast(bindValue(List.of(key, type), key, type), type)));
    return list.toString();
  }

  @Override
  protected Relation translateSentTable(SentTable table, String alias) {
    FragmentArguments arguments = getArguments();
    StringJoiner selectList = new StringJoiner(", ", "(SELECT ", ") AS " + alias);
    List<SqlExpression> columns = new ArrayList<>();
    for (int index = 0; index < table.columns().size(); index++) {
      List<@Nullable Object> values =
          arguments == null ? List.of() : readSentColumn(arguments, table.tableIndex(), index);
      Type type = checkSentColumn(table.columns().get(index).type(), values);
      selectList.add(formatUnnest(values, type) + " AS c" + index);
      columns.add(new SqlExpression(alias + ".c" + index, type));
    }
    return new Relation(selectList.toString(), columns);
  }

  @Override
  protected String formatOutput(SqlExpression value) {
    requireDeliverable(value);
    return formatCast(value.text(), value.type());
  }

  @Override
  protected String formatLike(String value, String pattern) {
    return "(" + value + " LIKE " + pattern + " ESCAPE '\\')";
  }

  /** With a guard inside the subquery, one outer row's NULL makes the test NULL for all rows. */
  @Override
  protected boolean isCorrelatedInExact() {
    return false;
  }

  /** DuckDB detects the overflow of its widest type. */
  @Override
  protected int limitPrecision(int precision) {
    return Math.min(precision, MAXIMUM_PRECISION);
  }

  private String formatUnnest(List<? extends @Nullable Object> values, Type type) {
    List<@Nullable Object> elements = new ArrayList<>(values.size());
    values.forEach(value -> elements.add(getWireValue(value)));
    Binding binding = new Binding(Type.createArray(getWireType(type)), _ -> elements);
    String placeholder = getPlaceholders().addBinding(binding, binding);
    return "unnest(CAST(" + placeholder + " AS " + formatType(type) + "[]))";
  }

  private String bindValue(Object key, Object value, Type type) {
    return getPlaceholders()
        .addBinding(key, new Binding(getWireType(type), _ -> getWireValue(value)));
  }

  private static Type getWireType(Type type) {
    return switch (type.kind()) {
      case NUMERIC, VARCHAR, UUID -> Type.TEXT;
      case TIMESTAMPTZ -> Type.TIMESTAMP;
      default -> type;
    };
  }

  private static @Nullable Object getWireValue(@Nullable Object value) {
    return switch (value) {
      case BigDecimal decimal -> decimal.toPlainString();
      case UUID uuid -> uuid.toString();
      case null, default -> value;
    };
  }

  private static String formatType(Type type) {
    return switch (type.kind()) {
      case NUMERIC -> "DECIMAL(" + type.precision() + "," + type.scale() + ")";
      case REAL -> "FLOAT";
      case DOUBLE -> "DOUBLE";
      case TEXT, VARCHAR -> "VARCHAR";
      case TIMESTAMP, TIMESTAMPTZ -> "TIMESTAMP";
      default -> type.kind().getSqlName().toUpperCase(Locale.ROOT);
    };
  }
}
