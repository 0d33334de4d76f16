package dev.shunter.core.type;

import dev.shunter.core.error.SqlException;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record value with its own field names, for a type that {@link Type#hasMixedFieldNames}. The
 * names do not affect equality.
 */
public final class NamedFieldList extends AbstractList<@Nullable Object> {
  private final List<String> names;
  private final List<?> values;

  public NamedFieldList(List<String> names, List<?> values) {
    this.names = names;
    this.values = values;
  }

  /** Returns the field names of {@code record}, a value of {@code type}. */
  public static List<String> getFieldNames(Type type, List<?> record) {
    if (!type.hasMixedFieldNames()) {
      return type.getFieldNames();
    }
    if (record instanceof NamedFieldList named) {
      return named.names;
    }
    throw SqlException.createUnsupported("reading the field names of combined rows from a backend");
  }

  public List<String> getNames() {
    return names;
  }

  @Override
  public @Nullable Object get(int index) {
    return values.get(index);
  }

  @Override
  public int size() {
    return values.size();
  }
}
