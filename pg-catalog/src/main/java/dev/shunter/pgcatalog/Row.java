package dev.shunter.pgcatalog;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A row of a system table by column name. A column that is not set has its default value. */
final class Row {
  /** A view has thousands of records, so their accessors are looked up once per class. */
  private static final ClassValue<Map<String, Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> recordClass) {
          Map<String, Method> accessors = new HashMap<>();
          for (RecordComponent component : recordClass.getRecordComponents()) {
            accessors.put(SystemTable.getColumnName(component), component.getAccessor());
          }
          return accessors;
        }
      };

  private final Map<String, @Nullable Object> values = new HashMap<>();
  private Computation computation = (_, defaultValue) -> defaultValue;
  private @Nullable Record source;

  /** Returns the value of {@code column}, or {@code defaultValue} if the row does not set it. */
  @FunctionalInterface
  interface Computation {
    @Nullable Object computeValue(String column, @Nullable Object defaultValue);
  }

  /** Creates a row that computes only the columns that a query reads. */
  static Row createLazy(Computation computation) {
    Row row = new Row();
    row.computation = computation;
    return row;
  }

  /** Creates a row whose columns are the components of {@code source}, in snake_case. */
  static Row createFromRecord(Record source) {
    Row row = new Row();
    row.source = source;
    return row;
  }

  Row set(String column, @Nullable Object value) {
    values.put(column, value);
    return this;
  }

  /** Returns the value of a column that is set to a value other than NULL. */
  Object requireValue(String column) {
    return Objects.requireNonNull(values.get(column));
  }

  /** Sets the columns that are set in {@code other}, which excludes those that it computes. */
  Row setAll(Row other) {
    values.putAll(other.values);
    return this;
  }

  /** Sets the record's columns other than {@code columns} to NULL. */
  Row retainColumns(Set<String> columns) {
    for (String column : ACCESSORS.get(Objects.requireNonNull(source).getClass()).keySet()) {
      if (!columns.contains(column)) {
        values.put(column, null);
      }
    }
    return this;
  }

  @Nullable Object getValue(String column, @Nullable Object defaultValue) {
    if (values.containsKey(column)) {
      return values.get(column);
    }
    Method accessor = source == null ? null : ACCESSORS.get(source.getClass()).get(column);
    try {
      return accessor == null
          ? computation.computeValue(column, defaultValue)
          : accessor.invoke(source);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot read " + accessor, exception);
    }
  }
}
