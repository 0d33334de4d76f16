package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A graph from each column of a statement to the columns from which its type is derived. */
public final class TypeDependencies {
  private final Map<Column, List<Column>> sourcesByColumn = new HashMap<>();

  public void addSources(Column column, List<Column> sources) {
    sourcesByColumn.computeIfAbsent(column, _ -> new ArrayList<>(sources.size())).addAll(sources);
  }

  /** Returns {@code columns} with their direct and indirect sources. */
  public Set<Column> findSources(List<Column> columns) {
    Set<Column> sources = new HashSet<>();
    Deque<Column> pendingColumns = new ArrayDeque<>(columns);
    while (pendingColumns.poll() instanceof Column column) {
      if (sources.add(column)) {
        pendingColumns.addAll(sourcesByColumn.getOrDefault(column, List.of()));
      }
    }
    return sources;
  }

  /** Gives the columns of a copied plan the dependencies of their originals. */
  void copySources(Map<Column, Column> copiesByOriginal) {
    copiesByOriginal.forEach(
        (original, copy) -> {
          if (sourcesByColumn.get(original) instanceof List<Column> sources) {
            addSources(
                copy,
                sources.stream().map(one -> copiesByOriginal.getOrDefault(one, one)).toList());
          }
        });
  }
}
