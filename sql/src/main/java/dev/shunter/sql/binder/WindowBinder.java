package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createUnsupported;
import static dev.shunter.sql.lexer.SqlErrors.quote;
import static java.util.stream.Collectors.joining;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.function.AggregateFunction;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.function.Resolved;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.binder.Pending.WindowFrame;
import dev.shunter.sql.binder.Pending.WindowKeys;
import dev.shunter.sql.binder.Pending.WindowUse;
import dev.shunter.sql.syntax.Term.CallForm;
import dev.shunter.sql.syntax.Term.FunctionCall;
import dev.shunter.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds calls with an OVER clause. */
final class WindowBinder {
  private static final Set<String> WINDOW_FUNCTIONS =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private record Signature(List<Type> argumentTypes, Type resultType) {}

  private final TermBinder terms;
  private final AggregateBinder aggregates;
  private final QueryBlock block;

  WindowBinder(TermBinder terms) {
    this.terms = terms;
    aggregates = new AggregateBinder(terms);
    block = terms.scope.block();
  }

  static boolean isWindowFunction(String name) {
    return WINDOW_FUNCTIONS.contains(name);
  }

  Expression bindWindowCall(String name, FunctionCall call, WindowDefinition written) {
    checkCall(name, call);
    List<Expression> given =
        block.bindInClause(Clause.WINDOW_ARGUMENT, () -> terms.bindTerms(call.arguments()));
    FunctionRegistry functions = terms.context.getFactory().getFunctions();
    Resolved<AggregateFunction> aggregate =
        isWindowFunction(name)
            ? null
            : UnsupportedBuiltIns.resolveFunction(
                terms.context, name, Coercer.getTypes(given), functions::resolveAggregate);
    Signature signature =
        aggregate == null
            ? resolveWindowFunction(name, Coercer.getTypes(given))
            : new Signature(aggregate.argumentTypes(), aggregate.resultType());
    Expression filter = aggregates.bindFilter(call, Clause.WINDOW_FILTER);
    List<Expression> arguments =
        new CallBinder(terms)
            .coerceArguments(given, signature.argumentTypes()).stream()
                .map(each -> aggregates.guardArgument(each, filter))
                .toList();
    WindowDefinition definition = resolveBase(written, 0);
    WindowKeys keys = block.bindInClause(Clause.WINDOW_DEFINITION, () -> bindKeys(definition));
    WindowFrame frame = new FrameBinder(terms).bindFrame(definition, keys.ordering());
    WindowUse use =
        new WindowUse(
            name, aggregate == null ? null : aggregate.function(), arguments, filter, keys, frame);
    for (Pending.Entry<WindowUse> known : block.getPending(WindowUse.class)) {
      if (describeShape(known.pending()).equals(describeShape(use))
          && terms.areSameInputs(getInputs(known.pending()), getInputs(use))) {
        return new ColumnReference(known.column());
      }
    }
    return terms.addPending(name, signature.resultType(), use);
  }

