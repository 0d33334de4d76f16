package dev.shunter.pgcatalog;

import dev.shunter.catalog.Relation;
import dev.shunter.catalog.Relation.Constraint;
import dev.shunter.core.catalog.TableConstraint;
import dev.shunter.core.catalog.TableConstraint.ForeignKey;
import dev.shunter.core.catalog.TableConstraint.PrimaryKey;
import dev.shunter.core.catalog.TableConstraint.UniqueKey;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A key or a foreign key as the catalogs list it for one user.
 *
 * @param referencedKey null unless this is a foreign key; its columns correspond to {@code
 *     columnNames}
 */
record ListedConstraint(
    Relation table,
    Constraint constraint,
    List<String> columnNames,
    @Nullable ListedConstraint referencedKey) {
  private static final Map<String, String> ACTIONS_BY_CODE =
      Map.of(
          "a", "NO ACTION", "r", "RESTRICT", "c", "CASCADE", "n", "SET NULL", "d", "SET DEFAULT");

  static Stream<ListedConstraint> listKeys(Relation table) {
    return table
        .streamKeys()
        .map(key -> new ListedConstraint(table, key, key.definition().columnNames(), null));
  }

  /** Omits a foreign key unless the user may read all columns that it refers to. */
  static Stream<ListedConstraint> listConstraints(SessionContext session, Relation table) {
    List<ListedConstraint> listed = new ArrayList<>();
    for (Constraint constraint : table.constraints()) {
      ListedConstraint key =
          constraint.definition().rule() instanceof ForeignKey rule
              ? findReferencedKey(session, rule)
              : null;
      if (constraint.isKey() || key != null) {
        listed.add(
            new ListedConstraint(table, constraint, constraint.definition().columnNames(), key));
      }
    }
    return listed.stream();
  }

  private static @Nullable ListedConstraint findReferencedKey(
      SessionContext session, ForeignKey rule) {
    Relation target = session.getCatalog().findRelation(rule.schema(), rule.table());
    if (target == null
        || !rule.columnNames().stream()
            .allMatch(name -> session.getUser().canReadColumn(rule.schema(), rule.table(), name))) {
      return null;
    }
    return target
        .findKey(rule.keyName())
        .map(key -> new ListedConstraint(target, key, rule.columnNames(), null))
        .orElse(null);
  }

  static String formatAction(String code) {
    return Objects.requireNonNull(ACTIONS_BY_CODE.get(code));
  }

  String getName() {
    return constraint.definition().name();
  }

  List<ListedColumn> listColumns() {
    return ListedColumn.findColumns(table, columnNames);
  }

  TableConstraint.Rule getRule() {
    return constraint.definition().rule();
  }

  /** Returns the OID of this key's index, or of the referenced key's. */
  long getIndexOid() {
    return (referencedKey == null ? this : referencedKey).constraint.getIndexOid();
  }

  /** Returns false for a unique index without a constraint. */
  boolean isConstraint() {
    return !(getRule() instanceof UniqueKey key && key.isIndexOnly());
  }

  boolean areNullsEqual() {
    return getRule() instanceof UniqueKey key && !key.areNullsDistinct();
  }

  /** Returns the result of {@code pg_get_indexdef}. */
  String formatIndexDefinition() {
    return "CREATE UNIQUE INDEX %s ON %s.%s USING btree %s%s"
        .formatted(
            Quoting.quoteIdentifier(getName()),
            Quoting.quoteIdentifier(table.schema()),
            Quoting.quoteIdentifier(table.name()),
            formatNames(constraint.definition().columnNames()),
            formatNullTreatment());
  }

  /** Returns the result of {@code pg_get_constraintdef}. */
  String formatDefinition(ObjectNames names) {
    TableConstraint definition = constraint.definition();
    String columnList = formatNames(definition.columnNames());
    String deferral =
        (definition.isDeferrable() ? " DEFERRABLE" : "")
            + (definition.isDeferred() ? " INITIALLY DEFERRED" : "");
    return switch (getRule()) {
      case PrimaryKey _ -> "PRIMARY KEY " + columnList + deferral;
      case UniqueKey _ -> "UNIQUE" + formatNullTreatment() + " " + columnList + deferral;
      case ForeignKey rule ->
          "FOREIGN KEY "
              + columnList
              + " REFERENCES "
              + names.formatName(
                  TypeKind.REGCLASS, Objects.requireNonNull(referencedKey).table.oid())
              + formatNames(rule.columnNames())
              + (rule.matchCode().equals("f") ? " MATCH FULL" : "")
              + (rule.updateCode().equals("a")
                  ? ""
                  : " ON UPDATE " + formatAction(rule.updateCode()))
              + (rule.deleteCode().equals("a")
                  ? ""
                  : " ON DELETE " + formatAction(rule.deleteCode()))
              + (rule.deleteColumnNames().isEmpty()
                  ? ""
                  : " " + formatNames(rule.deleteColumnNames()))
              + deferral
              + (rule.isValidated() ? "" : " NOT VALID");
    };
  }

  private String formatNullTreatment() {
    return areNullsEqual() ? " NULLS NOT DISTINCT" : "";
  }

  private static String formatNames(List<String> names) {
    return names.stream().map(Quoting::quoteIdentifier).collect(Collectors.joining(", ", "(", ")"));
  }
}
