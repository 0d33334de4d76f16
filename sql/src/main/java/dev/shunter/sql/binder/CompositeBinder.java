package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.LongColumnNames;
import dev.shunter.core.catalog.View;
import dev.shunter.core.catalog.View.Creation;
import dev.shunter.core.catalog.View.Dependency;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition.RelationRow;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.binder.NameResolver.NamedValue;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the construction of arrays and records, and access to their elements. */
final class CompositeBinder {
  private final TermBinder terms;

  CompositeBinder(TermBinder terms) {
    this.terms = terms;
  }

  Expression bindArray(Term.ArrayConstructor array) {
    if (array.elements().isEmpty()) {
      throw createError(
              SqlState.INDETERMINATE_DATATYPE,
              array.offset(),
              "cannot determine type of empty array")
          .withHint("Explicitly cast to the desired type, for example ARRAY[]::integer[].");
    }
    List<Expression> elements = terms.bindTerms(array.elements());
    Type elementType = Types.findCommonType(Coercer.getTypes(elements), "ARRAY");
    return new Constructor(
        terms.coercer.coerceAll(elements, elementType), createArrayType(elementType));
  }

  /** Binds an array that is cast to {@code type}, which applies to each element directly. */
  Expression bindArray(Term.ArrayConstructor array, Type type) {
    return new Constructor(
        array.elements().stream()
            .map(
                element ->
                    terms.coercer.castExplicitly(
                        terms.bindTerm(element), type.getElementType(), element.offset()))
            .toList(),
        type);
  }

  static Type createArrayType(Type elementType) {
    if (elementType.kind() == TypeKind.ARRAY) {
      throw SqlException.createUnsupported("multidimensional array");
    }
    return Type.createArray(elementType);
  }

  /** Binds the fields of a row constructor; untyped literals stay untyped. */
  List<Expression> bindRowFields(Term.RowConstructor row) {
    return bindExpandedTerms(row.fields());
  }

  /** Binds {@code items}, with one value for each field of a wildcard. */
  List<Expression> bindExpandedTerms(List<Term> items) {
    List<Expression> fields = new ArrayList<>();
    for (Term field : items) {
      List<NamedValue> expanded = expandWildcard(field);
      if (expanded != null) {
        terms.context.verifyStarTables();
      }
      fields.addAll(
          expanded == null
              ? List.of(terms.bindTerm(field))
              : expanded.stream().map(NamedValue::value).toList());
    }
    return fields;
  }

  Expression createRow(List<Expression> fields) {
    List<Expression> resolved = fields.stream().map(terms.coercer::resolveUnknown).toList();
    return new Constructor(resolved, Type.createRecord(Coercer.getTypes(resolved), List.of()));
  }

  /** Expands {@code relation.*} or {@code (record).*}; returns null for any other term. */
  @Nullable List<NamedValue> expandWildcard(Term term) {
    if (term instanceof Term.Star(var qualifier, var offset)) {
      return terms.names.expandStar(qualifier, offset);
    }
    return term instanceof Term.FieldAccess access && access.field() == null
        ? bindFields(access)
        : null;
  }

  Expression bindFieldAccess(Term.FieldAccess access) {
    String name = access.field();
    if (name == null) {
      throw createUnsupported(access.offset(), "row expansion via \"*\" in this position");
    }
    return bindFields(access).stream()
        .filter(field -> field.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                createError(
                    SqlState.UNDEFINED_COLUMN,
                    access.offset(),
                    "could not identify column " + quote(name) + " in record data type"))
        .value();
  }

