package dev.shunter.sql.syntax;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * INSERT, UPDATE or DELETE as written.
 *
 * @param columnNames the columns that get values; for INSERT, none means the first ones
 */
public record Write(
    List<Query.CommonTable> commonTables,
    FromItem.NamedRelation table,
    List<Term.Name> columnNames,
    Rows rows,
    Options options)
    implements Command {
  /** Where the values, or the rows to delete, come from. */
  public sealed interface Rows {}

  /** VALUES or DEFAULT VALUES of INSERT; an empty value stands for DEFAULT. */
  public record InsertedValues(List<List<Optional<Term>>> rows) implements Rows {}

  public record InsertedQuery(Query query) implements Rows {}

  /** UPDATE, or DELETE if there are no {@code values}; an empty value stands for DEFAULT. */
  public record ChangedRows(List<Optional<Term>> values, List<FromItem> from, @Nullable Term where)
      implements Rows {}

  /**
   * The clauses that apply after the rows are computed.
   *
   * @param conflictColumnNames null without ON CONFLICT DO NOTHING, and empty if it covers all keys
   * @param returningText the select list of RETURNING
   */
  public record Options(
      @Nullable String alias,
      boolean overridesIdentity,
      @Nullable List<String> conflictColumnNames,
      @Nullable String returningText) {
    public static final Options NONE = new Options(null, false, null, null);
  }
}
