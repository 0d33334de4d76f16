package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.neo4j.bolt.Structure;
import dev.shunter.connector.neo4j.schema.GraphIndex;
import dev.shunter.connector.neo4j.schema.GraphTypes;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.connector.neo4j.schema.UniqueKey;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The variables and parameters of one statement. Every user value travels as a parameter. */
final class StatementContext {
  /** Encloses a variable until the end of translation. No quoted name holds this character. */
  private static final char VARIABLE_DELIMITER = '\0';

  private static final int MAXIMUM_HIDDEN_LIST_SIZE = 100;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long NANOS_PER_MICRO = 1000;

  private final @Nullable FragmentArguments arguments;
  private final Map<String, @Nullable Object> parameters =
      new HashMap<>(Map.of(Guards.ZERO_PARAMETER, 0L));
  private final Map<String, String> mergedVariables = new HashMap<>();
  private final Set<GraphIndex> searchedIndexes = new HashSet<>();
  private final Set<UniqueKey> uniqueKeys = new HashSet<>();
  private final List<TableDeclaration> tables = new ArrayList<>();
  private final Map<String, TableDeclaration> sequenceBounds = new HashMap<>();
  private final List<String> searchedKeyLists = new ArrayList<>();
  private int variableCount;
  private boolean isSearch;

  /** Without {@code arguments}, translation assumes ordinary values and only tests support. */
  StatementContext(@Nullable FragmentArguments arguments) {
    this.arguments = arguments;
  }

  static boolean isConstant(Expression expression) {
    return !Expressions.containsMatch(expression, Expression.ColumnReference.class::isInstance)
        && ExpressionProperties.getVolatility(expression) != Volatility.VOLATILE;
  }

  static void requireOperable(Type type) {
    requireSupport(GraphTypes.isOperable(type), "an operation on a value of this type");
  }

  List<Batch> getSentTable(int tableIndex) {
    return arguments == null ? List.of() : arguments.tables().get(tableIndex);
  }

  /** Returns a constant's value, or {@code typicalValue} if it is not known yet. */
  @Nullable Object evaluateConstant(Expression expression, @Nullable Object typicalValue) {
    if (expression instanceof Expression.Literal literal) {
      return literal.value();
    }
    requireSupport(isConstant(expression), "this argument, unless it is constant,");
    if (arguments == null) {
      return typicalValue;
    }
    try {
      return expression instanceof Expression.Parameter parameter
          ? arguments.context().parameters().get(parameter.index())
          : ExpressionCompiler.evaluateConstant(expression, arguments.context());
    } catch (SqlException exception) {
      throw new UnsupportedPushdownException("a constant that raises an error");
    }
  }

  /** Adds a parameter with a PackStream value, and returns its reference. */
  String addParameter(@Nullable Object value) {
    String name = "p" + parameters.size();
    parameters.put(name, value);
    return "$" + name;
  }

  /**
   * Adds a list of keys. Neo4j compiles a statement again for each power of ten of a list's size,
   * so a short list is nested in another, which hides its size; see journal/neo4j-compilation.md.
   */
  String addKeyList(List<@Nullable Object> keys) {
    return keys.size() <= MAXIMUM_HIDDEN_LIST_SIZE
        ? addParameter(List.of(keys)) + "[0]"
        : addParameter(keys);
  }

  /** Notes that an index is searched for the keys of {@code reference}, and every row has one. */
  void addSearchedKeyList(String reference) {
    if (parameters.get(reference.substring(1)) instanceof List<?>) {
      searchedKeyLists.add(reference.substring(1));
    }
  }

  /** Returns the PackStream form of a boxed value; a numeric one is multiplied by 10^scale. */
  static @Nullable Object encodeValue(@Nullable Object value, Type type, int scale) {
    if (value == null) {
      return null;
    }
    Object encoded =
        switch (type.kind()) {
          case DOUBLE -> Double.isFinite((Double) value) ? value : null;
          case NUMERIC -> {
            BigInteger unscaled = ((BigDecimal) value).setScale(scale).unscaledValue();
            yield unscaled.bitLength() < Long.SIZE ? Long.valueOf(unscaled.longValue()) : null;
          }
          case DATE -> Structure.create(Structure.DATE, value);
          case TIMESTAMP ->
              Structure.create(
                  Structure.LOCAL_DATE_TIME,
                  Math.floorDiv((Long) value, MICROS_PER_SECOND),
                  Math.floorMod((Long) value, MICROS_PER_SECOND) * NANOS_PER_MICRO);
          default -> value;
        };
    requireSupport(
        encoded instanceof Structure
            ? GraphValues.convertValue(encoded, type) != null
            : encoded != null,
        "an infinite or very large value");
    return encoded;
  }

  String createVariable() {
    return VARIABLE_DELIMITER + "v" + variableCount++ + VARIABLE_DELIMITER;
  }

  /** Makes two variables one, so that two patterns share a node. */
  void mergeVariables(String variable, String replacement) {
    String root = resolveVariable(variable);
    String replacementRoot = resolveVariable(replacement);
    if (!root.equals(replacementRoot)) {
      mergedVariables.put(root, replacementRoot);
    }
  }

  /** {@code index} is null for a search by element id. */
  void addSearchedIndex(@Nullable GraphIndex index) {
    isSearch = true;
    if (index != null) {
      searchedIndexes.add(index);
    }
  }

  void addUniqueKey(UniqueKey key) {
    uniqueKeys.add(key);
  }

  void addTable(TableDeclaration table) {
    tables.add(table);
  }

  /** Returns the reference of a parameter in {@link CypherStatement#sequenceBounds}. */
  String addSequenceBound(TableDeclaration table) {
    String reference = addParameter(null);
    sequenceBounds.put(reference.substring(1), table);
    return reference;
  }

  /** If {@code isRowWise}, the result for all keys is the union of those for each key. */
  CypherStatement createStatement(
      String streamText,
      @Nullable String rowListText,
      List<CypherStatement.Output> outputs,
      boolean isRowWise) {
    String resolvedText = resolveVariables(streamText);
    return new CypherStatement(
        rowListText == null ? resolvedText : resolveVariables(rowListText),
        resolvedText,
        parameters,
        outputs,
        isSearch,
        searchedIndexes,
        uniqueKeys,
        tables,
        sequenceBounds,
        isRowWise && searchedKeyLists.size() == 1 ? searchedKeyLists.getFirst() : null);
  }

  private String resolveVariables(String text) {
    StringBuilder resolved = new StringBuilder(text.length());
    int offset = 0;
    for (int start = text.indexOf(VARIABLE_DELIMITER);
        start >= 0;
        start = text.indexOf(VARIABLE_DELIMITER, offset)) {
      int end = text.indexOf(VARIABLE_DELIMITER, start + 1) + 1;
      String variable = resolveVariable(text.substring(start, end));
      resolved.append(text, offset, start).append(variable, 1, variable.length() - 1);
      offset = end;
    }
    return resolved.append(text, offset, text.length()).toString();
  }

  private String resolveVariable(String variable) {
    String replacement = mergedVariables.get(variable);
    return replacement == null ? variable : resolveVariable(replacement);
  }
}
