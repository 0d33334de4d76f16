package dev.shunter.core.connector;

import dev.shunter.core.text.Texts;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The SQL names of one table's columns, or of one database's tables. Each key has a generation
 * among the facts, which is the number of keys that were known before it. Names are assigned in
 * order of generation, so a new key never takes the name of an earlier one.
 */
public final class InferredNames {
  private final InferredSchema schema;
  private final String factKey;

  /** {@code scope} identifies the table or the database. */
  public InferredNames(InferredSchema schema, String scope) {
    this.schema = schema;
    factKey = formatFactKey(scope);
  }

  /** The facts have their own key, because an older planner would read them as types of fields. */
  public static String formatFactKey(String scope) {
    return "names:" + scope;
  }

  /** Returns every key that was ever given a name. */
  public Set<String> listKeys() {
    return schema.getAttributes(factKey).keySet();
  }

  /**
   * Returns a distinct name of at most 63 bytes for each key.
   *
   * @param preferredNames by key; its order decides among the keys of one generation
   * @param reservedNames the names that no key gets
   */
  public Map<String, String> assignNames(
      SequencedMap<String, String> preferredNames, Set<String> reservedNames) {
    Map<String, Integer> generations = new HashMap<>();
    schema
        .getAttributes(factKey)
        .forEach((key, values) -> generations.put(key, findLowestNumber(values)));
    int newGeneration = generations.size();
    for (String key : preferredNames.keySet()) {
      if (generations.putIfAbsent(key, newGeneration) == null) {
        schema.addAttribute(factKey, key, Integer.toString(newGeneration));
      }
    }
    Set<String> usedNames = new HashSet<>(reservedNames);
    Map<String, String> names = new HashMap<>();
    preferredNames.entrySet().stream()
        .sorted(
            Comparator.<Map.Entry<String, String>>comparingInt(
                    entry -> generations.getOrDefault(entry.getKey(), newGeneration))
                .thenComparing(entry -> !isShort(entry.getValue())))
        .forEachOrdered(entry -> names.put(entry.getKey(), claimName(entry.getValue(), usedNames)));
    return names;
  }

  private static int findLowestNumber(Collection<String> values) {
    return values.stream().mapToInt(Integer::parseInt).min().orElseThrow();
  }

  /** Appends underscores, or a number if they do not fit, until the name is unused. */
  private static String claimName(String preferredName, Set<String> usedNames) {
    for (int count = 0; ; count++) {
      String name = preferredName + "_".repeat(count);
      if (!isShort(name)) {
        name = appendSuffix(Texts.truncateName(preferredName), count == 0 ? "" : "_" + count);
      }
      if (usedNames.add(name)) {
        return name;
      }
    }
  }

  private static String appendSuffix(String name, String suffix) {
    return isShort(name + suffix)
        ? name + suffix
        : appendSuffix(name.substring(0, name.offsetByCodePoints(name.length(), -1)), suffix);
  }

  private static boolean isShort(String name) {
    return Texts.truncateName(name).equals(name);
  }
}
