package dev.shunter.core.function;

import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.type.Type;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Adds overloads to a registry that is being built.
 *
 * <p>A signature reads {@code "name alias(int4, text[]) bool"}, with catalog type names or the
 * pseudo-types any, anyelement, anynonarray, anyarray, anyrange, anycompatible and
 * anycompatiblearray. A last parameter followed by {@code ...} is variadic. A set-returning
 * function may name its columns: {@code "json_each(json) key text, value json"}.
 *
 * <p>A lambda takes the boxed arguments. If it has one more parameter than the signature, that
 * receives the {@link EvaluationContext} and the function is at least stable. It may return an
 * {@code Integer} in place of a {@code Long}. By default a function is strict, immutable and may
 * raise domain errors.
 */
public final class FunctionDefinitions {
  /** The implementation of a scalar function over an argument array. */
  @FunctionalInterface
  public interface Body {
    @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context);
  }

  @FunctionalInterface
  public interface Unary<A extends @Nullable Object> {
    @Nullable Object apply(A first);
  }

  @FunctionalInterface
  public interface Binary<A extends @Nullable Object, B extends @Nullable Object> {
    @Nullable Object apply(A first, B second);
  }

  @FunctionalInterface
  public interface Ternary<
      A extends @Nullable Object, B extends @Nullable Object, C extends @Nullable Object> {
    @Nullable Object apply(A first, B second, C third);
  }

  @FunctionalInterface
  public interface Quaternary<
      A extends @Nullable Object,
      B extends @Nullable Object,
      C extends @Nullable Object,
      D extends @Nullable Object> {
    @Nullable Object apply(A first, B second, C third, D fourth);
  }

  /** The implementation of a set-returning function; one-column rows are the values themselves. */
  @FunctionalInterface
  public interface RowGenerator {
    Iterator<? extends @Nullable Object> generate(
        @Nullable Object[] arguments, EvaluationContext context);
  }

  private final FunctionRegistry registry;
  private final boolean isStrict;
  private final Volatility volatility;
  private final FailureMode failureMode;

  FunctionDefinitions(FunctionRegistry registry) {
    this(registry, true, Volatility.IMMUTABLE, FailureMode.DOMAIN);
  }

  private FunctionDefinitions(
      FunctionRegistry registry, boolean isStrict, Volatility volatility, FailureMode failureMode) {
    this.registry = registry;
    this.isStrict = isStrict;
    this.volatility = volatility;
    this.failureMode = failureMode;
  }

  /** Returns a view that defines functions which are also called with NULL arguments. */
  public FunctionDefinitions withNullArguments() {
    return new FunctionDefinitions(registry, false, volatility, failureMode);
  }

  public FunctionDefinitions withVolatility(Volatility newVolatility) {
    return new FunctionDefinitions(registry, isStrict, newVolatility, failureMode);
  }

  public FunctionDefinitions withFailureMode(FailureMode newFailureMode) {
    return new FunctionDefinitions(registry, isStrict, volatility, newFailureMode);
  }

  public <A extends @Nullable Object> void define(String signature, Unary<A> body) {
    defineLambda(signature, 1, (values, context) -> body.apply(getArgument(values, 0, context)));
  }

  public <A extends @Nullable Object, B extends @Nullable Object> void define(
      String signature, Binary<A, B> body) {
    defineLambda(
        signature,
        2,
        (values, context) ->
            body.apply(getArgument(values, 0, context), getArgument(values, 1, context)));
  }

  public <A extends @Nullable Object, B extends @Nullable Object, C extends @Nullable Object>
      void define(String signature, Ternary<A, B, C> body) {
    defineLambda(
        signature,
        3,
        (values, context) ->
            body.apply(
                getArgument(values, 0, context),
                getArgument(values, 1, context),
                getArgument(values, 2, context)));
  }

  public <
          A extends @Nullable Object,
          B extends @Nullable Object,
          C extends @Nullable Object,
          D extends @Nullable Object>
      void define(String signature, Quaternary<A, B, C, D> body) {
    defineLambda(
        signature,
        4,
        (values, context) ->
            body.apply(
                getArgument(values, 0, context),
                getArgument(values, 1, context),
                getArgument(values, 2, context),
                getArgument(values, 3, context)));
  }

  /** Defines a function of any arity. It is not made stable automatically. */
  public void defineBody(String signature, Body body) {
    defineTyped(signature, _ -> body);
  }

  /** Defines a polymorphic function whose body depends on the argument types of the call. */
  public void defineTyped(String signature, Function<List<Type>, Body> factory) {
    for (Signature parsed : Signature.parseAll(signature)) {
      registry.scalars.add(
          parsed, types -> new DefinedFunction(parsed.name(), this, factory.apply(types)));
    }
  }

  public void defineAggregate(
      String signature, BiFunction<List<Type>, EvaluationContext, Accumulator> factory) {
    for (Signature parsed : Signature.parseAll(signature)) {
      registry.aggregates.add(
          parsed,
          types ->
              new AggregateFunction() {
                @Override
                public String getName() {
                  return parsed.name();
                }

                @Override
                public Accumulator createAccumulator(EvaluationContext context) {
                  return factory.apply(types, context);
                }
              });
    }
  }

  /** Defines a set-returning function. If strict, it returns no rows for a NULL argument. */
  public void defineTable(String signature, RowGenerator generator) {
    for (Signature parsed : Signature.parseAll(signature)) {
      registry.tables.add(parsed, _ -> new DefinedTableFunction(parsed, isStrict, generator));
    }
  }

  /**
   * Returns argument {@code index} as the caller's type. It is null only if the function is not
   * strict.
   */
  @SuppressWarnings({"unchecked", "NullAway", "TypeParameterUnusedInFormals"})
  public static <T> T getArgument(@Nullable Object[] arguments, int index) {
    return (T) arguments[index];
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T> T getArgument(
      @Nullable Object[] arguments, int index, EvaluationContext context) {
    return index < arguments.length ? getArgument(arguments, index) : (T) context;
  }

  private void defineLambda(String signature, int arity, Body body) {
    int contextCount = arity - Signature.parseAll(signature).getFirst().parameters().size();
    if (contextCount != 0 && contextCount != 1) {
      throw new IllegalArgumentException(
          "a lambda of " + arity + " parameters cannot implement " + signature);
    }
    boolean becomesStable = contextCount == 1 && volatility == Volatility.IMMUTABLE;
    (becomesStable ? withVolatility(Volatility.STABLE) : this).defineBody(signature, body);
  }

  private static final class DefinedFunction implements ScalarFunction {
    private final String name;
    private final FunctionDefinitions properties;
    private final Body body;

    DefinedFunction(String name, FunctionDefinitions properties, Body body) {
      this.name = name;
      this.properties = properties;
      this.body = body;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public boolean isStrict() {
      return properties.isStrict;
    }

    @Override
    public Volatility getVolatility() {
      return properties.volatility;
    }

    @Override
    public FailureMode getFailureMode() {
      return properties.failureMode;
    }

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
      Object result = body.apply(arguments, context);
      return result instanceof Integer number ? (Object) number.longValue() : result;
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private record DefinedTableFunction(Signature signature, boolean isStrict, RowGenerator generator)
      implements TableFunction {
    @Override
    public String getName() {
      return signature.name();
    }

    @Override
    public Iterator<@Nullable Object[]> generateRows(
        @Nullable Object[] arguments, EvaluationContext context) {
      if (isStrict && Arrays.asList(arguments).contains(null)) {
        return Collections.emptyIterator();
      }
      Iterator<? extends @Nullable Object> rows = generator.generate(arguments.clone(), context);
      return new Iterator<>() {
        @Override
        public boolean hasNext() {
          return rows.hasNext();
        }

        @Override
        public @Nullable Object[] next() {
          Object row = rows.next();
          return row instanceof Object[] values ? values : new @Nullable Object[] {row};
        }
      };
    }
  }
}
