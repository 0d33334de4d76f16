package dev.shunter.engine;

import dev.shunter.core.vector.BatchSource;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A complete result whose observation is durable. The caller closes {@code rows}.
 *
 * @param observationId null if the query read no backend
 * @param snapshotIds the states that the rows were read from, for the backends that name states
 */
public record QueryResult(
    BatchSource rows,
    long modelVersion,
    @Nullable String observationId,
    Map<String, String> snapshotIds) {
  QueryResult(BatchSource rows, long modelVersion, @Nullable String observationId) {
    this(rows, modelVersion, observationId, Map.of());
  }
}
