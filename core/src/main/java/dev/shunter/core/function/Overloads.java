package dev.shunter.core.function;

import static dev.shunter.core.error.SqlState.AMBIGUOUS_FUNCTION;
import static dev.shunter.core.error.SqlState.UNDEFINED_FUNCTION;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The overloads of one kind of function, with PostgreSQL's rules for choosing among them. */
final class Overloads<F> {
  /** Creates the function for the bound argument types of a call. */
  private record Overload<F>(Signature signature, Function<List<Type>, F> factory) {}

  /** A chosen overload and the function for the call's types. */
  record Match<F>(
      F function, List<Type> argumentTypes, List<String> resultNames, List<Type> resultTypes) {}

  /** The polymorphic functions that compare their arguments or those arguments' elements. */
  private static final Set<String> COMPARING_FUNCTIONS =
      Set.of(
          ("min max mode percentile_disc greatest least width_bucket @> <@ && array_sort"
                  + " array_position array_positions array_remove array_replace")
              .split(" "));

  private final Map<String, List<Overload<F>>> overloadsByName = new HashMap<>();

  /** Keeps one instance per overload and argument types, for as long as a plan refers to it. */
  private final Cache<List<Object>, F> instances =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  void add(Signature signature, Function<List<Type>, F> factory) {
    overloadsByName
        .computeIfAbsent(signature.name(), _ -> new ArrayList<>())
        .add(new Overload<>(signature, factory));
  }

  /** Adds the overloads of {@code other}, which keep their instances. */
  void addAll(Overloads<F> other) {
    other.overloadsByName.values().stream()
        .flatMap(List::stream)
        .forEach(
            overload -> add(overload.signature(), types -> other.getInstance(overload, types)));
  }

  boolean contains(String name) {
    return overloadsByName.containsKey(name);
  }

  Stream<Signature> streamSignatures() {
    return overloadsByName.values().stream().flatMap(List::stream).map(Overload::signature);
  }

  Match<F> resolve(String name, List<Type> argumentTypes) {
    for (Type type : argumentTypes) {
      if (type.containsKind(TypeKind.OPAQUE) && COMPARING_FUNCTIONS.contains(name)) {
        throw Types.createOpaqueError(type, name);
      }
    }
    List<Overload<F>> accepted =
        overloadsByName.getOrDefault(name, List.of()).stream()
            .filter(overload -> overload.signature().accepts(argumentTypes))
            .toList();
    List<Overload<F>> best =
        accepted.size() > 1 ? selectBest(accepted, argumentTypes, isOperator(name)) : accepted;
    if (best.size() != 1) {
      throw Types.addCastHint(createError(name, argumentTypes, !accepted.isEmpty()), argumentTypes);
    }
    Signature signature = best.getFirst().signature();
    List<Type> boundTypes = signature.bindParameters(argumentTypes);
    return new Match<>(
        getInstance(best.getFirst(), boundTypes),
        boundTypes,
        signature.resultNames(),
        signature.bindResults(argumentTypes));
  }

  private F getInstance(Overload<F> overload, List<Type> boundTypes) {
    List<Object> key =
        List.of(overload.factory(), overload.signature().isPolymorphic() ? boundTypes : List.of());
    F existing = instances.getIfPresent(key);
    if (existing != null) {
      return existing;
    }
    // A factory can resolve other functions, so it must not run inside the cache's computation.
    F created = overload.factory().apply(boundTypes);
    return instances.get(key, _ -> created);
  }

