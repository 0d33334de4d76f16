package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.locateErrors;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.View;
import dev.shunter.core.catalog.View.Creation;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.text.Identifiers;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.TypeName;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts expressions to types, and gives types to untyped literals and parameters. */
public final class Coercer {

  /** The types whose input depends on the clock or the time zone. */
  private final BindingContext context;

  Coercer(BindingContext context) {
    this.context = context;
  }

  /** Resolves the name of a built-in type. */
  public static Type resolveType(TypeName name) {
    return applyModifiers(Types.findByName(name.name()), name);
  }

  /** Resolves the name of a built-in type, or of an enum of a backend. */
  Type resolveCatalogType(TypeName name) {
    Type type = Types.findByName(name.name());
    Catalog catalog = context.getAnalysis().catalog();
    if (type == null) {
      type = catalog.findType(name.name(), context.getTables(), context.getSearchPath());
    }
    if (type == null) {
      UnsupportedBuiltIns.rejectBackendObject(catalog, "type", name.name());
      if (context.getSearchPath().stream()
          .anyMatch(schema -> catalog.findTable(schema, name.name()) != null)) {
        throw SqlErrors.createUnsupported(
            name.offset(), "a cast to the row type of table " + name.name());
      }
    }
    return applyModifiers(type, name);
  }

  private static Type applyModifiers(@Nullable Type type, TypeName name) {
    if (type == null) {
      throw UnsupportedBuiltIns.hasType(name.name())
          ? SqlErrors.createUnsupported(name.offset(), "type " + name.name())
          : createError(
              SqlState.UNDEFINED_OBJECT,
              name.offset(),
              "type " + quote(name.name()) + " does not exist");
    }
    Type modified = locateErrors(name.offset(), () -> Types.applyModifiers(type, name.modifiers()));
    return name.isArray() && type.kind() != TypeKind.ARRAY ? Type.createArray(modified) : modified;
  }

  static boolean isUnknown(Expression expression) {
    return expression.type().kind() == TypeKind.UNKNOWN;
  }

  static List<Type> getTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  /** Converts {@code expression} to a type that the caller has found it coercible to. */
  Expression coerce(Expression expression, Type type) {
    if (expression instanceof Constructor(var fields, var rowType)
        && rowType.kind() == TypeKind.RECORD
        && type.kind() == TypeKind.RECORD
        && fields.size() == type.components().size()
        && !rowType.withoutModifiers().equals(type.withoutModifiers())) {
      List<Expression> coerced = coerceEach(fields, type.components());
      return type.hasMixedFieldNames()
          ? new Cast(
              new Constructor(coerced, Type.createRecord(type.components(), rowType.fieldNames())),
              type)
          : new Constructor(coerced, type);
    }
    if (!isUnknown(expression) || type.kind() == TypeKind.UNKNOWN) {
      return PlanFactory.convertType(expression, type);
    }
    if (type.containsMixedFieldNames()) {
      // Text has no field names, so the cast gives the value those of the type.
      return new Cast(coerce(expression, type.withoutMixedFieldNames()), type);
    }
    return switch (expression) {
      case Parameter parameter -> context.getParameters().resolveUnknown(parameter, type);
      case Literal(String text, _)
          when context.findViewCreation() instanceof Creation creation
              && Casts.containsDateTime(type) ->
          new Literal(
              Casts.cast(
                  text,
                  Type.TEXT,
                  type,
                  new EvaluationContext(
                          List.of(), ZoneId.of(creation.timeZone()), creation.timeMicros(), null)
                      .withDayFirst(creation.isDayFirst())),
              type);
      case Literal(String text, _)
          when type.kind() == TypeKind.REGCLASS && context.findViewCreation() != null ->
          Constants.createFromText(qualifyRelationName(text), type);
      case Literal(String text, _) -> Constants.createFromText(text, type);
      case Literal _ -> new Literal(null, type);
      case Expression.Call(CollateClause clause, var operands, _) ->
          clause.createCall(coerce(operands.getFirst(), type));
      default -> new Cast(expression, type);
    };
  }

  /**
   * Converts an operand of a comparison. PostgreSQL compares dates and timestamps of different
   * types without a cast, so such a cast is marked as generated.
   */
  Expression coerceOperand(Expression operand, Type type) {
    if (!isComparedWithoutCast(operand.type(), type)) {
      return coerce(operand, type);
    }
    return context.markGenerated(
        operand.type().kind() == TypeKind.DATE && canSaturate(operand)
            ? new Call(new SaturatingDateCast(type), List.of(operand), type)
            : coerce(operand, type));
  }