  private List<NamedValue> bindFields(Term.FieldAccess access) {
    Expression record = terms.bindTerm(access.operand());
    if (record.type().kind() != TypeKind.RECORD) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          access.offset(),
          "column notation applied to type " + record.type() + ", which is not a composite type");
    }
    List<NamedValue> aliasedFields = terms.context.findRowFields(record);
    return aliasedFields == null ? expandRecord(record) : aliasedFields;
  }

  /**
   * Returns the fields that {@code (record).*} stands for. In a created view, a relation's row
   * expands to the columns that the relation had at the creation.
   */
  List<NamedValue> expandRecord(Expression record) {
    List<NamedValue> fields = extractFields(record);
    Dependency dependency = findDependency(record.type());
    if (dependency == null) {
      return fields;
    }
    List<String> names = record.type().fieldNames();
    Map<String, String> currentNames =
        LongColumnNames.findCurrentNames(dependency.columnNames(), names);
    List<NamedValue> storedFields = new ArrayList<>();
    for (String storedName : dependency.columnNames()) {
      int index = names.indexOf(currentNames.getOrDefault(storedName, storedName));
      storedFields.add(
          new NamedValue(
              storedName,
              index < 0 ? referToDroppedColumn(storedName) : fields.get(index).value()));
    }
    return storedFields;
  }

  /**
   * Returns the nearest dependency of the created view being bound whose rows have {@code rowType}.
   * A view of an earlier release lists only the relations that it names, so the search continues in
   * the views among those.
   */
  private @Nullable Dependency findDependency(Type rowType) {
    Creation creation = terms.context.findViewCreation();
    if (creation == null || !(rowType.definition() instanceof RelationRow row)) {
      return null;
    }
    Catalog catalog = terms.context.getAnalysis().catalog();
    Deque<Dependency> pending = new ArrayDeque<>(creation.dependencies());
    Set<Dependency> visited = new HashSet<>(pending);
    while (pending.poll() instanceof Dependency dependency) {
      if (new RelationRow(dependency.schema(), dependency.name()).equals(row)) {
        return dependency;
      }
      if (catalog.findView(dependency.schema(), dependency.name()) instanceof View view
          && view.creation() instanceof Creation inner) {
        inner.dependencies().stream().filter(visited::add).forEach(pending::add);
      }
    }
    return null;
  }

  /** Raises 42703, as each use of a dropped column does. */
  private Expression referToDroppedColumn(String name) {
    BindingContext context = terms.context;
    return context.createReference(
        new Field("", name, context.createDroppedColumn(name, context.getTables())));
  }

  /** Returns each field of an expression of a record type. */
  List<NamedValue> extractFields(Expression record) {
    return IntStream.range(0, record.type().components().size())
        .mapToObj(
            index -> new NamedValue(record.type().getFieldName(index), extractField(record, index)))
        .toList();
  }

  private Expression extractField(Expression record, int index) {
    if (record instanceof Constructor constructor) {
      return constructor.elements().get(index);
    }
    var resolved =
        terms.context.getFactory().getFunctions().resolveRecordField(record.type(), index + 1);
    List<Expression> arguments =
        List.of(
            terms.context.getFactory().repeatExpression(record),
            new Literal(index + 1L, Type.INTEGER));
    return new Call(resolved.function(), arguments, record.type().components().get(index));
  }

  Expression bindSubscript(Term.Subscript subscript) {
    Expression operand = terms.bindTerm(subscript.operand());
    if (operand.type().kind() == TypeKind.NAME
        && terms
            .context
            .getParameters()
            .pinLiterals(bindIndex(subscript.index()))
            .equals(new Literal(0L, Type.INTEGER))) {
      return PlanFactory.convertType(
          PlanFactory.convertType(operand, Type.TEXT), Type.of(TypeKind.CHAR));
    }
    if (operand.type().kind() == TypeKind.JSONB) {
      return bindJsonSubscript(operand, subscript.index());
    }
    if (operand.type().kind() != TypeKind.ARRAY && subscript.operand() instanceof Term.Subscript) {
      throw SqlException.createUnsupported("multidimensional array");
    }
    return terms
        .context
        .getFactory()
        .createCall("array_subscript", requireArray(operand), bindIndex(subscript.index()));
  }

  /**
   * A subscript is a path step: unlike {@code ->}, it is a key or an index according to the
   * container.
   */
  private Expression bindJsonSubscript(Expression container, Term index) {
    Expression step =
        terms
            .context
            .getParameters()
            .pinLiterals(terms.coercer.resolveUnknown(terms.bindTerm(index)));
    if (!Types.isString(step.type())
        && !Types.canCoerce(step.type(), Type.INTEGER, CoercionContext.IMPLICIT)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          index.offset(),
          "subscript type " + step.type() + " is not supported");
    }
    PlanFactory factory = terms.context.getFactory();
    return step instanceof Literal(String key, _) && key.chars().anyMatch(Character::isLetter)
        ? factory.createCall("->", container, step)
        : factory.createCall(
            "#>",
            container,
            new Constructor(
                List.of(PlanFactory.convertType(step, Type.TEXT)), Type.createArray(Type.TEXT)));
  }

  Expression bindSlice(Term.Slice slice) {
    Expression array = requireArray(terms.bindTerm(slice.operand()));
    Expression lower =
        slice.lower() == null ? new Literal(1L, Type.INTEGER) : bindIndex(slice.lower());
    Expression upper =
        slice.upper() == null
            ? new Literal((long) Integer.MAX_VALUE, Type.INTEGER)
            : bindIndex(slice.upper());
    return terms.context.getFactory().createCall("array_slice", array, lower, upper);
  }

  private Expression bindIndex(Term index) {
    return terms.coercer.coerceArgument(
        terms.bindTerm(index), Type.INTEGER, "array subscript", index.offset());
  }

  private static Expression requireArray(Expression operand) {
    if (operand.type().kind() == TypeKind.OPAQUE) {
      throw SqlException.createUnsupported("a subscript of type " + operand.type());
    }
    if (operand.type().kind() != TypeKind.ARRAY) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type " + operand.type() + " because it does not support subscripting");
    }
    return operand;
  }
}
