package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;
import static dev.shunter.sql.lexer.SqlErrors.quote;
import static java.util.Map.entry;

import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.function.ResolvedTable;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Term;
import dev.shunter.sql.syntax.Term.CallForm;
import dev.shunter.sql.syntax.Term.FunctionCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Binds calls of scalar and set-returning functions, and hands the others to their binders. */
final class CallBinder {
  /**
   * The argument of each function that becomes part of the template if it is a literal, since it
   * decides whether the call can fail, or whether a backend can evaluate it.
   */
  private static final Map<String, Integer> PINNED_ARGUMENTS =
      Map.ofEntries(
          entry("/", 1),
          entry("%", 1),
          entry("mod", 1),
          entry("div", 1),
          entry("date_trunc", 0),
          entry("date_part", 0),
          entry("extract", 0),
          entry("timezone", 0),
          entry("to_char", 1),
          entry("round", 1),
          entry("trunc", 1));

  private static final Map<String, List<String>> PARAMETER_NAMES =
      Map.of("make_interval", List.of("years", "months", "weeks", "days", "hours", "mins", "secs"));
  private static final Set<String> SYSTEM_SCHEMAS =
      Set.of(BindingContext.SYSTEM_SCHEMA, "information_schema");

  private final TermBinder terms;
  private final FunctionRegistry functions;

  CallBinder(TermBinder terms) {
    this.terms = terms;
    functions = terms.context.getFactory().getFunctions();
  }

