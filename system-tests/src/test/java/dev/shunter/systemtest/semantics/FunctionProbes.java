package dev.shunter.systemtest.semantics;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.AggregateFunction;
import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.function.Resolved;
import dev.shunter.core.function.ResolvedTable;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.binder.CollationResolver;
import dev.shunter.sql.lexer.Fingerprint;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates probes for the overloads in the built-in registry. */
final class FunctionProbes {
  private static final FunctionRegistry REGISTRY = BuiltInFunctions.getRegistry();
  private static final List<Type> ELEMENT_TYPES =
      List.of(Type.INTEGER, Type.TEXT, Type.NUMERIC, Type.BOOLEAN, Type.TIMESTAMPTZ, Type.DOUBLE);
  private static final List<Type> BOUND_TYPES =
      List.of(Type.INTEGER, Type.BIGINT, Type.NUMERIC, Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ);
  private static final int TABLE_ROW_LIMIT = 20;

  /** Functions without a repeatable result, or without a counterpart that SQL can call. */
  private static final Set<String> UNTESTABLE_NAMES =
      Set.of(
          "random",
          "now",
          "transaction_timestamp",
          "statement_timestamp",
          "tablesample",
          "@?",
          "@@",
          "jsonb_path_exists",
          "jsonb_path_match",
          "jsonb_path_query",
          "jsonb_path_query_array",
          "jsonb_path_query_first",
          "bits_to_int4",
          "bits_to_int8",
          "clock_timestamp",
          "gen_random_uuid",
          "uuidv4",
          "pg_get_keywords",
          "record_field",
          "row_to_json");

  private FunctionProbes() {}

  /** Lists each overload with its pseudo-types replaced by several concrete types. */
  private static Stream<Map.Entry<String, List<Type>>> streamOverloads() {
    return REGISTRY.listDeclarations().stream()
        .filter(declaration -> !UNTESTABLE_NAMES.contains(declaration.name()))
        .filter(declaration -> !declaration.parameterTypeNames().contains("anyenum"))
        .filter(declaration -> !declaration.parameterTypeNames().contains("record"))
        .flatMap(
            declaration ->
                (declaration.parameterTypeNames().contains("anyrange")
                        ? BOUND_TYPES
                        : ELEMENT_TYPES)
                    .stream()
                        .flatMap(
                            elementType -> {
                              List<Type> types =
                                  declaration.parameterTypeNames().stream()
                                      .map(name -> bindType(name, elementType))
                                      .toList();
                              Stream<List<Type>> variants = Stream.of(types);
                              if (declaration.isVariadic()) {
                                Type repeatedType =
                                    declaration.parameterTypeNames().getLast().equals("any")
                                        ? Type.TEXT
                                        : types.getLast();
                                variants =
                                    Stream.of(
                                        types,
                                        Stream.concat(types.stream(), Stream.of(repeatedType))
                                            .toList());
                              }
                              return variants.map(
                                  variant -> Map.entry(declaration.name(), variant));
                            }))
        .distinct();
  }

  /** Lists the aggregates whose only argument has {@code type}, other than ordered-set ones. */
  static List<String> listAggregates(Type type) {
    return streamOverloads()
        .filter(overload -> overload.getValue().equals(List.of(type)))
        .map(Map.Entry::getKey)
        .filter(name -> REGISTRY.isAggregate(name) && !REGISTRY.isOrderedSetAggregate(name))
        .toList();
  }

  private static Type bindType(String name, Type elementType) {
    if (name.equals("anyrange")) {
      return Types.findRangeType(elementType);
    }
    if (name.startsWith("any")) {
      return name.equals("anyarray") || name.equals("anycompatiblearray")
          ? Type.createArray(elementType)
          : elementType;
    }
    return name.endsWith("[]")
        ? Type.createArray(Types.findByName(name.replace("[]", "")))
        : Types.findByName(name);
  }

  private static List<List<Sample>> combineArguments(String name, List<Type> types) {
    return Samples.combine(
        IntStream.range(0, types.size())
            .mapToObj(index -> Samples.listArguments(name, types, index))
            .toList(),
        Samples.COMBINATION_COUNT);
  }

