package dev.shunter.connector.postgresql;

import static dev.shunter.connector.postgresql.PostgresValues.hasCommonCollation;
import static dev.shunter.connector.postgresql.PostgresValues.isCollatable;
import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.Aggregation;
import dev.shunter.connector.sql.IntegerRange;
import dev.shunter.connector.sql.SqlDialect;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.SqlStatement.Binding;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.type.Types;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** PostgreSQL is the reference, so only locales, settings and a database's own types need care. */
final class PostgresDialect extends SqlDialect {
  /** The types whose values are equal whenever their casts to text are. */
  private static final Set<TypeKind> PARSED_KEY_KINDS =
      EnumSet.of(
          TypeKind.ENUM,
          TypeKind.CITEXT,
          TypeKind.BPCHAR,
          TypeKind.UUID,
          TypeKind.INET,
          TypeKind.CIDR);

  /** The built-in types whose arrays PostgreSQL can hash. */
  private static final Set<TypeKind> HASHED_ELEMENT_KINDS =
      EnumSet.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.TEXT,
          TypeKind.VARCHAR,
          TypeKind.BPCHAR,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.INTERVAL,
          TypeKind.UUID,
          TypeKind.BYTEA,
          TypeKind.INET,
          TypeKind.CIDR,
          TypeKind.JSONB);

  private static final int AMBIGUOUS_OID = 0;

  private final DatabaseProfile profile;
  private final PostgresValues values;
  private final StatementRequirements requirements;
  private final VersionRules versionRules;
  private final Map<Type, Integer> typeOids = new HashMap<>();

  /** The operand of each generated cast from one of {@link #PARSED_KEY_KINDS} to text. */
  private final Map<SqlExpression, SqlExpression> operandsByCast = new HashMap<>();

  private final boolean isKeyNarrowed;
  private final @Nullable PageRange pageRange;
  private @Nullable String citextSchema;

  /**
   * @param isKeyNarrowed whether integer keys are bound in the type of their column, which
   *     PostgreSQL needs to hash them. Binding then fails for a key outside that type.
   */
  PostgresDialect(
      DatabaseProfile profile,
      List<PostgresTable> tables,
      boolean isKeyNarrowed,
      @Nullable PageRange pageRange) {
    this.profile = profile;
    this.isKeyNarrowed = isKeyNarrowed;
    this.pageRange = pageRange;
    values = new PostgresValues(profile);
    requirements = new StatementRequirements(profile);
    versionRules = new VersionRules(profile.majorVersion(), requirements);
    for (PostgresTable table : tables) {
      table
          .typeOids()
          .forEach(
              (type, oid) ->
                  typeOids.merge(
                      type, oid, (first, second) -> first.equals(second) ? first : AMBIGUOUS_OID));
      if (table.citextSchema() != null) {
        citextSchema = table.citextSchema();
      }
      if (!table.definition().isSelfContained()) {
        requirements.requireTimeZone();
      }
    }
    typeOids.values().removeIf(oid -> oid == AMBIGUOUS_OID);
  }

  StatementRequirements getRequirements() {
    return requirements;
  }

  /** Returns the backend's OIDs of the enum and citext types that parameters can have. */
  Map<Type, Integer> getTypeOids() {
    return typeOids;
  }

  @Override
  protected SqlTable getSqlTable(Table table) {
    return PostgresTable.getHandle(table).sqlTable();
  }

  @Override
  protected SqlExpression readColumn(String text, String storageType, Type type) {
    if (type.containsKind(TypeKind.OPAQUE)) {
      requirements.requireTimeZone();
    }
    return values.readColumn(text, storageType, type);
  }

  @Override
  protected SqlExpression translateConstant(Constant constant, Type type) {
    Type boundType = type.kind() == TypeKind.UNKNOWN ? Type.TEXT : type.withoutModifiers();
    Object value = constant.value();
    requireSupport(VersionRules.isRepresentable(profile.majorVersion(), value), "this value");
    String text;
    if (constant.isParameter()
        || PostgresValues.isBackendType(type)
        || type.containsKind(TypeKind.MONEY)
        || (value instanceof List<?> elements && elements.stream().anyMatch(Objects::isNull))) {
      text =
          addBinding(
              List.of(constant, boundType), boundType, arguments -> getValue(constant, arguments));
    } else {
      text =
          (value == null
                  ? "NULL"
                  : PostgresValues.quoteString(TextCodec.format(type, value, ZoneOffset.UTC)))
              + "::"
              + values.formatType(boundType);
    }
    return values.createValue(text, type).withConstant(constant);
  }

  @Override
  protected SqlExpression translateCall(String name, List<SqlExpression> arguments, Type type) {
    if (PostgresFunctions.KEYWORD_FUNCTIONS.contains(name)) {
      checkOrdering(type);
    }
    return new PostgresCalls(values, requirements)
        .translateCall(name, versionRules.adaptCall(name, arguments, type), type);
  }

  /** Without Unicode's case mappings, a folded text is still compared exactly with ASCII text. */
  @Override
  protected @Nullable SqlExpression translateNestedCall(
      Expression expression, Function<Expression, SqlExpression> translator) {
    String operator =
        switch (expression) {
          case Expression.Comparison comparison -> comparison.operator().getSymbol();
          case Expression.Call call -> call.function().getName();
          default -> "";
        };
    if (profile.hasBuiltinCollation()
        || !profile.isUtf8()
        || !Set.of("=", "<>", "~~").contains(operator)) {
      return null;
    }
    List<Expression> operands = Expressions.getChildren(expression);
    return operands.getFirst() instanceof Expression.Call(var function, var arguments, _)
            && Set.of("lower", "upper").contains(function.getName())
            && Types.isString(arguments.getFirst().type())
        ? new PostgresCalls(values, requirements)
            .compareFoldedText(
                function.getName(),
                translator.apply(arguments.getFirst()),
                operator,
                translator.apply(operands.getLast()))
        : null;
  }

  @Override
  protected SqlExpression translateCast(SqlExpression operand, Type type) {
    requireSupport(!operand.type().containsKind(TypeKind.RECORD), "a cast of a record");
    // Lengths and bytes of text differ in another encoding.
    requireSupport(
        profile.isUtf8()
            || type.equals(Type.TEXT)
            || !(isCollatable(operand.type()) || isCollatable(type)),
        "a cast of text in another encoding than UTF-8");
    requireSupport(
        !(isCollatable(operand.type()) && type.containsKind(TypeKind.TIMESTAMPTZ)),
        "a cast of text that can name a time zone");
    if (type.kind() == TypeKind.ARRAY && operand.getKind() != TypeKind.ARRAY) {
      requirements.requireArrayInput();
    }
    if (isCollatable(operand.type()) && Casts.containsDateTime(type)) {
      requirements.recordDateInput();
    }
    for (Type castType : List.of(operand.type(), type)) {
      requirements.recordOperand(castType);
      if (isCollatable(operand.type()) || isCollatable(type)) {
        requirements.requireTextForm(castType);
      }
    }
    if (operand.getKind() == TypeKind.VARCHAR
        && type.equals(Type.TEXT)
        && operand.stored() != null) {
      return values
          .createValue(operand.text() + "::" + values.formatType(type), type)
          .withStored(
              operand.getStoredText() + "::" + values.formatType(type),
              operand.stored().storageType());
    }
    boolean isArray = operand.getKind() == TypeKind.ARRAY;
    String source = versionRules.adaptCast(operand, type).text();
    if (Types.isPaddedOpaque(isArray ? operand.type().getElementType() : operand.type())) {
      source += isArray ? "::pg_catalog.bpchar[]" : "::pg_catalog.bpchar";
    }
    SqlExpression cast = values.createValue(source + "::" + values.formatType(type), type);
    if (type.equals(Type.TEXT)
        && PARSED_KEY_KINDS.contains(operand.getKind())
        && isComparable(operand.type())) {
      operandsByCast.put(cast, operand);
    }
    return cast;
  }

  @Override
  protected SqlExpression translateComparison(
      ComparisonOperator operator, SqlExpression left, SqlExpression right) {
    checkComparison(operator, left.type());
    if (operator == ComparisonOperator.NOT_DISTINCT
        && left.constant() == null
        && right.constant() == null
        && findHashedType(left.type(), right.type()) instanceof Type elementType) {
      // IS NOT DISTINCT FROM joins by a nested loop. Arrays are hashed, and their NULLs are equal.
      Type type = Type.createArray(elementType);
      return formatOperation(
          ComparisonOperator.EQUAL,
          type,
          translateArray(List.of(left), type).text(),
          translateArray(List.of(right), type).text());
    }
    boolean isStored =
        (operator == ComparisonOperator.EQUAL && hasCommonCollation(left, right))
            || (PostgresValues.hasBytewiseCollation(left) && right.constant() != null)
            || (PostgresValues.hasBytewiseCollation(right) && left.constant() != null);
    SqlExpression comparison =
        formatOperation(
            operator,
            left.type(),
            isStored ? left.getStoredText() : left.text(),
            isStored ? right.getStoredText() : right.text());
    return operator == ComparisonOperator.EQUAL
        ? addIndexCondition(comparison, left, right)
        : comparison;
  }

  @Override
  protected boolean canHashNullSafeKey(Type left, Type right) {
    return findHashedType(left, right) != null;
  }

  /**
   * Returns a type that holds all values of both types, and whose arrays can be hashed, or null.
   */
  private static @Nullable Type findHashedType(Type left, Type right) {
    if (left.kind() == right.kind()) {
      return HASHED_ELEMENT_KINDS.contains(left.kind()) ? left.withoutModifiers() : null;
    }
    if (Types.isInteger(left) && Types.isInteger(right)) {
      return Type.BIGINT;
    }
    return Set.of(left.kind(), right.kind()).equals(Set.of(TypeKind.TEXT, TypeKind.VARCHAR))
        ? Type.TEXT
        : null;
  }

  @Override
  protected SqlExpression translateArrayComparison(
      ComparisonOperator operator, boolean isAll, SqlExpression value, SqlExpression array) {
    checkComparison(operator, value.type());
    boolean isStored = operator == ComparisonOperator.EQUAL && hasCommonCollation(value, array);
    String keys = isStored ? array.getStoredText() : array.text();
    if (isKeyNarrowed
        && array.constant() != null
        && array.constant().isParameter()
        && Types.isInteger(value.type())
        && value.getKind() != array.type().getElementType().kind()) {
      keys = bindKeysAs(array.constant().parameterIndex(), Type.of(value.getKind()));
    }
    SqlExpression comparison =
        formatOperation(
            operator,
            value.type(),
            isStored ? value.getStoredText() : value.text(),
            (isAll ? "ALL (" : "ANY (") + keys + ")");
    return operator == ComparisonOperator.EQUAL && !isAll
        ? addIndexCondition(comparison, value, array)
        : comparison;
  }

  @Override
  protected String formatMembershipOperator(Type type) {
    checkComparison(ComparisonOperator.EQUAL, type);
    return type.kind() == TypeKind.CITEXT || values.needsQualifiedComparisons(type)
        ? formatOperator(ComparisonOperator.EQUAL, type) + " ANY"
        : "IN";
  }

  @Override
  protected SqlExpression prepareGroupKey(SqlExpression key) {
    checkComparison(ComparisonOperator.EQUAL, key.type());
    return key;
  }

  @Override
  protected SqlExpression translateArray(List<SqlExpression> elements, Type type) {
    List<String> texts =
        elements.stream()
            .map(element -> element.constant() == null ? element.text() : element.getStoredText())
            .toList();
    boolean isInferred = PostgresValues.isBackendType(type) && !elements.isEmpty();
    return values.createValue(
        "(ARRAY["
            + String.join(", ", texts)
            + (isInferred ? "]" : "]::" + values.formatType(type.withoutModifiers()))
            + ")",
        type);
  }

  @Override
  protected SqlExpression translateAggregation(Aggregation call) {
    String name = call.name();
    List<SqlExpression> arguments = call.arguments();
    arguments.forEach(
        argument -> requireSupport(!argument.type().containsKind(TypeKind.RECORD), name));
    versionRules.recordOperation(call.type());
    String schemaName = "pg_catalog";
    String text;
    if (PostgresFunctions.ORDERED_SET_FUNCTIONS.contains(name)) {
      List<SqlExpression> direct = arguments.subList(0, arguments.size() - 1);
      requireSupport(
          !call.ordering().isEmpty() && direct.stream().allMatch(value -> value.constant() != null),
          name);
      text = SqlText.joinTexts(", ", direct) + ") WITHIN GROUP (ORDER BY " + call.ordering();
    } else {
      requireSupport(PostgresFunctions.AGGREGATE_FUNCTIONS.contains(name), name);
      if (name.equals("min") || name.equals("max")) {
        checkOrdering(call.type());
        schemaName = call.type().kind() == TypeKind.CITEXT ? getCitextSchema() : schemaName;
      }
      text =
          (call.isDistinct() ? "DISTINCT " : "")
              + (arguments.isEmpty() && name.equals("count") ? "*" : "")
              + formatArguments(call)
              + (call.ordering().isEmpty() ? "" : " ORDER BY " + call.ordering());
    }
    String filter = call.filter() == null ? "" : " FILTER (WHERE " + call.filter().text() + ")";
    String result = schemaName + "." + name + "(" + text + ")" + filter + call.overClause();
    return isCollatable(call.type())
            && arguments.stream().anyMatch(PostgresValues::hasBytewiseCollation)
        ? new SqlExpression(values.collateBytewise(result), call.type())
        : values.createValue(result, call.type());
  }

  /** An index serves min and max, and the sort keys of a DISTINCT call must be its arguments. */
  private static String formatArguments(Aggregation call) {
    boolean isOrdered =
        call.name().equals("min")
            || call.name().equals("max")
            || (call.isDistinct() && !call.ordering().isEmpty());
    return call.arguments().stream()
        .map(isOrdered ? PostgresValues::getOrderedText : SqlExpression::text)
        .collect(Collectors.joining(", "));
  }

  @Override
  protected Relation translateSentTable(SentTable table, String alias) {
    StringJoiner arrays = new StringJoiner(", ");
    StringJoiner names = new StringJoiner(", ");
    List<SqlExpression> columns = new ArrayList<>();
    for (int index = 0; index < table.columns().size(); index++) {
      int columnIndex = index;
      Type type = table.columns().get(index).type();
      requireSupport(type.kind() != TypeKind.ARRAY && type.kind() != TypeKind.UNKNOWN, "the type");
      arrays.add(
          addBinding(
              List.of(table.tableIndex(), index),
              Type.createArray(type.withoutModifiers()),
              arguments -> readSentColumn(arguments, table.tableIndex(), columnIndex)));
      names.add("c" + index);
      columns.add(values.createValue(alias + ".c" + index, type));
    }
    // With several arrays, the unqualified name is syntax for the built-in function.
    String function = columns.size() == 1 ? "pg_catalog.unnest(" : "unnest(";
    return new Relation(function + arrays + ") AS " + alias + "(" + names + ")", columns);
  }

  @Override
  protected String formatLimit(SqlExpression count, SqlExpression offset) {
    return " LIMIT " + count.text() + (offset.isNullConstant() ? "" : " OFFSET " + offset.text());
  }

  /**
   * The estimator looks through a LIMIT, and applies an operator such as LIKE to a column's sampled
   * values, those of hidden rows included. Numbers and times have no such operator that can fail.
   */
  @Override
  protected SqlExpression hideStatistics(SqlExpression value) {
    if (value.constant() != null
        || value.getKind().getStorage() != Storage.OBJECT
        || value.getKind() == TypeKind.NUMERIC
        || value.getKind() == TypeKind.UUID) {
      return value;
    }
    SqlExpression hidden = new SqlExpression("coalesce(" + value.text() + ")", value.type());
    return value.stored() == null
        ? hidden
        : hidden.withStored(
            "coalesce(" + value.getStoredText() + ")", value.stored().storageType());
  }

  @Override
  protected String formatRowCount(SqlExpression rowCount) {
    requireSupport(rowCount.constant() != null, "a frame offset that is not constant");
    return rowCount.text();
  }

  @Override
  protected String formatSortKey(SqlExpression key, boolean isDescending, boolean isNullsFirst) {
    checkOrdering(key.type());
    return formatOrdering(PostgresValues.getOrderedText(key), isDescending, isNullsFirst);
  }

  @Override
  protected List<String> getScanConditions(Scan scan, String alias) {
    return pageRange == null ? List.of() : List.of(pageRange.formatCondition(alias));
  }

  @Override
  protected boolean isEvaluationErrorReported() {
    return true;
  }

  /**
   * Lets an index serve {@code column::text = keys}, by adding an implied condition on the bare
   * column. With {@code OR NULL}, which PostgreSQL drops in a WHERE clause, that condition never
   * changes the result.
   */
  private SqlExpression addIndexCondition(
      SqlExpression comparison, SqlExpression cast, SqlExpression keys) {
    SqlExpression column = operandsByCast.get(cast);
    Constant constant = keys.constant();
    if (column == null || constant == null) {
      return comparison;
    }
    Type keyType = column.type().withoutModifiers();
    String parsedKeys =
        addBinding(
            List.of("parsed keys", constant, keyType),
            Type.createArray(keyType),
            arguments -> parseKeys(getValue(constant, arguments), keyType));
    SqlExpression implied =
        formatOperation(
            ComparisonOperator.EQUAL, keyType, column.getStoredText(), "ANY (" + parsedKeys + ")");
    return SqlExpression.createPredicate(
        "((" + implied.text() + " OR NULL) AND " + comparison.text() + ")");
  }

  /** Converts a text or an array of texts to {@code keyType}. */
  private static List<Object> parseKeys(@Nullable Object texts, Type keyType) {
    List<Object> keys = new ArrayList<>();
    for (Object element : texts instanceof List<?> list ? list : Collections.singletonList(texts)) {
      try {
        if (element instanceof String text) {
          keys.add(TextCodec.parse(keyType, text, ZoneOffset.UTC));
        }
      } catch (SqlException _) {
        // No value of the type has this text.
      }
    }
    return keys;
  }

  static @Nullable Object getValue(Constant constant, FragmentArguments arguments) {
    return constant.isParameter()
        ? arguments.context().parameters().get(constant.parameterIndex())
        : constant.value();
  }

  private String addBinding(
      Object key, Type type, Function<FragmentArguments, @Nullable Object> reader) {
    if (!typeOids.containsKey(type)) {
      values.formatType(type);
    }
    return getPlaceholders().addBinding(key, new Binding(type, reader));
  }

  /** Tests whether a column of {@code type} can be compared with a parameter. */
  private boolean isComparable(Type type) {
    return !PostgresValues.isBackendType(type)
        || (typeOids.containsKey(type) && (type.kind() != TypeKind.CITEXT || citextSchema != null));
  }

  private SqlExpression formatOperation(
      ComparisonOperator operator, Type type, String left, String right) {
    boolean isNullSafe =
        operator == ComparisonOperator.DISTINCT || operator == ComparisonOperator.NOT_DISTINCT;
    if (isNullSafe && values.needsQualifiedComparisons(type)) {
      // IS DISTINCT FROM cannot name the schema of its operator.
      return SqlExpression.createPredicate(
          "(%scoalesce(%s, %s IS NULL AND %s IS NULL))"
              .formatted(
                  operator == ComparisonOperator.DISTINCT ? "NOT " : "",
                  formatOperation(ComparisonOperator.EQUAL, type, left, right).text(),
                  left,
                  right));
    }
    return SqlExpression.createPredicate(
        "(" + left + " " + formatOperator(operator, type) + " " + right + ")");
  }

  /** Outside the search path, an unqualified operator would compare citext as text. */
  private String formatOperator(ComparisonOperator operator, Type type) {
    if (type.kind() != TypeKind.CITEXT) {
      return values.needsQualifiedComparisons(type)
          ? PostgresValues.qualifyOperator(operator.getSymbol())
          : operator.getSymbol();
    }
    requireSupport(
        operator != ComparisonOperator.DISTINCT && operator != ComparisonOperator.NOT_DISTINCT,
        "IS DISTINCT FROM on citext");
    return "OPERATOR(" + getCitextSchema() + "." + operator.getSymbol() + ")";
  }

  private String getCitextSchema() {
    if (citextSchema == null) {
      throw new UnsupportedPushdownException("citext without USAGE on its schema");
    }
    return citextSchema;
  }

  private void checkComparison(ComparisonOperator operator, Type type) {
    requireSupport(!type.containsKind(TypeKind.RECORD), "a comparison of records");
    switch (operator) {
      case EQUAL, NOT_EQUAL, DISTINCT, NOT_DISTINCT -> {}
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> checkOrdering(type);
    }
  }

  /** Strings inside jsonb always compare by the database's default collation. */
  private void checkOrdering(Type type) {
    requireSupport(!type.containsKind(TypeKind.RECORD), "the order of records");
    boolean isJsonb = type.containsKind(TypeKind.JSONB);
    requireSupport(profile.isBytewise() || !isJsonb, "the order of jsonb");
    requireSupport(profile.isUtf8() || !(isJsonb || isCollatable(type)), "text order");
  }

  private String bindKeysAs(int parameterIndex, Type keyType) {
    Binding binding =
        new Binding(
            Type.createArray(keyType),
            arguments -> {
              Object keys = arguments.context().parameters().get(parameterIndex);
              if (keys instanceof List<?> elements) {
                for (Object key : elements) {
                  requireSupport(
                      key == null || IntegerRange.contains(keyType, (Long) key), "a key");
                }
              }
              return keys;
            });
    return getPlaceholders().addBinding(List.of(parameterIndex, keyType), binding);
  }
}
