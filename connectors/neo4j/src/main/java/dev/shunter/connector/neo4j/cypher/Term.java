package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import org.jspecify.annotations.Nullable;

/**
 * A SQL value in Cypher.
 *
 * @param text an expression that needs no parentheses and yields a valid value of the type or
 *     fails; null if the value can only be returned as stored. A float is finite, and a numeric
 *     value is an integer that is multiplied by 10 to the power {@code scale}.
 * @param uncheckedText present if the value can be returned without checks, as decoding checks it
 * @param origin present if the value is a stored column
 */
record Term(
    Type type,
    @Nullable String text,
    int scale,
    @Nullable String uncheckedText,
    @Nullable Origin origin) {
  /** A stored column of the element that {@code variable} is bound to. */
  record Origin(String variable, boolean isNode, StoredColumn column) {
    boolean isNodeId() {
      return isNode && column.isElementId();
    }

    String formatAccess() {
      return column.formatAccess(variable);
    }
  }

  Term(Type type, String text) {
    this(type, text, 0, null, null);
  }

  Term(Type type, String text, int scale) {
    this(type, text, scale, null, null);
  }

  TypeKind getKind() {
    return type.kind();
  }

  boolean isElementId() {
    return origin != null && origin.column.isElementId();
  }

  String getText() {
    requireSupport(text != null, "an operation on a value of this type");
    return requireNonNull(text);
  }

  /** Returns a value that Cypher orders as SQL does, except that it puts -0.0 before 0.0. */
  String getOrderedText() {
    return getKind() == TypeKind.TEXT ? Guards.checkTextOrder(getText()) : getText();
  }

  /** Returns a value that Cypher orders as SQL does. Adding 0.0 replaces -0.0 with 0.0. */
  String getComparedText() {
    return getKind() == TypeKind.DOUBLE ? "(" + getText() + " + 0.0)" : getOrderedText();
  }

  String getOutputText() {
    return uncheckedText == null ? getText() : uncheckedText;
  }

  /** Returns this value under a variable that holds the result of {@link #getText}. */
  Term rename(String variable) {
    return new Term(type, variable, scale);
  }
}
