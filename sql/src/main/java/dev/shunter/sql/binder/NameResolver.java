package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.UndefinedColumnException;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves the names of columns and relations in expressions. */
final class NameResolver {
  /** The value of a select list entry, with the name of its output column. */
  record NamedValue(String name, Expression value) {}

  private static final long FROZEN_XID = 2;
  private static final int MAXIMUM_NAME_PARTS = 4;

  private final BindingContext context;
  private final Scope scope;

  NameResolver(BindingContext context, Scope scope) {
    this.context = context;
    this.scope = scope;
  }

  Expression resolveName(List<String> parts, int offset) {
    if (parts.size() > MAXIMUM_NAME_PARTS) {
      throw createSyntaxError(
          offset, "improper qualified name (too many dotted names): " + String.join(".", parts));
    }
    List<String> qualifier = parts.subList(0, parts.size() - 1);
    String name = parts.getLast();
    AbsentNames absentNames = new AbsentNames(context, scope);
    for (Scope level : scope.getLevels()) {
      RangeVariable variable = findVariable(level, qualifier, offset);
      if (variable == null && !qualifier.isEmpty()) {
        continue;
      }
      absentNames.recordLookup(level, variable, name);
      List<Field> candidates = variable == null ? level.source().fields() : variable.fields();
      List<Field> matches = candidates.stream().filter(field -> field.name().equals(name)).toList();
      if (matches.size() > 1) {
        throw createError(
            SqlState.AMBIGUOUS_COLUMN, offset, "column reference " + quote(name) + " is ambiguous");
      }
      if (!matches.isEmpty()) {
        return useField(level, matches.getFirst(), offset);
      }
      if (findSystemColumn(level, variable, name, offset) instanceof Expression value) {
        return value;
      }
      absentNames.rejectDormantName(level, variable, name, offset);
      if (variable != null) {
        throw createUndefinedColumn(variable.name() + "." + name, name, offset);
      }
    }
    if (qualifier.isEmpty()
        && scope.getLevels().stream()
            .allMatch(level -> findVariable(level, parts, offset) == null)) {
      throw createUndefinedColumn(quote(name), name, offset);
    }
    return resolveWholeRow(qualifier.isEmpty() ? parts : qualifier, offset);
  }

  /** Resolves {@code tableoid} and {@code xmin} of a system catalog, whose rows count as frozen. */
  private @Nullable Expression findSystemColumn(
      Scope level, @Nullable RangeVariable qualified, String name, int offset) {
    List<RangeVariable> variables =
        qualified == null ? level.source().variables() : List.of(qualified);
    if (!(name.equals("tableoid") || name.equals("xmin"))
        || variables.size() != 1
        || !(variables.getFirst().plan() instanceof Scan scan
            && scan.table().handle() instanceof Table.FixedOid catalog)) {
      return null;
    }
    RangeVariable variable = variables.getFirst();
    Expression value =
        new Literal(name.equals("xmin") ? FROZEN_XID : catalog.getOid(), Type.of(TypeKind.OID));
    return variable.isPadded()
        ? guardPaddedRow(value, List.of(), new Located(level, variable), offset)
        : value;
  }

  /** Expands {@code *} or {@code qualifier.*}. */
  List<NamedValue> expandStar(List<String> qualifier, int offset) {
    if (qualifier.isEmpty() && scope.source().equals(Source.EMPTY)) {
      throw createSyntaxError(offset, "SELECT * with no tables specified is not valid");
    }
    Located located = qualifier.isEmpty() ? null : locateVariable(qualifier, offset);
    Scope level = located == null ? scope : located.level();
    List<Field> fields = located == null ? scope.source().fields() : located.variable().fields();
    context.getFactory().recordImplicitColumns();
    new AbsentNames(context, scope)
        .recordExpansion(level, located == null ? null : located.variable());
    return useFields(
        level, fields.stream().filter(field -> context.isInStar(field.column())).toList(), offset);
  }

  /** Returns the row of a relation as a record, which is NULL where an outer join padded it. */
  Expression resolveWholeRow(List<String> qualifier, int offset) {
    Located located = locateVariable(qualifier, offset);
    RangeVariable variable = located.variable();
    List<NamedValue> fields = expandStar(qualifier, offset);
    if (variable.isScalar()) {
      return fields.getFirst().value();
    }
    boolean hasLaterColumn = !variable.currentFields().isEmpty();
    List<NamedValue> rowFields =
        hasLaterColumn ? useFields(located.level(), variable.currentFields(), offset) : fields;
    List<Expression> values = rowFields.stream().map(NamedValue::value).toList();
    List<String> names =
        hasLaterColumn || variable.rowTypeNames().isEmpty()
            ? rowFields.stream().map(NamedValue::name).toList()
            : variable.rowTypeNames();
    Expression row =
        new Constructor(
            values,
            context.getRowType(variable, Type.createRecord(Coercer.getTypes(values), names)));
    Expression value = variable.isPadded() ? guardPaddedRow(row, values, located, offset) : row;
    context.recordRowFields(value, fields);
    return value;
  }

