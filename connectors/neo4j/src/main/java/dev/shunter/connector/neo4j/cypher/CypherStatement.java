package dev.shunter.connector.neo4j.cypher;

import dev.shunter.connector.neo4j.schema.GraphIndex;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.connector.neo4j.schema.UniqueKey;
import dev.shunter.connector.neo4j.schema.UnknownProperties;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameter values.
 *
 * @param streamText the text of the same statement with a record per row, whose only field lists
 *     its values
 * @param isSearch whether it searches an index or element ids
 * @param searchedIndexes the indexes whose values the statement compares without a type check
 * @param uniqueKeys the constraints on which the statement or its query may rely
 * @param sequenceBounds the parameters, null by default, above which the rows of a table with a
 *     sequence property are left out
 * @param divisibleParameter a list of keys whose disjoint parts yield disjoint parts of the result
 */
public record CypherStatement(
    String text,
    String streamText,
    Map<String, @Nullable Object> parameters,
    List<Output> outputs,
    boolean isSearch,
    Set<GraphIndex> searchedIndexes,
    Set<UniqueKey> uniqueKeys,
    List<TableDeclaration> tables,
    Map<String, TableDeclaration> sequenceBounds,
    @Nullable String divisibleParameter) {
  private static final String PART_PARAMETER = "part";
  private static final int MINIMUM_KEY_COUNT_PER_PART = 1500;
  private static final int MAXIMUM_PART_COUNT = 8;
  private static final int BYTE_COUNT_PER_VALUE = 32;

  /** Tests whether the result is a {@link RowList}. */
  public boolean isRowList() {
    return !text.equals(streamText);
  }

  /** Returns the rows of a complete result, or throws {@link RowList.OverflowException}. */
  public List<?> unpackRows(List<List<?>> records) {
    return isRowList()
        ? RowList.unpackRows(records.getFirst())
        : records.stream().map(List::getFirst).toList();
  }

  /** Returns statements for parts of a long list of keys, or else only this statement. */
  public List<CypherStatement> splitByKeys() {
    if (divisibleParameter == null
        || !(parameters.get(divisibleParameter) instanceof List<?> allKeys)
        || allKeys.size() < 2 * MINIMUM_KEY_COUNT_PER_PART) {
      return List.of(this);
    }
    List<?> keys = allKeys.stream().distinct().toList();
    int partCount = Math.clamp(keys.size() / MINIMUM_KEY_COUNT_PER_PART, 1, MAXIMUM_PART_COUNT);
    int partSize = Math.ceilDiv(keys.size(), partCount);
    List<CypherStatement> parts = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += partSize) {
      parts.add(
          createPart(
              divisibleParameter, keys.subList(start, Math.min(keys.size(), start + partSize))));
    }
    return parts;
  }

  static String formatPartPredicate(String nodeVariable) {
    return "id(%s) %% $%2$s[0] = $%2$s[1]".formatted(nodeVariable, PART_PARAMETER);
  }

  /** Returns the parts of a statement that has the predicate of {@link #formatPartPredicate}. */
  List<CypherStatement> splitByNodes(int desiredCount) {
    long partCount = Math.min(desiredCount, MAXIMUM_PART_COUNT);
    return LongStream.range(0, partCount)
        .mapToObj(index -> createPart(PART_PARAMETER, List.of(partCount, index)))
        .toList();
  }

  private CypherStatement createPart(String parameterName, List<?> value) {
    Map<String, @Nullable Object> values = new HashMap<>(parameters);
    values.put(parameterName, value);
    return new CypherStatement(
        text,
        streamText,
        values,
        outputs,
        isSearch,
        searchedIndexes,
        uniqueKeys,
        tables,
        sequenceBounds,
        null);
  }

  public long estimateByteCount() {
    long valueCount = outputs.size();
    for (Object value : parameters.values()) {
      valueCount += value instanceof List<?> elements ? elements.size() : 1;
    }
    return valueCount * BYTE_COUNT_PER_VALUE + text.length() + streamText.length();
  }

  /**
   * A column of the result.
   *
   * @param storedColumn the column that is returned as stored, or null for a computed value
   * @param scale a computed numeric value arrives as an integer, multiplied by 10 to this power
   * @param completeTable if not null, the row has a further value after those of all outputs: the
   *     {@link UnknownProperties} of this table's element, whose id this output is
   */
  public record Output(
      Type type,
      @Nullable StoredColumn storedColumn,
      int scale,
      @Nullable GraphTable completeTable) {
    /** Returns the boxed value. A stored value that does not fit its column raises HV004. */
    public @Nullable Object decodeValue(@Nullable Object value, String backendName) {
      if (value == null && (storedColumn == null || !storedColumn.isKey())) {
        return null;
      }
      if (storedColumn == null
          && type.kind() == TypeKind.NUMERIC
          && value instanceof Long unscaledValue) {
        return BigDecimal.valueOf(unscaledValue, scale);
      }
      Object converted = GraphValues.convertValue(value, type);
      if (converted != null) {
        return converted;
      }
      if (storedColumn == null) {
        throw new PushdownRejectedException(
            backendName, "a computed value is outside the range of type " + type);
      }
      if (value instanceof Map<?, ?> placeholder) {
        throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "column %s holds a value of Neo4j's type %s, which Bolt 5 does not transfer"
                    .formatted(storedColumn.qualifiedName(), placeholder.get("originalType")))
            .withHint("Select the other columns, or declare the table's columns without it.");
      }
      throw new MismatchException(storedColumn, type);
    }
  }
}
