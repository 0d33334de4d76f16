package dev.shunter.sql.binder;

import dev.shunter.sql.syntax.Term;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's names for output columns without an alias. */
final class OutputNames {
  private OutputNames() {}

  /** Returns the name for a term that has been bound. */
  static String deriveName(Term term, BindingContext context) {
    String name = findOwnName(term, context);
    return name == null ? deriveFallbackName(term) : name;
  }

  /** Returns a name that comes from a column or a function, and that a cast or CASE keeps. */
  private static @Nullable String findOwnName(Term term, BindingContext context) {
    return switch (term) {
      case Term.Name name -> name.parts().getLast();
      case Term.Star star -> star.qualifier().getLast();
      case Term.FieldAccess access -> access.field();
      case Term.FunctionCall call -> call.name();
      case Term.Labelled labelled -> labelled.label();
      case Term.Subscript subscript -> findOwnName(subscript.operand(), context);
      case Term.Slice slice -> findOwnName(slice.operand(), context);
      case Term.TypeCast cast -> findOwnName(cast.operand(), context);
      case Term.Collation collation -> findOwnName(collation.operand(), context);
      case Term.Conditional conditional when conditional.otherwise() != null ->
          findOwnName(conditional.otherwise(), context);
      case Term.ArrayConstructor _ -> "array";
      case Term.RowConstructor _ -> "row";
      case Term.Subquery subquery ->
          switch (subquery.kind()) {
            case EXISTS -> "exists";
            case ARRAY -> "array";
            case SCALAR -> context.findOutputName(subquery);
          };
      default -> null;
    };
  }

  private static String deriveFallbackName(Term term) {
    return switch (term) {
      case Term.TypeCast cast ->
          cast.type().name().substring(cast.type().name().lastIndexOf('.') + 1);
      case Term.Conditional _ -> "case";
      case Term.Subscript subscript -> deriveFallbackName(subscript.operand());
      case Term.Slice slice -> deriveFallbackName(slice.operand());
      case Term.Collation collation -> deriveFallbackName(collation.operand());
      default -> "?column?";
    };
  }
}