  private void checkCall(String name, FunctionCall call) {
    int offset = call.offset();
    Clause clause = block.getClause();
    if (clause != Clause.SELECT_LIST) {
      throw createError(
          clause == Clause.AGGREGATE_ARGUMENT ? SqlState.GROUPING_ERROR : SqlState.WINDOWING_ERROR,
          offset,
          "window functions are not allowed in " + clause.getDescription());
    }
    FunctionRegistry functions = terms.context.getFactory().getFunctions();
    if (functions.isScalar(name) || functions.isTableFunction(name)) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          offset,
          "OVER specified, but " + name + " is not a window function nor an aggregate function");
    }
    if (call.form() == CallForm.DISTINCT || !call.ordering().isEmpty()) {
      throw createUnsupported(
          offset, "DISTINCT, ORDER BY or WITHIN GROUP in a window function call");
    }
    if (isWindowFunction(name) && call.filter() != null) {
      throw createUnsupported(offset, "FILTER on a window function that is not an aggregate");
    }
    aggregates.checkForm(name, call);
  }

  private static Signature resolveWindowFunction(String name, List<Type> types) {
    Type value = types.isEmpty() ? Type.UNKNOWN : types.getFirst().withoutModifiers();
    Signature signature =
        switch (name + "/" + types.size()) {
          case "row_number/0", "rank/0", "dense_rank/0" -> new Signature(List.of(), Type.BIGINT);
          case "percent_rank/0", "cume_dist/0" -> new Signature(List.of(), Type.DOUBLE);
          case "ntile/1" -> new Signature(List.of(Type.INTEGER), Type.INTEGER);
          case "lag/1", "lead/1", "first_value/1", "last_value/1" ->
              new Signature(List.of(value), value);
          case "lag/2", "lead/2", "nth_value/2" ->
              new Signature(List.of(value, Type.INTEGER), value);
          case "lag/3", "lead/3" -> resolveWithDefault(value, types.getLast());
          default -> null;
        };
    if (signature == null
        || IntStream.range(0, types.size())
            .anyMatch(
                index ->
                    !Types.canCoerce(
                        types.get(index),
                        signature.argumentTypes().get(index),
                        CoercionContext.IMPLICIT))) {
      throw new SqlException(
              SqlState.UNDEFINED_FUNCTION,
              "function "
                  + name
                  + types.stream().map(Type::toString).collect(joining(", ", "(", ")"))
                  + " does not exist")
          .withHint(
              "No function matches the given name and argument types. You might need to add explicit type casts.");
    }
    if (signature.resultType().equals(Type.UNKNOWN)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "could not determine polymorphic type because input has type unknown");
    }
    return signature;
  }

  private static @Nullable Signature resolveWithDefault(Type value, Type fallback) {
    if (!Types.canCoerce(value, fallback, CoercionContext.IMPLICIT)
        && !Types.canCoerce(fallback, value, CoercionContext.IMPLICIT)) {
      return null;
    }
    Type common =
        Types.findCommonType(List.of(value, fallback), "window function").withoutModifiers();
    return new Signature(List.of(common, Type.INTEGER, common), common);
  }

  /** Returns {@code window} with the clauses that it takes from a named window filled in. */
  private WindowDefinition resolveBase(WindowDefinition window, int depth) {
    String name = window.baseName();
    if (name == null) {
      return window;
    }
    WindowDefinition named = block.findWindow(name);
    if (named == null || (depth > 0 && named.offset() >= window.offset())) {
      throw createError(
          SqlState.UNDEFINED_OBJECT, window.offset(), "window " + quote(name) + " does not exist");
    }
    WindowDefinition base = resolveBase(named, depth + 1);
    if (window.isReference()) {
      return base;
    }
    if (!window.partitioning().isEmpty()
        || base.frame() != null
        || (!window.ordering().isEmpty() && !base.ordering().isEmpty())) {
      throw createError(
          SqlState.WINDOWING_ERROR,
          window.offset(),
          "cannot override the PARTITION BY, ORDER BY or frame clause of window " + quote(name));
    }
    return new WindowDefinition(
        null,
        false,
        base.partitioning(),
        Nodes.concatenate(base.ordering(), window.ordering()),
        window.frame(),
        window.offset());
  }

  private WindowKeys bindKeys(WindowDefinition definition) {
    return new WindowKeys(
        terms.bindTerms(definition.partitioning()).stream()
            .map(key -> shareKey(terms.coercer.requireOrderable(key, "equality")))
            .toList(),
        aggregates.bindOrdering(definition.ordering()).stream()
            .map(item -> AggregateBinder.replaceValue(item, shareKey(item.value())))
            .toList());
  }

  /** A volatile key has one value for each row, in its frame's bounds and in all of the windows. */
  private Expression shareKey(Expression key) {
    if (!ExpressionProperties.isVolatile(key)) {
      return key;
    }
    Expression shared = terms.shareValue(key);
    return block.getPending(WindowUse.class).stream()
        .map(entry -> entry.pending().keys().getValues())
        .flatMap(List::stream)
        .filter(known -> terms.matcher.areEquivalent(known, shared))
        .findFirst()
        .orElse(shared);
  }

  /** Returns everything about {@code use} but its input expressions. */
  private static List<Object> describeShape(WindowUse use) {
    WindowFrame frame = use.frame();
    return List.of(
        use.name(),
        use.arguments().size(),
        use.keys().partitioning().size(),
        AggregateBinder.getDirections(use.keys().ordering()),
        frame.unit(),
        frame.start().kind(),
        frame.end().kind(),
        frame.exclusion());
  }

  private static List<Expression> getInputs(WindowUse use) {
    List<Expression> inputs = new ArrayList<>(use.arguments());
    inputs.addAll(use.keys().getValues());
    Stream.of(use.filter(), use.frame().start().value(), use.frame().end().value())
        .filter(Objects::nonNull)
        .forEach(inputs::add);
    return inputs;
  }
}
