package dev.shunter.connector.neo4j.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table in the configuration: the nodes with a label, or the relationships of a type.
 *
 * @param excludedLabel nodes that also have this label are not rows
 * @param startLabel if set, only relationships from such nodes are rows; likewise {@code endLabel}
 * @param columns omitted: discovered by sampling
 * @param primaryKey columns that a uniqueness constraint covers; otherwise it is not used
 * @param version a property that every transaction that changes the table sets to a new value
 * @param appendOnly promises that the elements of the label or type, and the values and labels that
 *     the table reads from them and their endpoints, are never changed or removed
 * @param sequenceProperty an indexed property of an append-only table that is usually larger in
 *     newer rows; it lets a read leave out the rows that are appended meanwhile
 */
public record TableDeclaration(
    @Nullable String label,
    @Nullable String excludedLabel,
    @Nullable String relationship,
    @Nullable String startLabel,
    @Nullable String endLabel,
    List<ColumnDeclaration> columns,
    List<String> primaryKey,
    @Nullable VersionProperty version,
    @Nullable Boolean appendOnly,
    @Nullable String sequenceProperty) {
  /** A property of the few nodes with {@code label}. */
  public record VersionProperty(String label, String property) {}

  public TableDeclaration {
    if (Boolean.TRUE.equals(appendOnly) ? version != null : sequenceProperty != null) {
      throw new IllegalArgumentException(
          "append_only excludes version, and sequence_property needs append_only");
    }
    if ((label == null) == (relationship == null)) {
      throw new IllegalArgumentException("a table needs exactly one of label and relationship");
    }
    boolean usesEndpoints =
        startLabel != null
            || endLabel != null
            || columns.stream().anyMatch(column -> column.getSource() != Source.ENTITY);
    if (label == null ? excludedLabel != null : usesEndpoints) {
      throw new IllegalArgumentException(
          "excluded_label applies to a label only; start_label, end_label and source to a relationship only");
    }
    List<String> names = columns.stream().map(ColumnDeclaration::name).toList();
    if (names.stream().distinct().count() < names.size()) {
      throw new IllegalArgumentException("column names are not unique: " + names);
    }
    if (!names.containsAll(primaryKey)) {
      throw new IllegalArgumentException(
          "primary_key " + primaryKey + " is not among the declared columns " + names);
    }
  }

  /** Describes all the elements of a label or relationship type that no declaration mentions. */
  static TableDeclaration createUndeclared(@Nullable String label, @Nullable String relationship) {
    return new TableDeclaration(
        label, null, relationship, null, null, List.of(), List.of(), null, null, null);
  }

  public boolean isVersioned() {
    return version != null || Boolean.TRUE.equals(appendOnly);
  }

  /** Returns the pattern of all elements of the table's label or relationship type. */
  public String formatEntityPattern(String entity) {
    return createUndeclared(label, relationship).formatPattern(entity, "", "");
  }

  /** Returns the label or the relationship type of an element, or null if it has any. */
  public @Nullable String getName(Source source) {
    return switch (source) {
      case ENTITY -> label == null ? relationship : label;
      case START -> startLabel;
      case END -> endLabel;
    };
  }

  public boolean isNode(Source source) {
    return label != null || source != Source.ENTITY;
  }

  /** Returns the pattern of the table's rows, with these variables; a node uses only the first. */
  public String formatPattern(String entity, String start, String end) {
    String element = formatElement(entity, Source.ENTITY);
    return label != null
        ? "(" + element + ")"
        : "("
            + formatElement(start, Source.START)
            + ")-["
            + element
            + "]->("
            + formatElement(end, Source.END)
            + ")";
  }

  /** Returns the narrowest patterns around the table's rows that have at most one node label. */
  public List<String> listCountedPatterns() {
    String element = formatElement("", Source.ENTITY);
    return label != null
        ? List.of("(" + element + ")")
        : List.of(
            "(%s)-[%s]->()".formatted(formatElement("", Source.START), element),
            "()-[%s]->(%s)".formatted(element, formatElement("", Source.END)));
  }

  private String formatElement(String variable, Source source) {
    String name = getName(source);
    return name == null ? variable : variable + ":" + CypherNames.quoteName(name);
  }
}
