package dev.shunter.sql.binder;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.TypeCategory;

/**
 * The output of a query, beyond which neither a COLLATE clause nor a conflict has an effect. A plan
 * alone does not tell such a column from one that the binder added, which keeps both.
 */
enum QueryOutput implements CollationMarker {
  COLUMN,
  /**
   * The value of a scalar subquery, whose conflict the other operand of an operation cannot
   * resolve.
   */
  SCALAR_VALUE;

  /** Returns {@code value} itself if it can have neither an explicit collation nor a conflict. */
  Expression markValue(Expression value, BindingContext context) {
    boolean needsMarker =
        context.hasCollations()
            && TypeCategory.classify(value.type().getScalarType()) == TypeCategory.STRING
            && !(value instanceof Expression.ColumnReference(var column)
                && context.getReferencedColumns().contains(column));
    return needsMarker ? createCall(value) : value;
  }

  @Override
  public Collation deriveCollation(Collation operandCollation) {
    return this == COLUMN
        ? operandCollation.toColumnCollation()
        : operandCollation.withStrength(Collation.Strength.IMPLICIT);
  }
}
