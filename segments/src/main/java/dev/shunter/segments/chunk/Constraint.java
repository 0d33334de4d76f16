package dev.shunter.segments.chunk;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows whose table column {@code columnIndex} is not NULL and has a key in {@code
 * keys}.
 *
 * @param values if the keys are hash codes, a list with at least the values that are needed, and
 *     possibly NULLs; null if they are unknown
 */
public record Constraint(int columnIndex, KeyRanges keys, @Nullable List<?> values) {
  public Constraint(int columnIndex, KeyRanges keys) {
    this(columnIndex, keys, null);
  }

  /** Lists the distinct {@link #values} that have one of the keys. */
  public List<Object> listValues() {
    Set<Object> selected = new LinkedHashSet<>();
    for (Object value : Objects.requireNonNull(values)) {
      if (value != null && keys.containsKey(SearchKeys.computeKey(value))) {
        selected.add(value);
      }
    }
    return List.copyOf(selected);
  }

  /** Adds this constraint to a conjunction that has at most one for each column. */
  public void addTo(List<Constraint> constraints) {
    for (int index = 0; index < constraints.size(); index++) {
      Constraint other = constraints.get(index);
      if (other.columnIndex == columnIndex) {
        constraints.set(
            index,
            new Constraint(
                columnIndex,
                keys.intersectWith(other.keys),
                values == null ? other.values : values));
        return;
      }
    }
    constraints.add(this);
  }
}
