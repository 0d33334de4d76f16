package dev.shunter.core.connector;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scan of a native query. It is the only statement of its session, and the connector must make
 * the backend refuse a write, and must leave no state of the query on a connection.
 *
 * @param columnIndexes the declared columns that the scan returns
 */
public record NativeFragment(NativeQuery query, List<Integer> columnIndexes)
    implements PreparedFragment {
  /** Returns null unless {@code fragment} is a bare scan, since no operator is pushed into one. */
  public static @Nullable NativeFragment tryCreate(PlanNode fragment) {
    return NativeQuery.findQuery(fragment) instanceof NativeQuery query
        ? new NativeFragment(query, ((PlanNode.Scan) fragment).columnIndexes())
        : null;
  }

  @Override
  public String getNativeText() {
    return query.text();
  }
}