  /**
   * Returns the name of the function in the registry, where only other schemas' names are
   * qualified.
   */
  String resolveFunctionName(FunctionCall call) {
    if (NativeQueryBinder.isNativeQuery(call)) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          call.offset(),
          "native_query must be called in FROM, with a column definition list: AS name(column type, ...)");
    }
    String schema = call.schema();
    if (schema == null
        || (SYSTEM_SCHEMAS.contains(schema) && !isDefined(schema + "." + call.name()))) {
      return call.name();
    }
    if (!isDefined(schema + "." + call.name())
        && !terms.context.getAnalysis().catalog().hasSchema(schema)) {
      throw createError(
          SqlState.INVALID_SCHEMA_NAME,
          call.offset(),
          "schema " + quote(schema) + " does not exist");
    }
    return schema + "." + call.name();
  }

  private boolean isDefined(String name) {
    return functions.isScalar(name) || functions.isTableFunction(name);
  }

  Expression bindCall(FunctionCall call) {
    String name = resolveFunctionName(call);
    if (call.window() != null) {
      return new WindowBinder(terms).bindWindowCall(name, call, call.window());
    }
    if (functions.isAggregate(name) || name.equals("grouping")) {
      return new AggregateBinder(terms).bindAggregate(name, call);
    }
    if (WindowBinder.isWindowFunction(name)) {
      throw call.form() == CallForm.WITHIN_GROUP
          ? SqlErrors.createUnsupported(call.offset(), "hypothetical-set aggregate " + name)
          : createError(
              SqlState.WRONG_OBJECT_TYPE,
              call.offset(),
              "window function " + name + " requires an OVER clause");
    }
    List<Expression> arguments = bindArguments(name, call);
    if (isDefined(name)
        && (call.form() != CallForm.PLAIN || call.filter() != null || !call.ordering().isEmpty())) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          call.offset(),
          "aggregate syntax specified, but " + name + " is not an aggregate function");
    }
    return functions.isTableFunction(name)
        ? addGenerator(name, arguments, call.offset())
        : createFunctionCall(name, arguments, call.offset());
  }

  /** Binds the arguments; omitted ones of a function with named parameters are 0. */
  List<Expression> bindArguments(String name, FunctionCall call) {
    List<String> parameterNames = PARAMETER_NAMES.get(name);
    if (parameterNames == null || call.arguments().size() > parameterNames.size()) {
      return terms.bindTerms(
          call.arguments().stream().map(term -> JsonPathArguments.removeCast(name, term)).toList());
    }
    List<Expression> arguments =
        new ArrayList<>(Collections.nCopies(parameterNames.size(), new Literal(0L, Type.INTEGER)));
    int position = 0;
    for (Term argument : call.arguments()) {
      if (argument instanceof Term.NamedArgument(var parameterName, var value, _)
          && parameterNames.contains(parameterName)) {
        arguments.set(parameterNames.indexOf(parameterName), terms.bindTerm(value));
      } else {
        arguments.set(position++, terms.bindTerm(argument));
      }
    }
    return arguments;
  }

  private Expression createFunctionCall(String name, List<Expression> arguments, int offset) {
    if ((name.equals("coalesce") && arguments.isEmpty())
        || (name.equals("nullif") && arguments.size() != 2)) {
      throw createSyntaxError(offset, "wrong number of arguments for " + name);
    }
    if (name.equals("coalesce")) {
      Type type = Types.findCommonType(Coercer.getTypes(arguments), "COALESCE");
      return terms.rejectGenerators(
          new Coalesce(terms.coercer.coerceAll(arguments, type), type), "COALESCE");
    }
    if (name.equals("nullif")) {
      return createNullIf(terms.shareValue(arguments.getFirst()), arguments.getLast());
    }
    if (name.equals("pg_typeof") && arguments.size() == 1) {
      Type type = arguments.getFirst().type();
      boolean isArray = type.kind() == TypeKind.ARRAY;
      return (isArray ? type.getElementType() : type).definition()
              instanceof TypeDefinition.RelationRow(var relation, _, _)
          ? Constants.createFromText(
              isArray ? relation + "[]" : relation, Type.of(TypeKind.REGTYPE))
          : new Literal((long) type.getCatalogOid(), Type.of(TypeKind.REGTYPE));
    }
    Type castType =
        functions.isScalar(name) || arguments.size() != 1 ? null : Types.findByName(name);
    if (castType != null
        && arguments.getFirst().type().kind() != TypeKind.RECORD
        && Types.canCoerce(arguments.getFirst().type(), castType, CoercionContext.EXPLICIT)) {
      return terms.coercer.castExplicitly(arguments.getFirst(), castType, offset);
    }
    return createCall(name, arguments);
  }

  private Expression createNullIf(Expression value, Expression excluded) {
    List<Type> types = Types.resolveComparison("=", value.type(), excluded.type());
    Type type = types.getFirst().kind() == TypeKind.VARCHAR ? Type.TEXT : types.getFirst();
    Expression operand =
        terms.context.getFactory().repeatExpression(terms.coercer.coerceOperand(value, type));
    Expression result = Coercer.isComparedWithoutCast(value.type(), type) ? value : operand;
    // The excluded value is pinned so that x / nullif(y, 0) is known not to fail.
    Expression other = terms.coercer.coerceOperand(excluded, types.getLast());
    Expression isExcluded =
        new Comparison(
            ComparisonOperator.EQUAL,
            operand,
            Constants.hasColumns(value) && !Constants.hasColumns(other)
                ? terms.context.getParameters().pinLiterals(other)
                : other);
    return Predicates.createIf(
        terms.context.markGenerated(isExcluded),
        CollatedNull.createValue(result.type(), other, terms.context),
        result);
  }

  /**
   * Resolves a scalar function or an operator, and converts the arguments to its parameter types.
   */
  Expression createCall(String name, List<Expression> arguments) {
    var resolved =
        UnsupportedBuiltIns.resolveFunction(
            terms.context, name, Coercer.getTypes(arguments), functions::resolveScalar);
    List<Expression> coerced =
        new ArrayList<>(coerceArguments(arguments, resolved.argumentTypes()));
    int pinned = PINNED_ARGUMENTS.getOrDefault(name, coerced.size());
    if (pinned < coerced.size()
        && !Constants.hasColumns(coerced.get(pinned))
        && coerced.stream().anyMatch(Constants::hasColumns)) {
      coerced.set(pinned, terms.context.getParameters().pinLiterals(coerced.get(pinned)));
    }
    if (name.equals("set_config")) {
      terms.context.recordSettingChange();
    }
    return new Call(
        terms.context.hasSettingChange()
            ? SettingChanges.markRead(resolved.function())
            : resolved.function(),
        coerced,
        resolved.resultType());
  }

  /**
   * Converts arguments to resolved parameter types; one that a function takes as it is becomes
   * text.
   */
  List<Expression> coerceArguments(List<Expression> arguments, List<Type> types) {
    return terms.coercer.coerceEach(arguments, types).stream()
        .map(terms.coercer::resolveUnknown)
        .toList();
  }

  Generator createGenerator(String name, List<Expression> arguments) {
    ResolvedTable resolved = functions.resolveTableFunction(name, Coercer.getTypes(arguments));
    List<Column> outputs = new ArrayList<>();
    for (Type type : resolved.columnTypes()) {
      outputs.add(
          terms
              .context
              .getFactory()
              .createColumn(resolved.columnNames().get(outputs.size()), type));
    }
    return new Generator(
        resolved.function(), coerceArguments(arguments, resolved.argumentTypes()), outputs);
  }

  private Expression addGenerator(String name, List<Expression> arguments, int offset) {
    QueryBlock block = terms.scope.block();
    if (!block.getClause().allowsGenerators()) {
      throw createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          offset,
          "set-returning functions are not allowed in " + block.getClause().getDescription());
    }
    Generator created = createGenerator(name, arguments);
    Generator generator =
        block.getPending(Pending.SetReturningCall.class).stream()
            .map(entry -> entry.pending().generator())
            .filter(
                known ->
                    known.function().equals(created.function())
                        && terms.areEquivalentInputs(known.arguments(), created.arguments()))
            .findFirst()
            .orElse(created);
    generator
        .outputs()
        .forEach(output -> block.addPending(output, new Pending.SetReturningCall(generator)));
    List<Expression> values = Nodes.createReferences(generator.outputs());
    return values.size() == 1
        ? values.getFirst()
        : new Constructor(
            values,
            Type.createRecord(
                Coercer.getTypes(values), generator.outputs().stream().map(Column::name).toList()));
  }
}
