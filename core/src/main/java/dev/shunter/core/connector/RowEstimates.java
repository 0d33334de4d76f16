package dev.shunter.core.connector;

import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;

/** Builds the result of a {@link Connector#prepareRowEstimate}. */
public final class RowEstimates {
  private RowEstimates() {}

  public static Batch createBatch(long... rowCounts) {
    VectorBuilder builder = new VectorBuilder(Type.BIGINT, rowCounts.length);
    Arrays.stream(rowCounts).forEach(builder::appendLong);
    return new Batch(List.of(builder.build()), rowCounts.length);
  }
}
