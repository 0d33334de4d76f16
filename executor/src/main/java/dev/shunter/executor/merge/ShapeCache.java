package dev.shunter.executor.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.executor.compiler.PlanProperties;
import org.jspecify.annotations.Nullable;

/** Gives equal fragments one shape, and look-ups of one table by one column one merger. */
public final class ShapeCache {
  private record ShapeKey(PlanNode fragment, boolean hasPartialGroups) {}

  private final Cache<ShapeKey, @Nullable StatementShape> shapes =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();
  private final Cache<TableKeyMerger.TableKey, TableKeyMerger> tableMergers =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final Cache<Table, ScanMerger> scanMergers =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  /** Returns null if the result depends on more than the parameters, time zone and snapshot. */
  public @Nullable StatementShape findShape(Remote remote) {
    return shapes.get(
        new ShapeKey(remote.fragment(), remote.prepared().hasPartialGroups()),
        _ ->
            remote.tables().isEmpty() && PlanProperties.isImmutable(remote.fragment())
                ? new StatementShape(
                    remote,
                    key -> tableMergers.get(key, TableKeyMerger::new),
                    table -> scanMergers.get(table, ScanMerger::new))
                : null);
  }
}