  private List<Overload<F>> selectBest(
      List<Overload<F>> accepted, List<Type> argumentTypes, boolean isOperator) {
    List<Type> knownTypes =
        argumentTypes.stream()
            .filter(type -> type.kind() != TypeKind.UNKNOWN)
            .map(Type::withoutModifiers)
            .distinct()
            .toList();
    List<Type> assumedTypes =
        knownTypes.size() == 1
            ? Collections.nCopies(argumentTypes.size(), knownTypes.getFirst())
            : argumentTypes;
    if (isOperator) {
      List<Overload<F>> exact =
          accepted.stream()
              .filter(
                  overload ->
                      countMatches(overload, assumedTypes, Signature.Slot::isExactly)
                          == assumedTypes.size())
              .toList();
      if (exact.size() == 1) {
        return exact;
      }
    }
    List<Overload<F>> candidates =
        keepMostMatches(accepted, argumentTypes, Signature.Slot::isExactly);
    candidates =
        keepMostMatches(
            candidates,
            argumentTypes,
            (slot, type) ->
                slot.isExactly(type)
                    || (TypeCategory.isPreferred(slot.type())
                        && TypeCategory.classify(slot.type()) == TypeCategory.classify(type)));
    if (candidates.size() > 1) {
      candidates = resolveUnknownCategories(candidates, argumentTypes);
    }
    return candidates.size() > 1
        ? candidates.stream()
            .filter(overload -> overload.signature().accepts(assumedTypes))
            .toList()
        : candidates;
  }

  /** Gives each unknown argument the string category, or else the one that all candidates take. */
  private List<Overload<F>> resolveUnknownCategories(
      List<Overload<F>> candidates, List<Type> argumentTypes) {
    List<Overload<F>> remaining = new ArrayList<>(candidates);
    for (int index = 0; index < argumentTypes.size(); index++) {
      if (argumentTypes.get(index).kind() != TypeKind.UNKNOWN) {
        continue;
      }
      int position = index;
      Function<Overload<F>, Type> getDeclaredType =
          overload -> overload.signature().getParameter(position).type();
      Map<TypeCategory, List<Type>> typesByCategory =
          candidates.stream()
              .map(getDeclaredType)
              .collect(Collectors.groupingBy(TypeCategory::classify));
      if (typesByCategory.size() > 1 && !typesByCategory.containsKey(TypeCategory.STRING)) {
        return candidates;
      }
      List<Type> eligible =
          typesByCategory.getOrDefault(
              TypeCategory.STRING, typesByCategory.values().iterator().next());
      List<Type> preferred = eligible.stream().filter(TypeCategory::isPreferred).toList();
      remaining.removeIf(
          overload ->
              !(preferred.isEmpty() ? eligible : preferred)
                  .contains(getDeclaredType.apply(overload)));
    }
    return remaining.isEmpty() ? candidates : remaining;
  }

  private List<Overload<F>> keepMostMatches(
      List<Overload<F>> candidates,
      List<Type> argumentTypes,
      BiPredicate<Signature.Slot, Type> isMatch) {
    return candidates.stream()
        .collect(
            Collectors.groupingBy(
                overload -> countMatches(overload, argumentTypes, isMatch),
                TreeMap::new,
                Collectors.toList()))
        .lastEntry()
        .getValue();
  }

  private long countMatches(
      Overload<F> overload, List<Type> argumentTypes, BiPredicate<Signature.Slot, Type> isMatch) {
    return IntStream.range(0, argumentTypes.size())
        .filter(
            index ->
                isMatch.test(overload.signature().getParameter(index), argumentTypes.get(index)))
        .count();
  }

  private static boolean isOperator(String name) {
    return "+-*/<>=~!@#%^&|`?".indexOf(name.charAt(0)) >= 0;
  }

  static SqlException createError(String name, List<Type> argumentTypes, boolean isAmbiguous) {
    String problem = isAmbiguous ? " is not unique" : " does not exist";
    String kind = isOperator(name) ? "operator" : "function";
    String message =
        isOperator(name) && !argumentTypes.isEmpty()
            ? kind
                + problem
                + ": "
                + (argumentTypes.size() > 1 ? argumentTypes.getFirst() + " " : "")
                + name
                + " "
                + argumentTypes.getLast()
            : argumentTypes.stream()
                .map(Type::toString)
                .collect(Collectors.joining(", ", kind + " " + name + "(", ")" + problem));
    String cause =
        isAmbiguous
            ? "Could not choose a best candidate " + kind + "."
            : "No " + kind + " matches the given name and argument types.";
    return new SqlException(isAmbiguous ? AMBIGUOUS_FUNCTION : UNDEFINED_FUNCTION, message)
        .withHint(cause + " You might need to add explicit type casts.");
  }
}
