package dev.shunter.connector.neo4j.schema;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The properties without a column that one read of all columns has met. Not thread-safe. */
public final class UnknownProperties {
  private final GraphTable table;
  private final Map<String, SampledValue> firstValues = new TreeMap<>();

  public UnknownProperties(GraphTable table) {
    this.table = table;
  }

  /**
   * Returns the Cypher expression of the argument of {@link #addProperties}.
   *
   * @param knownProperties the Cypher expression of the properties that have a column
   */
  public static String formatExpression(String variable, String knownProperties) {
    return "[name IN keys(%s) WHERE NOT name IN %s | [name, %s]]"
        .formatted(variable, knownProperties, PropertySampler.shortenValue(variable + "[name]"));
  }

  /** Each element of {@code properties} is a list of a name and a value. */
  public void addProperties(List<?> properties) {
    for (Object element : properties) {
      List<?> property = (List<?>) element;
      SampledValue value = SampledValue.createSingle(property.getLast());
      if (table.columns().size() + firstValues.size() < PropertySampler.MAXIMUM_PROPERTY_COUNT
          && GraphTypes.inferTypeName(List.of(value)) != null) {
        firstValues.putIfAbsent((String) requireNonNull(property.getFirst()), value);
      }
    }
  }

  /** Further elements with these properties take part in deciding their types. */
  public void proposeColumns(PropertySampler sampler) {
    if (!firstValues.isEmpty()) {
      Map<String, List<SampledValue>> values = new TreeMap<>();
      firstValues.forEach((name, value) -> values.put(name, List.of(value)));
      sampler.sampleProperties(table, values);
    }
  }
}
