package dev.shunter.core.inference;

import java.util.List;
import java.util.Map;

/**
 * The committed columns of one table, in order of their first occurrence.
 *
 * @param dormantPaths by name, for each name that has no column; the path of a renamed column's
 *     former name is empty
 * @param ignoresOtherFields true only in the scan of a query that no further column could change
 */
public record InferredColumns(
    SchemaKey key,
    List<InferredColumn> columns,
    Map<String, String> dormantPaths,
    boolean ignoresOtherFields) {
  /** The column {@code name} reads the field at {@code path}. */
  public record InferredColumn(String name, String path, String typeName) {}

  public InferredColumns ignoreOtherFields() {
    return new InferredColumns(key, columns, dormantPaths, true);
  }

  /** Each query hashes its tables' handles. */
  @Override
  public int hashCode() {
    return key.hashCode();
  }
}
