package dev.shunter.connector.neo4j.schema;

import org.jspecify.annotations.Nullable;

/** A value that stands for {@code count} sampled values of its type. */
record SampledValue(@Nullable Object value, long count) {
  static SampledValue createSingle(@Nullable Object value) {
    return new SampledValue(value, 1);
  }
}
