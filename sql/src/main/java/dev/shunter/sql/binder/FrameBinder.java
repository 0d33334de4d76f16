package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.WindowCall.BoundKind;
import dev.shunter.core.plan.WindowCall.Exclusion;
import dev.shunter.core.plan.WindowCall.Unit;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.binder.Pending.FrameEnd;
import dev.shunter.sql.binder.Pending.OrderItem;
import dev.shunter.sql.binder.Pending.WindowFrame;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.WindowDefinition;
import dev.shunter.sql.syntax.WindowDefinition.FrameBound;
import dev.shunter.sql.syntax.WindowDefinition.FrameClause;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;

/** Binds window frames. Literal distances become part of the template, and are validated here. */
final class FrameBinder {
  private static final WindowFrame DEFAULT_FRAME =
      new WindowFrame(
          Unit.RANGE,
          new FrameEnd(BoundKind.UNBOUNDED_PRECEDING, null),
          new FrameEnd(BoundKind.CURRENT_ROW, null),
          Exclusion.NO_OTHERS);

  private final TermBinder terms;

  FrameBinder(TermBinder terms) {
    this.terms = terms;
  }

  WindowFrame bindFrame(WindowDefinition window, List<OrderItem> ordering) {
    FrameClause frame = window.frame();
    if (frame == null) {
      return DEFAULT_FRAME;
    }
    if (frame.unit() == Unit.GROUPS && ordering.isEmpty()) {
      throw createError(
          SqlState.WINDOWING_ERROR, window.offset(), "GROUPS mode requires an ORDER BY clause");
    }
    return new WindowFrame(
        frame.unit(),
        bindEnd(frame.unit(), frame.start(), ordering, true),
        bindEnd(frame.unit(), frame.end(), ordering, false),
        frame.exclusion());
  }

  private FrameEnd bindEnd(Unit unit, FrameBound bound, List<OrderItem> ordering, boolean isStart) {
    Term term = bound.distance();
    if (term == null) {
      return new FrameEnd(bound.kind(), null);
    }
    Expression distance = terms.bindInClause(Clause.LIMIT, term);
    if (Expressions.collectColumns(distance).stream()
        .anyMatch(column -> terms.scope.block().findPending(column) != null)) {
      throw createUnsupported(term.offset(), "a subquery as a frame offset");
    }
    if (Constants.hasColumns(distance)
        && !terms
            .scope
            .findProvidingBlock(Expressions.collectColumns(distance))
            .equals(terms.scope.block())) {
      throw createUnsupported(term.offset(), "a column of an outer query as a frame offset");
    }
    if (Constants.hasColumns(distance)) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          term.offset(),
          "argument of " + unit + " must not contain variables");
    }
    if (unit != Unit.RANGE) {
      return new FrameEnd(
          bound.kind(),
          validateDistance(
              terms.coercer.coerceArgument(distance, Type.BIGINT, unit.name(), term.offset())));
    }
    if (ordering.size() != 1) {
      throw createError(
          SqlState.WINDOWING_ERROR,
          term.offset(),
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    return new FrameEnd(
        bound.kind(),
        computeBoundary(ordering.getFirst(), bound.kind(), distance, isStart, term.offset()));
  }

  /**
   * Returns the sort key plus or minus {@code distance}, in a type in which that cannot overflow or
   * wrap.
   */
  private Expression computeBoundary(
      OrderItem key, BoundKind kind, Expression distance, boolean isStart, int offset) {
    Type keyType = key.value().type();
    Type distanceType =
        switch (keyType.kind()) {
          case SMALLINT, INTEGER, BIGINT ->
              Types.isInteger(distance.type()) ? distance.type() : keyType;
          case NUMERIC -> Type.NUMERIC;
          case REAL, DOUBLE -> Type.DOUBLE;
          case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> Type.INTERVAL;
          default -> null;
        };
    if (distanceType == null
        || !Types.canCoerce(distance.type(), distanceType, CoercionContext.IMPLICIT)) {
      throw createUnsupported(
          offset,
          "RANGE with offset PRECEDING/FOLLOWING for column type "
              + keyType
              + " and offset type "
              + distance.type());
    }
    Expression value = terms.context.getFactory().repeatExpression(key.value());
    if (Types.isInteger(keyType)) {
      boolean canOverflow =
          keyType.kind() == TypeKind.BIGINT || distanceType.kind() == TypeKind.BIGINT;
      value = new Cast(value, canOverflow ? Type.NUMERIC : Type.BIGINT);
    }
    boolean isAdded = (kind == BoundKind.PRECEDING) == key.isDescending();
    Expression validated = validateDistance(terms.coercer.coerce(distance, distanceType));
    Expression boundary =
        terms.context.getFactory().createCall(isAdded ? "+" : "-", value, validated);
    if (Types.isInteger(keyType)
        || (validated instanceof Literal literal && compareLiteral(literal, "infinity") < 0)) {
      return boundary;
    }
    // Where two infinities would cancel, the frame is unbounded on this side.
    Expression isUndefined =
        Predicates.conjoin(
            new Comparison(
                ComparisonOperator.EQUAL,
                validated,
                Constants.createFromText("infinity", distanceType)),
            new Comparison(
                ComparisonOperator.EQUAL,
                value,
                Constants.createFromText(
                    isAdded ? "-infinity" : "infinity", keyType.withoutModifiers())));
    return Predicates.createIf(
        isUndefined,
        Constants.createFromText(
            isStart == key.isDescending() ? "infinity" : "-infinity",
            boundary.type().withoutModifiers()),
        boundary);
  }

  private static int compareLiteral(Literal literal, String otherText) {
    Type type = literal.type().withoutModifiers();
    return ValueOrdering.getComparator(type)
        .compare(
            Objects.requireNonNull(literal.value()),
            TextCodec.parse(type, otherText, ZoneOffset.UTC));
  }

  private Expression validateDistance(Expression distance) {
    Expression pinned = terms.context.getParameters().pinLiterals(distance);
    if (pinned instanceof Literal literal) {
      if (literal.value() == null) {
        throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
      }
      boolean isNaN = !Types.isInteger(literal.type()) && compareLiteral(literal, "infinity") > 0;
      if (isNaN || compareLiteral(literal, "0") < 0) {
        throw new SqlException(
            SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
            "invalid preceding or following size in window function");
      }
    }
    return pinned;
  }
}