  /** Converts the array of an ANY or ALL comparison to an array of {@code elementType}. */
  Expression coerceArrayOperand(Expression array, Type elementType) {
    Type type = CompositeBinder.createArrayType(elementType);
    return canSaturate(array)
            && array.type().equals(Type.createArray(Type.DATE))
            && isComparedWithoutCast(Type.DATE, elementType)
        ? context.markGenerated(new Call(new SaturatingDateCast(type), List.of(array), type))
        : coerce(array, type);
  }

  private boolean canSaturate(Expression operand) {
    return !Constants.hasColumns(operand)
        || context.getFactory().getLaziness().includes(Laziness.CONSTANTS);
  }

  static boolean isComparedWithoutCast(Type operandType, Type comparisonType) {
    return operandType.kind() != comparisonType.kind()
        && (operandType.kind() == TypeKind.DATE || operandType.kind() == TypeKind.TIMESTAMP);
  }

  List<Expression> coerceEach(List<Expression> expressions, List<Type> types) {
    return IntStream.range(0, expressions.size())
        .mapToObj(index -> coerce(expressions.get(index), types.get(index)))
        .toList();
  }

  /** Resolves a name in a view with that view's search path, instead of the reader's. */
  private String qualifyRelationName(String text) {
    List<String> parts = Identifiers.parseList(text, '.');
    if (parts.size() != 1 || text.matches("[0-9]+|-")) {
      return text;
    }
    Catalog catalog = context.getAnalysis().catalog();
    String name = parts.getFirst();
    for (String schema : context.getSearchPath()) {
      // The reader's temporary views did not exist for the creator of a permanent one.
      if ((!schema.equals(View.TEMPORARY_SCHEMA) || context.isInTemporaryView())
          && (catalog.findView(schema, name) != null || catalog.findTable(schema, name) != null)) {
        return Quoting.quoteIdentifier(schema) + "." + Quoting.quoteIdentifier(name);
      }
    }
    throw new SqlException(SqlState.UNDEFINED_TABLE, "relation " + quote(name) + " does not exist");
  }

  List<Expression> coerceAll(List<Expression> expressions, Type type) {
    return expressions.stream().map(expression -> coerce(expression, type)).toList();
  }

  /** Makes an untyped literal or parameter text. */
  Expression resolveUnknown(Expression expression) {
    return isUnknown(expression) ? coerce(expression, Type.TEXT) : expression;
  }

  /** Resolves a key of sorting or grouping; {@code operator} names what its type must have. */
  Expression requireOrderable(Expression expression, String operator) {
    Expression resolved = resolveUnknown(expression);
    requireOrderable(resolved.type(), operator);
    return resolved;
  }

  static void requireOrderable(Type type, String operator) {
    if (!Types.isOrderable(type)) {
      throw Types.addCastHint(
          new SqlException(
              SqlState.UNDEFINED_FUNCTION,
              "could not identify an " + operator + " operator for type " + type),
          List.of(type));
    }
  }

  /** Converts the argument of {@code construct} to {@code type} by an assignment cast. */
  Expression coerceArgument(Expression expression, Type type, String construct, int offset) {
    if (!Types.canCoerce(expression.type(), type, CoercionContext.ASSIGNMENT)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          offset,
          "argument of %s must be type %s, not type %s"
              .formatted(construct, type, expression.type()));
    }
    return coerce(expression, type);
  }

  Expression castExplicitly(Expression expression, Type type, int offset) {
    if (!Types.canCoerce(expression.type(), type, CoercionContext.EXPLICIT)) {
      if ((type.kind() == TypeKind.BYTEA && Types.isInteger(expression.type()))
          || (expression.type().kind() == TypeKind.BYTEA && Types.isInteger(type))) {
        throw SqlErrors.createUnsupported(offset, "a cast between bytea and an integer type");
      }
      throw createError(
          SqlState.CANNOT_COERCE, offset, "cannot cast type " + expression.type() + " to " + type);
    }
    if (isUnknown(expression) || type.kind() == TypeKind.RECORD) {
      return type.kind() == TypeKind.RECORD ? expression : coerce(expression, type);
    }
    return expression.type().equals(type)
        ? RoundingCasts.addCast(expression, context)
        : RoundingCasts.createWrittenCast(expression, type);
  }
}
