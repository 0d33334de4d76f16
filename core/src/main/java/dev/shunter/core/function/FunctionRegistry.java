package dev.shunter.core.function;

import dev.shunter.core.type.Type;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The functions and operators that queries can call. Immutable and thread-safe once built. Calls
 * with the same name and argument types resolve to the same instance. Resolution raises 42883 if no
 * overload accepts the arguments, and 42725 if several are equally good.
 */
public final class FunctionRegistry {
  /**
   * With untyped arguments, these also match PostgreSQL's overloads for types that Shunter lacks.
   */
  private static final Set<String> AMBIGUOUS_UNTYPED_CALLS = Set.of("age/1", "trunc/1", "?|/2");

  private static final Set<String> ORDERED_SET_AGGREGATES =
      Set.of("percentile_cont", "percentile_disc", "mode");

  final Overloads<ScalarFunction> scalars = new Overloads<>();
  final Overloads<AggregateFunction> aggregates = new Overloads<>();
  final Overloads<TableFunction> tables = new Overloads<>();

  /** Returns a registry with the functions of this one and those that {@code definer} adds. */
  public FunctionRegistry extend(Consumer<FunctionDefinitions> definer) {
    FunctionRegistry extended = new FunctionRegistry();
    extended.scalars.addAll(scalars);
    extended.aggregates.addAll(aggregates);
    extended.tables.addAll(tables);
    definer.accept(new FunctionDefinitions(extended));
    return extended;
  }

  public boolean isScalar(String name) {
    return scalars.contains(name);
  }

  public boolean isAggregate(String name) {
    return aggregates.contains(name);
  }

  public boolean isOrderedSetAggregate(String name) {
    return ORDERED_SET_AGGREGATES.contains(name);
  }

  public boolean isTableFunction(String name) {
    return tables.contains(name);
  }

  /** Resolves a function, or an operator by its symbol. */
  public Resolved<ScalarFunction> resolveScalar(String name, List<Type> argumentTypes) {
    if (AMBIGUOUS_UNTYPED_CALLS.contains(name + "/" + argumentTypes.size())
        && argumentTypes.stream().allMatch(Type.UNKNOWN::equals)) {
      throw Overloads.createError(name, argumentTypes, true);
    }
    return convertMatch(scalars.resolve(name, argumentTypes));
  }

  /** Resolves an aggregate; an ordered-set one over its direct arguments and its sorted value. */
  public Resolved<AggregateFunction> resolveAggregate(String name, List<Type> argumentTypes) {
    return convertMatch(aggregates.resolve(name, argumentTypes));
  }

  public ResolvedTable resolveTableFunction(String name, List<Type> argumentTypes) {
    Overloads.Match<TableFunction> match = tables.resolve(name, argumentTypes);
    return new ResolvedTable(
        match.function(), match.argumentTypes(), match.resultNames(), match.resultTypes());
  }

  /** Resolves {@code record_field(record, number)} for a constant field number, counted from 1. */
  public Resolved<ScalarFunction> resolveRecordField(Type recordType, int fieldNumber) {
    Resolved<ScalarFunction> resolved =
        resolveScalar("record_field", List.of(recordType, Type.INTEGER));
    return new Resolved<>(
        resolved.function(),
        resolved.argumentTypes(),
        recordType.getComponentType(fieldNumber - 1));
  }

  /**
   * Returns the name and the declared parameter types of every overload, in no particular order.
   */
  public List<Declaration> listDeclarations() {
    return Stream.of(scalars, aggregates, tables)
        .flatMap(Overloads::streamSignatures)
        .map(
            signature ->
                new Declaration(
                    signature.name(),
                    signature.parameters().stream().map(FunctionRegistry::formatSlot).toList(),
                    signature.isVariadic()))
        .toList();
  }

  /** An overload, whose parameter types are SQL names or pseudo-type names such as anyarray. */
  public record Declaration(String name, List<String> parameterTypeNames, boolean isVariadic) {}

  private static String formatSlot(Signature.Slot slot) {
    return slot.polymorphism() == Signature.Polymorphism.NONE
        ? slot.type().toString()
        : slot.polymorphism().name().toLowerCase(Locale.ROOT);
  }

  private static <F> Resolved<F> convertMatch(Overloads.Match<F> match) {
    return new Resolved<>(match.function(), match.argumentTypes(), match.resultTypes().getFirst());
  }
}