  /** Returns {@code row}, or NULL where an outer join has padded its fields with NULLs. */
  private Expression guardPaddedRow(
      Expression row, List<Expression> values, Located located, int offset) {
    RangeVariable variable = located.variable();
    if (variable.findMarkerField() instanceof Field marker) {
      return Predicates.createGuarded(
          Predicates.createIsNotNull(useField(located.level(), marker, offset)), row);
    }
    Set<Column> nonNull = PlanProperties.findNonNullColumns(variable.plan());
    Expression witness =
        values.stream()
            .filter(value -> Predicates.isNeverNull(value, nonNull))
            .findFirst()
            .orElseThrow(MissingRowMarkerException::new);
    return Predicates.createGuarded(Predicates.createIsNotNull(witness), row);
  }

  private record Located(Scope level, RangeVariable variable) {}

  private Located locateVariable(List<String> qualifier, int offset) {
    String name = qualifier.getLast();
    for (Scope level : scope.getLevels()) {
      RangeVariable variable = findVariable(level, qualifier, offset);
      if (variable != null) {
        return new Located(level, variable);
      }
    }
    for (RangeVariable variable : scope.source().variables()) {
      if (variable.plan() instanceof Scan scan
          && scan.table().name().equals(name)
          && !variable.name().equals(name)) {
        throw createError(
                SqlState.UNDEFINED_TABLE,
                offset,
                "invalid reference to FROM-clause entry for table " + quote(name))
            .withHint(
                "Perhaps you meant to reference the table alias " + quote(variable.name()) + ".");
      }
    }
    throw createError(
        SqlState.UNDEFINED_TABLE, offset, "missing FROM-clause entry for table " + quote(name));
  }

  private static @Nullable RangeVariable findVariable(
      Scope level, List<String> qualifier, int offset) {
    if (qualifier.isEmpty()) {
      return null;
    }
    List<RangeVariable> matches =
        level.source().variables().stream()
            .filter(variable -> variable.name().equals(qualifier.getLast()))
            .filter(
                variable ->
                    qualifier.size() == 1
                        || qualifier.get(qualifier.size() - 2).equals(variable.schema()))
            .toList();
    if (matches.size() > 1) {
      throw createError(
          SqlState.AMBIGUOUS_ALIAS,
          offset,
          "table reference " + quote(qualifier.getLast()) + " is ambiguous");
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  private List<NamedValue> useFields(Scope level, List<Field> fields, int offset) {
    return fields.stream()
        .map(field -> new NamedValue(field.name(), useField(level, field, offset)))
        .toList();
  }

  private Expression useField(Scope level, Field field, int offset) {
    level.block().recordUse(field.column());
    return context.recordOffset(context.createReference(field), offset);
  }

  private SqlException createUndefinedColumn(String description, String name, int offset) {
    if (UnsupportedBuiltIns.hasColumn(name) && !context.getTables().isEmpty()) {
      return createUnsupported(offset, "system column " + quote(name));
    }
    SqlException error =
        new UndefinedColumnException(
                "column " + description + " does not exist", name, context.getTables())
            .withPosition(offset + 1);
    scope.getLevels().stream()
        .flatMap(level -> level.source().getAllFields().stream())
        .filter(field -> !field.name().equals("*"))
        .filter(field -> computeEditDistance(field.name(), name) <= Math.min(3, name.length() / 2))
        .min(Comparator.comparingInt(field -> computeEditDistance(field.name(), name)))
        .ifPresent(
            field ->
                error.withHint(
                    "Perhaps you meant to reference the column "
                        + quote(field.getQualifiedName())
                        + "."));
    return error;
  }

  private static int computeEditDistance(String first, String second) {
    int[] distances = new int[second.length() + 1];
    Arrays.setAll(distances, index -> index);
    for (int row = 1; row <= first.length(); row++) {
      int diagonal = distances[0];
      distances[0] = row;
      for (int column = 1; column <= second.length(); column++) {
        int substitution = diagonal + (first.charAt(row - 1) == second.charAt(column - 1) ? 0 : 1);
        diagonal = distances[column];
        distances[column] =
            Math.min(substitution, Math.min(distances[column], distances[column - 1]) + 1);
      }
    }
    return distances[second.length()];
  }
}
