package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Collectors;

/** The schema and name under which clients would see a relation of a backend. */
public record ExposedName(String schema, String name) implements Comparable<ExposedName> {
  private static final Comparator<ExposedName> ORDER =
      Comparator.comparing(ExposedName::schema).thenComparing(ExposedName::name);

  public static ExposedName getFrom(Table table) {
    return new ExposedName(table.schema(), table.name());
  }

  @Override
  public int compareTo(ExposedName other) {
    return ORDER.compare(this, other);
  }

  /** Returns the relation names of those of {@code names} that are in {@code schema}. */
  public static Set<String> selectNames(Set<ExposedName> names, String schema) {
    return names.stream()
        .filter(name -> name.schema().equals(schema))
        .map(ExposedName::name)
        .collect(Collectors.toSet());
  }

  /** Returns the entries of {@code candidates} in {@code schema} that {@code names} contains. */
  public static Set<ExposedName> retainNames(
      Set<ExposedName> candidates, String schema, Set<String> names) {
    return candidates.stream()
        .filter(name -> name.schema().equals(schema) && names.contains(name.name()))
        .collect(Collectors.toSet());
  }
}
