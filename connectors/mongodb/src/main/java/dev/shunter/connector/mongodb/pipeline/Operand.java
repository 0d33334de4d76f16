package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createCall;

import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.Field.Encoding;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;

/**
 * A value at some stage of a pipeline.
 *
 * @param raw the aggregation expression of the value as {@code field} stores it; may be missing
 * @param hasPath whether it lies at the field's path, where a query or a sort can address it
 */
record Operand(Template raw, Field field, boolean hasPath) {
  static Operand createStored(Field field) {
    return new Operand(
        Template.create(Field.createExpression(field.path())), field, !field.hasLiteralName());
  }

  static Operand createComputed(Template expression, Type type, boolean isNullable) {
    return new Operand(expression, Field.createComputed(type, isNullable), false);
  }

  /** Tests whether the value is a field of the current document, which a decoder can read. */
  boolean isStored() {
    return hasPath || field.hasLiteralName();
  }

  Type getType() {
    return field.type();
  }

  /** Returns the comparable SQL value, which may be missing instead of null. */
  Template getValue() {
    UnsupportedException.require(field.isComparable());
    return field.encoding() == Encoding.OBJECT_ID ? createCall("$toString", raw) : raw;
  }

  /** Returns the value in a form that may be mixed with others of its kind, and decoded as that. */
  Template getSelfContainedValue() {
    return getType().kind() == TypeKind.NUMERIC ? NumberFunctions.toExactDecimal(this) : getValue();
  }

  /** Returns a two-valued test. In BSON order, a missing value and null precede all others. */
  Template testPresence() {
    UnsupportedException.require(field.isComparable());
    return field.isNullable() ? createCall("$gt", raw, Template.NULL) : Template.create(true);
  }

  /** Returns {@code expression} where this operand is not NULL, and null elsewhere. */
  Template guardNull(Template expression) {
    return field.isNullable()
        ? createCall("$cond", testPresence(), expression, Template.NULL)
        : expression;
  }
}
