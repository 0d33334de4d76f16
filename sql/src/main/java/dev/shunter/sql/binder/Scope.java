package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that one level of a query makes visible, and the levels around it. */
record Scope(
    @Nullable Scope parent,
    QueryBlock block,
    Source source,
    Map<String, CommonTableBinding> commonTables) {
  static Scope createRoot() {
    return new Scope(null, new QueryBlock(Map.of()), Source.EMPTY, Map.of());
  }

  /** Returns a scope inside this one for the expressions of {@code innerBlock}. */
  Scope enterBlock(QueryBlock innerBlock, Source innerSource) {
    return new Scope(this, innerBlock, innerSource, Map.of());
  }

  Scope addCommonTable(String name, CommonTableBinding binding) {
    return new Scope(this, block, Source.EMPTY, Map.of(name, binding));
  }

  /** Returns this scope and those around it, innermost first. */
  List<Scope> getLevels() {
    return Stream.iterate(this, Objects::nonNull, Scope::parent).toList();
  }

  @Nullable CommonTableBinding findCommonTable(String name) {
    CommonTableBinding binding = commonTables.get(name);
    return binding != null || parent == null ? binding : parent.findCommonTable(name);
  }

  /**
   * Returns what {@code column} stands for in this or an enclosing block, if it is a placeholder.
   */
  @Nullable Pending findPending(Column column) {
    Pending pending = block.findPending(column);
    return pending != null || parent == null ? pending : parent.findPending(column);
  }

  /** Returns the innermost block that provides one of {@code columns}; by default this scope's. */
  QueryBlock findProvidingBlock(Collection<Column> columns) {
    for (Scope level : getLevels()) {
      if (level.source.getAllFields().stream().anyMatch(field -> columns.contains(field.column()))
          || columns.stream().anyMatch(column -> level.block.findPending(column) != null)) {
        return level.block;
      }
    }
    return block;
  }

  /**
   * Tests whether a WITH clause lies between this scope and the expressions of {@code outerBlock}.
   */
  boolean hasCommonTablesInside(QueryBlock outerBlock) {
    return !block.equals(outerBlock)
        && getLevels().stream()
            .takeWhile(level -> !level.block.equals(outerBlock) || level.source.fields().isEmpty())
            .anyMatch(level -> !level.commonTables.isEmpty());
  }
}