  static List<Probe> createAll(Predicate<List<Type>> typeFilter) {
    List<Probe> probes = new ArrayList<>();
    streamOverloads()
        .filter(overload -> typeFilter.test(overload.getValue()))
        .forEach(
            overload -> {
              String name = overload.getKey();
              List<List<Sample>> combinations = combineArguments(name, overload.getValue());
              if (REGISTRY.isAggregate(name)) {
                Random random = new Random(Samples.SEED);
                for (int count = 0; count < Samples.COMBINATION_COUNT / 2; count++) {
                  probes.add(
                      createAggregateProbe(
                          name,
                          overload.getValue(),
                          random
                              .ints(1 + count % 5, 0, combinations.size())
                              .mapToObj(combinations::get)
                              .toList(),
                          count > 0));
                }
              } else {
                combinations.forEach(
                    arguments ->
                        probes.add(
                            REGISTRY.isScalar(name)
                                ? createScalarProbe(name, arguments)
                                : createTableProbe(name, arguments)));
              }
            });
    return probes;
  }

  /**
   * Calls each scalar function with every other type, and with untyped literals, wherever Shunter
   * accepts the call.
   */
  static List<Probe> createResolutionProbes(List<Type> types) {
    List<Sample> nulls =
        Stream.concat(types.stream(), Stream.of(Type.UNKNOWN))
            .map(type -> new Sample(type, null))
            .toList();
    return streamOverloads()
        .filter(overload -> REGISTRY.isScalar(overload.getKey()) && overload.getValue().size() <= 2)
        .map(overload -> Map.entry(overload.getKey(), overload.getValue().size()))
        .distinct()
        .flatMap(
            call ->
                Samples.combine(Collections.nCopies(call.getValue(), nulls), Integer.MAX_VALUE)
                    .stream()
                    // A probe bypasses the binder, which answers pg_typeof itself.
                    .filter(
                        arguments ->
                            !(call.getKey().equals("pg_typeof")
                                && getTypes(arguments).contains(Type.UNKNOWN)))
                    .filter(arguments -> isResolvable(call.getKey(), arguments))
                    .map(arguments -> createScalarProbe(call.getKey(), arguments)))
        .toList();
  }

  private static boolean isResolvable(String name, List<Sample> arguments) {
    try {
      REGISTRY.resolveScalar(name, getTypes(arguments));
      return true;
    } catch (SqlException e) {
      return e.getState() != SqlState.UNDEFINED_FUNCTION;
    }
  }

  static Probe createScalarProbe(String name, List<Sample> arguments) {
    return new Probe(
        formatCall(name, arguments.stream().map(Sample::formatSql).toList()),
        arguments,
        context -> {
          Resolved<ScalarFunction> resolved = REGISTRY.resolveScalar(name, getTypes(arguments));
          List<Object> values = castArguments(arguments, resolved.argumentTypes(), context);
          List<Expression> literals =
              IntStream.range(0, values.size())
                  .<Expression>mapToObj(
                      index -> new Literal(values.get(index), resolved.argumentTypes().get(index)))
                  .toList();
          ScalarFunction function = applyCollation(resolved, arguments);
          Object result =
              ExpressionCompiler.evaluateConstant(
                  new Call(function, literals, resolved.resultType()), context);
          String description = Probe.describe(resolved.resultType(), result, context);
          if (result != null) {
            String rowDescription =
                Probe.describe(
                    resolved.resultType(), function.apply(values.toArray(), context), context);
            return rowDescription.equals(description)
                ? description
                : "kernel " + description + " but row implementation " + rowDescription;
          }
          return description;
        });
  }

  /** Returns the function that a query calls under the collation of {@code arguments}. */
  private static ScalarFunction applyCollation(
      Resolved<ScalarFunction> resolved, List<Sample> arguments) {
    List<Expression> operands =
        arguments.stream().<Expression>map(sample -> new Literal(null, sample.type())).toList();
    PlanNode plan =
        new PlanNode.Values(
            List.of(new Column(0, "result", resolved.resultType())),
            List.of(List.of(new Call(resolved.function(), operands, resolved.resultType()))));
    ParameterTable parameters = new ParameterTable(new Fingerprint("", List.of(), 0), List.of());
    PlanFactory factory = new PlanFactory(REGISTRY, parameters, Laziness.NONE);
    return ((Call)
            PlanExpressions.getOwn(new CollationResolver(factory).resolveNode(plan)).getFirst())
        .function();
  }

  private static Probe createTableProbe(String name, List<Sample> arguments) {
    String call = formatCall(name, arguments.stream().map(Sample::formatSql).toList());
    return new Probe(
        "ARRAY(SELECT format('%s', " + call + ") LIMIT " + TABLE_ROW_LIMIT + ")",
        context -> {
          ResolvedTable resolved = REGISTRY.resolveTableFunction(name, getTypes(arguments));
          Iterator<Object[]> rows =
              resolved
                  .function()
                  .generateRows(
                      castArguments(arguments, resolved.argumentTypes(), context).toArray(),
                      context);
          List<String> texts = new ArrayList<>();
          while (texts.size() < TABLE_ROW_LIMIT && rows.hasNext()) {
            Object[] row = rows.next();
            Type type =
                row.length == 1
                    ? resolved.columnTypes().getFirst()
                    : Type.createRecord(resolved.columnTypes(), resolved.columnNames());
            Object value = row.length == 1 ? row[0] : Arrays.asList(row);
            texts.add(value == null ? "" : Casts.formatValue(type, value, context));
          }
          return Probe.describe(Type.createArray(Type.TEXT), texts, context);
        });
  }

