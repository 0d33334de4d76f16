package dev.shunter.sql;

import dev.shunter.sql.Statement.ViewName;
import dev.shunter.sql.syntax.TypeName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement that creates or changes a table or schema of Shunter, or renames or comments a
 * relation.
 */
public sealed interface TableCommand {
  /** INSERT, UPDATE or DELETE; the query's template has the {@link TableWrite}. */
  record WriteRows() implements TableCommand {}

  /** COPY FROM STDIN, with options as in {@link Statement.CopyOut}. */
  record CopyIn(ViewName name, List<String> columnNames, Map<String, String> options)
      implements TableCommand {}

  record Create(Header header, List<Element> elements) implements TableCommand {}

  /** CREATE TABLE AS or SELECT INTO; {@code columnNames} are those of the first columns. */
  record CreateAs(Header header, List<String> columnNames, boolean hasData)
      implements TableCommand {}

  /** ALTER TABLE with ADD of columns and constraints. */
  record AddElements(ViewName name, boolean isMissingAllowed, List<Element> elements)
      implements TableCommand {}

  /** The relation of an ALTER. As in PostgreSQL, ALTER TABLE accepts any kind. */
  record AlterTarget(RelationKind kind, ViewName name, boolean isMissingAllowed) {
    public String formatTag() {
      return "ALTER " + kind.getSql();
    }
  }

  /** ALTER with RENAME TO. */
  record Rename(AlterTarget target, String newName) implements TableCommand {}

  /** ALTER with OWNER TO. An empty name stands for the current user. */
  record ChangeOwner(AlterTarget target, String newOwner) implements TableCommand {}

  /** REASSIGN OWNED, with names as in {@link ChangeOwner}. */
  record ReassignOwned(List<String> oldOwners, String newOwner) implements TableCommand {}

  /**
   * COMMENT on a relation, or if {@code kind} is null on its column {@code columnName}.
   *
   * @param columnName empty for the relation itself
   * @param text empty to remove the comment
   */
  record Comment(@Nullable RelationKind kind, ViewName name, String columnName, String text)
      implements TableCommand {}

  record CreateSchema(String name, boolean isExistingAllowed) implements TableCommand {}

  record DropSchema(List<String> names, boolean isMissingAllowed, boolean isCascading)
      implements TableCommand {}

  record CreateIndex(ViewName tableName, boolean isExistingAllowed, Index index)
      implements TableCommand {}

  record DropIndex(List<ViewName> names, boolean isMissingAllowed) implements TableCommand {}

  record Drop(
      List<ViewName> names,
      boolean isMaterializedView,
      boolean isMissingAllowed,
      boolean isCascading)
      implements TableCommand {
    public String formatTag() {
      return isMaterializedView ? "DROP MATERIALIZED VIEW" : "DROP TABLE";
    }
  }

  /** CREATE MATERIALIZED VIEW, whose query is not yet analyzed. */
  record CreateMaterializedView(
      Header header,
      List<String> columnNames,
      @Nullable String refreshInterval,
      StatementText query,
      boolean hasData)
      implements TableCommand {}

  /** REFRESH MATERIALIZED VIEW. */
  record Refresh(ViewName name, boolean hasData) implements TableCommand {}

  /** ALTER MATERIALIZED VIEW, which sets {@code refresh_interval}, or resets it to null. */
  record SetRefreshInterval(
      ViewName name, boolean isMissingAllowed, @Nullable String refreshInterval)
      implements TableCommand {}

  record Truncate(List<ViewName> names, boolean restartsIdentity) implements TableCommand {}

  /** ANALYZE of named tables, which tools send after a load. */
  record Analyze(List<ViewName> names) implements TableCommand {}

  /** The clauses that all forms of CREATE TABLE share. */
  record Header(
      ViewName name, boolean isTemporary, boolean isExistingAllowed, CommitAction commitAction) {}

  enum RelationKind {
    TABLE,
    VIEW,
    MATERIALIZED_VIEW;

    public String getSql() {
      return name().replace('_', ' ');
    }
  }

  /** The value of ON COMMIT. */
  enum CommitAction {
    PRESERVE_ROWS,
    DELETE_ROWS,
    DROP
  }

  /** A column or a constraint. A column's own keys and checks are elements that follow it. */
  sealed interface Element {}

  record ColumnClause(
      String name,
      TypeName type,
      boolean isNotNull,
      @Nullable String defaultText,
      Identity identity)
      implements Element {}

  /** {@code LIKE source}, which stands for the columns of another relation. */
  record LikeClause(ViewName source) implements Element {}

  /** A key or an index; {@code name} is empty if it is to be generated. */
  record Index(String name, IndexKind kind, List<String> columnNames, boolean areNullsDistinct)
      implements Element {}

  /** A CHECK constraint; {@code name} is empty if it is to be generated. */
  record Check(String name, String conditionText) implements Element {}

  enum IndexKind {
    PRIMARY_KEY,
    UNIQUE_CONSTRAINT,
    UNIQUE_INDEX,
    PLAIN_INDEX
  }

  /** How a column is numbered. */
  enum Identity {
    NONE,
    SERIAL,
    BY_DEFAULT,
    ALWAYS
  }
}