  private static Probe createAggregateProbe(
      String name, List<Type> types, List<List<Sample>> drawnRows, boolean hasRows) {
    boolean isOrderedSet = REGISTRY.isOrderedSetAggregate(name);
    boolean hasDirectArgument = isOrderedSet && types.size() > 1;
    List<List<Sample>> rows =
        drawnRows.stream()
            .map(
                row ->
                    hasDirectArgument
                        ? List.of(drawnRows.getFirst().getFirst(), row.getLast())
                        : row)
            .toList();
    List<String> columns =
        IntStream.range(0, types.size()).mapToObj(index -> "column" + (index + 2)).toList();
    String call =
        isOrderedSet
            ? name
                + "("
                + (hasDirectArgument ? rows.getFirst().getFirst().formatSql() : "")
                + ") WITHIN GROUP (ORDER BY "
                + columns.getLast()
                + ")"
            : name + "(" + (columns.isEmpty() ? "*" : String.join(", ", columns)) + ")";
    String values =
        rows.stream()
            .map(
                row ->
                    row.stream()
                        .map(sample -> ", " + sample.formatSql())
                        .collect(Collectors.joining("", "(0", ")")))
            .collect(Collectors.joining(", "));
    return new Probe(
        "(SELECT %s FROM (VALUES %s) t WHERE %s)".formatted(call, values, hasRows),
        context -> {
          Resolved<AggregateFunction> resolved = REGISTRY.resolveAggregate(name, types);
          Stream<List<Object>> inputs =
              rows.stream()
                  .filter(_ -> hasRows)
                  .map(row -> castArguments(row, resolved.argumentTypes(), context));
          if (isOrderedSet) {
            inputs =
                inputs.sorted(
                    Comparator.comparing(
                        List::getLast,
                        Comparator.nullsLast(ValueOrdering.getComparator(types.getLast()))));
          }
          return Probe.describe(
              resolved.resultType(), aggregate(resolved, inputs.toList(), context), context);
        });
  }

  /** Adds each row as its own batch; if the accumulator can merge, by way of a group of its own. */
  private static Object aggregate(
      Resolved<AggregateFunction> resolved, List<List<Object>> rows, EvaluationContext context) {
    Accumulator accumulator = resolved.function().createAccumulator(context);
    accumulator.ensureGroupCount(rows.size() + 1);
    for (int row = 0; row < rows.size(); row++) {
      List<Vector> vectors = new ArrayList<>();
      for (Object value : rows.get(row)) {
        VectorBuilder builder = new VectorBuilder(resolved.argumentTypes().get(vectors.size()), 1);
        builder.appendValue(value);
        vectors.add(builder.build());
      }
      int groupId = accumulator.isMergeable() && row % 2 == 1 ? row : 0;
      accumulator.addRows(new int[] {groupId}, vectors, 1);
      if (groupId != 0) {
        accumulator.mergeGroup(0, accumulator, groupId);
      }
    }
    VectorBuilder result = new VectorBuilder(resolved.resultType(), 1);
    accumulator.appendResult(0, result);
    return result.build().getValue(0);
  }

  private static List<Type> getTypes(List<Sample> arguments) {
    return arguments.stream().map(Sample::type).toList();
  }

  private static List<Object> castArguments(
      List<Sample> arguments, List<Type> types, EvaluationContext context) {
    return IntStream.range(0, types.size())
        .mapToObj(
            index ->
                Casts.cast(
                    arguments.get(index).parse(context),
                    arguments.get(index).type(),
                    types.get(index),
                    context))
        .toList();
  }

  private static String formatCall(String name, List<String> arguments) {
    if (!Texts.isLetter(name.charAt(0))) {
      return (arguments.size() > 1 ? arguments.getFirst() : "")
          + " OPERATOR("
          + name
          + ") "
          + arguments.getLast();
    }
    return switch (name) {
      case "array_subscript", "array_slice" ->
          "("
              + arguments.getFirst()
              + ")["
              + String.join(":", arguments.subList(1, arguments.size()))
              + "]";
      case "greatest", "least" -> name + "(" + String.join(", ", arguments) + ")";
      default -> '"' + name + "\"(" + String.join(", ", arguments) + ")";
    };
  }
}
